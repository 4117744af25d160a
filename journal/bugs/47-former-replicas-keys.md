# 47. Former replicas' keys give a false past

**Status:** partly fixed

**How it showed.** It had only been argued. Three tests now run it. The key of a replica that has left certifies another volume 0, and a new replica copies and serves that. With no honest mirror in reach, a command takes that volume
for the present. And a request counts on both logs of a genesis file that was started twice.

**Cause.** A copy is believed on its certificates alone, block by block from the first. A node that has only the genesis file cannot know that its replicas have left. A request is bound to the federation's id, and to no block.

**Fix.** A finished copy is now compared with the block that the next volume names. A false one does not count toward readiness or `may-leave`, and the replica's log tells its operator to delete it.
Left to try: serve no finished volume before that comparison, and on a mismatch delete the copy and take it again from today's replicas only. The second attack needs a recent anchor from outside, which a bookmark is. The third needs requests
that name a block of their log, which changes what every client signs.

**Tests.** `a_false_copy_of_a_volume_does_not_count_as_a_copy`, which failed with the comparison switched off, and the three below.

**Cost.** One more read of the disk for each finished volume at a start.

**What failed.** Nothing more was attempted.

**Review.** By reading, a false copy counts for nothing. The price is that former keys and one lying mirror can keep a new replica unready, by serving it the false copy after each deletion, until its operator prunes that volume with the archive in reach.

**Still open.** Whoever holds the keys of former replicas can make a new replica serve a false copy of their volume, and can pass that volume off as the present to a node with no later bookmark. A request counts on both logs of a genesis file
that was started twice. `known_bug_47_a_new_replica_serves_no_false_copy_of_a_volume`, `known_bug_47_former_replicas_cannot_pass_the_past_off_as_the_present`, `known_bug_47_a_request_counts_on_one_log_only_if_a_genesis_file_is_started_twice`.
