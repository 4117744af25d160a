# 116. A full disk could not be pruned

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** A replica's disk filled, and it exited. The archive on another disk had its finished volume, but `log prune` failed with "No space left on device" and deleted nothing.
Also, a prune that was killed before it deleted a volume left that on the disk until another volume had ended, however often it was run again.

**Cause.** The command writes `first-volume` before it deletes, and that needs room. It looked for what earlier runs had left only after it had pruned a further volume.

**Fix.** If that write fails for lack of space or quota, the command deletes the volume first and writes again (`follower/src/replica/prune.rs`). It has by then synced and verified the archive's file, as before, so the last copy is never deleted.
It now begins by deleting what earlier runs have left, on the same conditions, and counts those volumes as pruned.

**Tests.** `pruning_makes_room_on_a_full_disk_but_never_with_the_last_copy` and `pruning_that_was_cut_short_is_finished_by_the_next_run_if_the_archive_has_the_volume` failed before.

**Cost.** If the command is killed while it deletes on a full disk, the replica still expects that volume. Running the command again mends that.
A running replica keeps the deleted files open, so on a full disk it must be stopped first, unless it has exited already.

**Review.** Another tester killed the command at each deletion on a full disk, and also took away each file of the volume alone, both before and after the other replicas had pruned. All 14 times the replica became ready without a second prune, and a later prune finished the work.
