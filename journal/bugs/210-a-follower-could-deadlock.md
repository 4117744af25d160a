# 210. A follower could deadlock at a restart or a change of volume

**Fixed.** With [random pauses](../66-rare-failures-of-the-log.md), 3 of 6 runs of the `follower` suite hung for good.

**Cause.** `Progress::doubt` kept the read lock of a `watch` channel to the end of a statement that also locked the tally. The poller held the tally and wanted to read that channel, behind the follower's thread, which waited to write to it.
That thread writes after a signer has replayed its records, at each new volume, and when a gateway leaves a branch. The node then froze without a word.

**Fix.** `Shared::sight` gives a copy, so no caller holds that lock. We searched the other crates for statements that hold such a lock while they take another, and found no cycle.

**Test.** `a_follower_goes_on_to_a_new_volume_while_other_threads_ask_for_its_doubts`.
