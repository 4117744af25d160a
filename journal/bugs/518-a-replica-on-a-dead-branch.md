# 518. A replica that is left on a dead branch can stop the log at the next restart

**Status:** fixed.

**Found** by the tester of [bug 514's](514-a-spare-showed-and-never-gave.md) fix, as XL4. It shows without that fix too. One replica was down and waived while the others lost their disks, and kept unconfirmed blocks of the old branch. It came back, and `log_forked` was raised. Later all nodes were restarted, that replica first, and nothing was paid. Emptying it and restarting the replicas brought service back.

**Cause.** By reading, a restarted replica's follower replays from whichever replica answers first, and stays on that branch, although its own log has the other. Every signer then seems to be ahead.

**Fix.** That follower refuses a block if its replica has archived another child of the same parent, and tries other sources. See [entry 110](../110-a-replica-speaks-for-its-whole-disk.md#the-follower).

**Test.** `a_replicas_follower_takes_the_branch_of_its_own_log`, which fails without the fix. The tester's own case was not run again.

**Left.** A follower that passes the fork before its replica has archived that height can still take the other branch. A restart of that replica mends it, unless a snapshot has been taken there. The replica on the dead branch must still be emptied.

**Cost.** A follower that replays reads each block from its replica's disk too.
