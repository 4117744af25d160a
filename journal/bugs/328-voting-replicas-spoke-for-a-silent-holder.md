# 328. Voting replicas spoke for a silent holder

**Status:** fixed

**Found by:** a reviewer's model of the start. It was not shown on real processes.

**How it showed.** With empty disks alone, a confirmed block was replaced although one node still held it.

**Cause.** Beside emptied signers, a starting replica took f + 1 replicas that already voted in place of all. But a replica can vote and still lack the last block.

**Fix.** [Nobody speaks for a silent node](../98-silence-is-no-answer.md), but members that have caught up.

**Test.** `beside_a_dead_replica_another_can_be_wiped_with_all_the_members` now demands the wait.

**Cost.** As for [bug 136](136-old-images-of-many-disks.md).
