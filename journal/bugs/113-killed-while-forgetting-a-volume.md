# 113. A replica that was killed just as a volume ended never started again

**Status:** fixed

**Found by:** an independent tester, in about 160 amendments with random kills.

**How it showed.** All replicas were killed 23 ms after one had learnt of a new volume. That one then exited at every start with "section 0 has a validation floor but no blob", although no disk was damaged. The others waited for it, so the log stood still.

**Cause.** A replica deletes a finished volume's engine files, some 22 folders, one by one. It begins once it knows in memory that the end is safe. After a restart it need not know that: `volumes.json` may not have been saved yet,
or the block that showed it may not have reached the disk. Its engine then opened a volume of which only some files were left.

**Fix.** The deletion is now safe to interrupt (`bulletin/src/replica/partitions.rs`). It first makes the empty file `engine/N-forgotten` durable, and removes that last. If the engine is to start in a volume that has such a mark, the deletion is finished first.
The replica then starts as it did after a whole deletion, and [finds out when it may vote](../../docs/architecture.md#the-log) as with any old disk.

**Test.** `a_replica_that_was_killed_while_it_deleted_a_volumes_votes_starts_again` failed before. It needs no timing: it makes the deletion fail, and then chooses which files are left.

**Cost.** Three syncs of a folder at each change of volume, which nothing waits for.

**What we did not do.** Saving `volumes.json` first would close only one of the two ways, and every change of volume would wait for that write.

**Review.** Another tester reran the first case, and then killed all four replicas in mid-deletion at five amendments under load, most of them before `volumes.json` was saved. Each time all came back and the log went on with no sign of a fork, and both gateways listed each of 184 confirmed withdrawals once.
