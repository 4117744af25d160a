# 54. Founders waited for a dead replica at an early amendment

**Status:** fixed

**Found by:** the short `bench decade` of CI, at `5c12100`.

**How it showed.** The short `bench decade` of CI stood still in its first rotation, in four runs of four. It founds a federation, kills one replica, and carries an amendment, all within two seconds on a fast host.
The other three replicas then waited for the dead one, although none of them had ever been down.

**Cause.** The fix of [bug 1](01-old-disks-fork-the-log.md). A replica voted at once in a new volume only if the clocks showed that it had started two seconds before the volume opened. Otherwise it needed witnesses, and here there were none.

**Fix.** At a founding the others testify that the volume has no block yet, so no later volume can be older than that run of the replica. Such a founder now needs no margin. The clocks must still not contradict it, so that
false testimony about an old volume cannot let an empty disk vote in today's. A replica that was overridden is no founder.

**Tests.** `founders_open_the_next_volume_beside_a_dead_one_however_soon_it_comes` fails without the fix, and passed 24 runs of 24 with it. The benchmark passed twice with the seed that had failed, on a debug build.

**Cost.** None.

**What failed.** Nothing. A pause in the benchmark would have hidden it.

**Review.** A second reader, by reading only, found no new fork. A false founding takes one of the cases that bug 1 leaves open, or witnesses that used the override, and then matters only to a replica whose clock puts its start within two seconds of the next volume's opening.
Nor can the test stall by chance: the first block's `2f + 1` voters are all founders, so `f + 1` of them outlive `f` deaths, and are witnesses for the rest.
