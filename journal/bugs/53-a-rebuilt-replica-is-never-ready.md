# 53. A rebuilt replica is never ready once the others have forgotten their pruning

**Status:** fixed

**Found by:** the check of promises, in the profile `market` with seed 115, at `3c1e8c4`.

**How it showed.** The check of promises, `market`, seed 115, broke R1. Replicas had pruned with the archive in reach. Two of today's four then came back from disks that were older than their pruning, and a third was wiped.
That one caught up and voted within seconds, but was not ready a minute after the last fault. It waited for finished volumes that none of today's replicas had. Nobody lied, and nothing was lost.

**Cause.** The fix of [bug 4](04-last-copy-of-a-volume.md). A replica that lacked a volume was ready only if f + 1 others said that they had pruned it, or all the others said that they lacked it. With some of each, neither held, although there was no copy to wait for.

**Fix.** The wait is there so that the next disk to be replaced does not hold the last copy. So a replica now waits only while another has the volume or is silent, unless f + 1 have pruned it.
A liar gains nothing: to say "pruned" now has the effect that "lacking" had. `prune` and `may-leave` ask for as much as before.

**Tests.** `a_new_disk_becomes_ready_although_two_others_have_forgotten_their_pruning`, which was the expected failure, and the cases `pll` and `plw` of `neither_silence_nor_one_liar_excuses_a_copy`.

**Cost.** None.

**What failed.** We weighed having replicas write down the others' word that a volume is pruned. That would still fail when many disks go back at once, and this rule needs no memory.

**Review.** By reading, bug 4 stays shut. A silent replica, or an honest one with a copy, still holds readiness back, and a liar could always say "lacking". The test gave readiness 3 s, which suited an expected failure. It now waits for a minute, since without the fix readiness never comes.
Another reader agreed: the limit is twenty times as long, but is R1's own, and the faulty rule had no timer.

**Still open.** Nothing. A replica still waits for a silent one that may have the last copy, as bug 4 requires, until that answers or its own operator prunes the volume.
