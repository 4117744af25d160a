# 47. Former replicas' keys give a false past

**Status:** partly fixed, and the rest in the threat model

**Found by:** our own list of known weaknesses, which argued it without a run.

**How it showed.** Three tests run it. The key of a replica that has left certifies another volume 0, and a new replica copies and serves that. With no honest mirror in reach, a command takes that volume
for the present. And a request counts on both logs of a genesis file that was started twice.

**Cause.** A copy was believed on its certificates alone. A node that has only the genesis file cannot know that its replicas have left. A request is bound to the federation's id, and to no block.

**Fix.** A replica serves a finished volume, and counts it as held, only once its copy ends with the block that the next volume names. It sets a false or disputed copy aside, and has one source at a time deliver another until it has the true one
(`bulletin/src/replica/retake.rs`). Its operator no longer has to delete anything.

**Tests.** `a_new_replica_serves_no_false_copy_of_a_volume`, which was the expected failure, `a_false_copy_is_replaced_by_the_true_one_while_the_forger_still_runs` and `a_false_copy_of_a_volume_does_not_count_as_a_copy`.

**Cost.** A part of a finished volume is no longer served. Under attack, a replica downloads a volume several times.

**What failed.** No rule can stop the second attack. A node with only the genesis file, which reaches only the founders' keys, sees byte for byte what it would see if they had never left, and must go on in that case. Only
a later fact from outside tells it more: a bookmark, or one honest mirror. The same holds for a replica that was itself one of a volume's, has a new disk, and has no block of the next volume yet: it must serve what it has, so that the others can reach the end.

No rule of the log can stop the third, since the two logs begin alike and neither sees the other. It takes a quorum of the replicas' keys, run twice, as in [bug 3](03-replicas-that-run-twice.md). A request could name a recent block, but every client would then
have to read the log before it signs, and sign another message. We did not build that, and it would not end the attack: whichever block a request names, the disks can be copied after it, and both logs then have that block.

**Review.** By reading, nobody can make a replica give up a whole true copy: one that has reached the end goes only if its last hash is not the next volume's. Former replicas can make it set a true part aside.
By the time that the first test asks, the false copy is already gone, so we added `a_part_of_a_finished_volume_is_not_served`.

**Still open.** Whoever holds the keys of former replicas can pass their volume off as the present to a node with no later bookmark and no honest mirror. One of that volume's own replicas, on a new disk, can serve a false part of it until it has a block of the next. A request counts on both logs of a genesis file
that was started twice. `known_bug_47_former_replicas_cannot_pass_the_past_off_as_the_present`, `known_bug_47_a_request_counts_on_one_log_only_if_a_genesis_file_is_started_twice`.

**Second reading, for [the threat model](../../SECURITY.md#when-an-assumption-fails).** Gateways and commands that show confirmed blocks now also need t members of that time, so replicas' keys alone no longer deceive them. With both sets of keys the forger holds all that the true history had, as in bug 26. A genesis file that is started twice is two federations with one id.
