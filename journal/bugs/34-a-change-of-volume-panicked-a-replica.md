# 34. A change of volume could panic a replica

**Status:** fixed

**Found by:** the independent check of promises, at `d894cfd`.

**How it showed.** Once in about 140 amendments, a replica exited with `unable to prune journal: BlobMissing`. Every replica runs this risk at the same moment.

**Cause.** At the end of a volume we aborted the engine's top task, waited for that task alone, and deleted the volume's votes. Its other tasks end only at their next pause. One that had just lost its
processor went on, and found its files gone.

**Fix.** The engine's runtime counts every task that it spawns, and the next volume begins only when the last of them has ended. The peer port is then free too, so the loop that kept trying to bind it is gone.

**Tests.** `a_volumes_votes_are_deleted_only_once_its_engines_last_task_has_ended` holds one task up across the change, and fails without the fix.
The original case, which plays the preemption in a real process and had it panic within eight amendments, now passes twenty.

**Cost.** The next volume waits for as long as such a task is held up. We did not measure that; it is usually one turn of the scheduler.

**What failed.** A trial kept the files for one more volume. That only makes the race longer, and two quick amendments could still lose it.

**Review.** The library calls a task's factory before it spawns the task, so none can start uncounted, and a task's files and sockets are dropped before it stops counting.
The wait has no bound and says nothing, but only a thread that never runs again could prolong it. The test passed twice on two busy cores.
