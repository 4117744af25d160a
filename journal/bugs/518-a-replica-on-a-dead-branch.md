# 518. A replica that is left on a dead branch can stop the log at the next restart

**Status:** open.

**Found** by the tester of [bug 514's](514-a-spare-showed-and-never-gave.md) fix, as XL4. It shows without that fix too. One replica was down and waived while the others lost their disks, and kept unconfirmed blocks of the old branch. It came back, and `log_forked` was raised. Later all nodes were restarted, that replica first, and nothing was paid. Emptying it and restarting the replicas brought service back.

**Cause.** By reading, a restarted replica's follower replays from whichever replica answers first, and stays on that branch, although its own log has the other. Every signer then seems to be ahead.

**Fix to try.** Let that follower take no block that its own replica's log contradicts.

**Tests.** None yet.

**Cost.** Nothing yet.
