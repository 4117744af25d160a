# 03. Two replicas that run twice fork the log

**Status:** fixed

**Found by:** an independent tester of the log, at `d894cfd`.

**How it showed.** Two of four replicas each ran twice, and the network split. Each side had a quorum, and two gateways accepted 15 and 16 million sat from an account of 20 million. When the split healed, the nodes halted.

**Cause.** Two processes with one key sign different things in one view, exactly as a liar does. SECURITY.md allowed any node to run twice without counting it among the `f`.

**Fix.** None is possible in the replicas' rules. Each side sees exactly what it sees when the fourth replica has crashed, and the log must go on then. The wait of [bug 1](01-old-disks-fork-the-log.md) does not help, since the second
runs can rejoin properly before the split. To refuse a replica's second run while its first may be alive would be to refuse every restart. Only something outside, such as a key in hardware that one process alone can use, could prevent it.
So the log can still fork, but a block counts only once [t members have it on disk](../45-members-confirm.md), and a member vouches for one branch.

**Tests.** `two_replicas_that_run_twice_get_only_one_branch_confirmed` forks the log, with one member running twice too. Only one side's gateway is shown anything, and the other comes over once the split ends.
`another_branch_is_never_signed_for_by_replay_or_by_snapshot` shows that a signer signs nothing for another branch, and `an_equivocating_leader_forks_nothing` that one replica that runs twice does no harm.

**Cost.** If the members split so that no branch has t, nothing is confirmed until operators empty some signers. So still make sure that a replica's old machine stays off.

**What failed.** The rule of bug 1 was run against it, and the log still forked.
