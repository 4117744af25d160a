# 444. A cut that drops an unconfirmed upgrade stops service

**Status:** open.

**Found** by the tester of the upgrade, as XR5 and XR6.

**How it showed.** Replicas and a gateway had moved to rules 4 on an unconfirmed vote, and then refused the cut that dropped it, in 3 of 3 runs. A restart mended the replicas. The gateway exited until its folder was emptied.

Also, after a cut to new replicas while the old ones still ran, `motion new` took 10 to 77 s on a busy host. The release does that too.

**Cause.** Neither has been traced.

**Tests.** None yet.

**Cost.** Nothing yet.
