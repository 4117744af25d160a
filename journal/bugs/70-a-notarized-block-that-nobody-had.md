# 70. After a crash, the replicas waited for ever for a block that nobody had

**Status:** fixed

**Found by:** an independent tester of the log and the signers. The fix of [bug 1](01-old-disks-fork-the-log.md) had brought it in.

**How it showed.** One replica of four had a block's notarization, but not the block. The other three crashed while they were still writing it. They came back with their own disks, and all four could talk, but the log never grew again. Only an override could have ended that.

**Cause.** The engine votes to notarize a block while it writes it. A starting replica never votes to skip a notarized block that it is shown, since that may be final. So it waited for a block that no disk held.

**Fix.** A replica approves a proposal only once that is on its own disk (`Proposer::verify`). Every notarized block is then on an honest replica's disk, unless disks are lost.

**Tests.** `no_replica_votes_for_a_block_that_is_not_on_its_disk` hangs that write, and fails without the fix. The original case had stuck in its first round in both runs. With the fix the log was back within 7 s in all six rounds.

**Cost.** The block's sync now comes before the vote's, and not beside it. That adds one sync of the disk to each block's way.

**What failed.** Nothing. We did not try letting starting replicas skip a block that was only seen, since that would reopen a fork of bug 1.

**Review.** A second tester reran the original case, and stopped three or four replicas 50 times under load, with uneven slow writes and mostly with the fourth cut off from two of them. The log always came back, and none of 288 accepted withdrawals changed. With every sync 300 or 700 ms slower, it grew about as fast as before the fix.
