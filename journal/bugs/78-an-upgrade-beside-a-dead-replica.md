# 78. An upgrade beside one dead replica could stop the log

**Status:** fixed

**Found by:** an independent tester of the log and the signers. The fix of [bug 1](01-old-disks-fork-the-log.md) had turned a harmless race into a stall.

**How it showed.** One replica of four was dead, and the other three had slow disks during an amendment to new rules. After the hand-over to the next release, all three waited for the dead one, in five runs of nine.

**Cause.** A replica serves a final block before it writes it to its log's file. Each follower saw the volume's last block, and had its process replaced at once. No replica then had that block on disk as final, so all had to vote in the old volume again, where none was a witness.

**Fix.** A replica that is told to stop first writes the blocks that it has served (`Shelf::write_out`). So whichever replica showed the volume's end still has it, and the others fetch it from there.

**Tests.** `a_replica_that_is_told_to_stop_first_writes_the_blocks_that_it_has_served` fails without the fix. The original case then passed nine times of nine.

**Cost.** A stop, and so a hand-over, takes one more sync of the disk.

**What failed.** Nothing. If the only replica that has the last block crashes just then, beside a dead one, that is a second fault, and the log waits as [the runbook](../../docs/runbook.md#the-replicas-wait) says.

**Review.** A second tester ran 14 upgrades beside a dead replica, eight of them under load with syncs unevenly slow by up to 1.5 s, and none stalled. In four more, with syncs of 4 s, the old volume had not ended within a minute, so they showed nothing. With syncs of 12 s, a stop took 46 s instead of 23.
