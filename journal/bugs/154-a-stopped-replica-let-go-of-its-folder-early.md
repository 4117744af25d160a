# 154. A stopped replica let go of its folder early

**Fixed.** `a_replica_mends_a_damaged_list_of_volumes` failed once in CI, and in 11 of 100 runs on a busy disk.

**Cause.** If the future of `replica::run` was dropped, the folder's lock went with it, while the engine's threads were still deleting an old volume's votes. A replica that then started in the same process
set out to finish that deletion, met a file that had just gone, and ended. The test hid that error, and waited for 90 s. A process that is killed takes its threads with it, so only programs that embed a replica could meet this.

**Fix.** The engine's thread holds the lock too. The tests wait for it, and print why a replica has ended.
