# 03. Two replicas that run twice fork the log

**Status:** given up

**Found by:** an independent tester of the log, at `d894cfd`.

**How it showed.** Two of four replicas each ran twice, and the network split. Each side had a quorum, and two gateways accepted 15 and 16 million sat from an account of 20 million. When the split healed, the nodes halted.

**Cause.** Two processes with one key sign different things in one view, exactly as a liar does. SECURITY.md allowed any node to run twice without counting it among the `f`.

**Fix.** None is possible in the replicas' rules. Each side sees exactly what it sees when the fourth replica has crashed, and the log must go on then. The wait of [bug 1](01-old-disks-fork-the-log.md) does not help, since the second
runs can rejoin properly before the split. To refuse a replica's second run while its first may be alive would be to refuse every restart. Only something outside, such as a key in hardware that one process alone can use, could prevent it.
SECURITY.md now counts such a replica among the `f`.

**Tests.** The expected failure below first checks that a reader of one side halts when it is shown the other. `a_reader_halts_on_conflicting_certificates` and `another_branch_is_never_signed_for_by_replay_or_by_snapshot` show that
readers halt and that a signer signs nothing for another branch, and `a_gateway_that_returns_too_late_halts_before_it_answers` that a gateway never takes it for the present. `an_equivocating_leader_forks_nothing` shows that one replica that runs twice does no harm.

**Cost.** None.

**What failed.** The rule of bug 1 was run against it, and the log still forked.

**Review.** The argument holds, also at a second reading: two runs under one key sign what a liar would, and two of four are more than `f`. The expected failure checks the halt before its own assertion.

**Still open.** If more than `f` replicas each run twice and the network splits, both sides can accept withdrawals, until nodes see both histories and halt. Make sure that a replica's old machine stays off.
Test: `known_bug_03_two_replicas_that_run_twice_fork_nothing`.
