# 364. One missing segment ended a replica's archiving and pruning

**Status:** fixed

**Found by:** an outside tester (C5 and Y6), at `3033b191`.

**How it showed.** A replica that came back with a part of a pruned segment, or three that joined at once, archived and pruned nothing more.

**Cause.** Segments were archived strictly in order. One was passed over only with no block of it, and on the word of f + 1 who had pruned it.

**Fix.** Each whole, confirmed segment is archived, whatever became of the others. Near its limit, a replica gives up a segment that it lacks unless more than f replicas may still serve it. That deletes nothing: a part goes only once f + 1 archives hold the whole.

**Tests.** `a_replica_with_a_part_of_a_volume_that_nobody_serves_keeps_that_and_prunes_on`, `one_replica_cannot_keep_another_from_bounding_its_disk`.

**Cost.** A part that too few archives hold stays on the disk, and counts against the limit.

**The script.** That for Y6 passed without meeting its trigger, since the newcomers copied segment 0 before the others had let go of it. A copy that waits 4 s longer, and judges the same, met it and passed. `may-leave` then rightly says no until the leavers' archives have been handed on.
