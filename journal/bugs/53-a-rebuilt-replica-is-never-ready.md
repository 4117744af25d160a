# 53. A rebuilt replica is never ready once the others have forgotten their pruning

**Status:** open

**How it showed.** The check of promises, `market`, seed 115, broke R1. Replicas had pruned with the archive in reach. Two of today's four then came back from disks that were older than their pruning, and a third was wiped.
That one caught up and voted within seconds, but was not ready a minute after the last fault. Its log said that it waited for finished volumes, two of which none of today's replicas had. Nobody lied, and nothing was lost.

**Cause.** The fix of [bug 4](04-last-copy-of-a-volume.md). A replica that lacks a volume is ready only if f + 1 others say that they have pruned it, or all the others say that they lack it. A replica's word that it has pruned is one file on its disk,
which an old or empty disk takes back. One that is excused by the others does not write that down. So the witnesses dwindle, and with between 1 and f left, neither condition can ever hold. The excuse is kept only in memory, so by reading the code the other two would be unready after their next restart too.

**Fix.** Left to try: a replica that hears f + 1 others say that they have pruned a volume which it lacks records that on its disk, and says it from then on. That still fails if too many disks go back at once. A statement on the log that a volume is archived would outlive any disk.
Until then the operator prunes that replica with the archive in reach, as the runbook says; we did not run that. We keep the fix of bug 4, which lost history for good.

**Tests.** `known_bug_53_a_new_disk_becomes_ready_although_two_others_have_forgotten_their_pruning`. When only one other has forgotten, the replica becomes ready.

**Cost.** None, since nothing has changed.

**What failed.** No fix has been tried. The review of bug 4 foresaw this wait for replicas that are rebuilt and never pruned, and gave it a step in the runbook. A restore from an old disk brings it about too.

**Still open.** A replica with a new disk votes but never says that it is ready, if at most f of the others remember having pruned a volume that none of them has. Its operator must prune it with the archive in reach.
`known_bug_53_a_new_disk_becomes_ready_although_two_others_have_forgotten_their_pruning`.
