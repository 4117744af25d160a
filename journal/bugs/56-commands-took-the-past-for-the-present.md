# 56. Commands took the past for the present

**Status:** fixed

**Found by:** a test that failed once in CI. The review of the first fix found two more commands.

**How it showed.** CI failed once in `fund_and_votes_need_no_miner_and_bear_dead_nodes`. `devnet fund` had seen all 44 splits settle, and a state that was read afterwards still had 14 in flight.
That is the number at the last settlement but one, and the planner makes no more after the last. The test did not fail again in 180 runs on a busy host.

**Cause.** `Federation::current_state` promised all that was final when it was called, but it returned the first state that was *caught up*. That rests on the heads of `f + 1` replicas, and a head can lack a block that another replica has already served.
It is [bug 18](18-the-past-as-the-present.md) again, outside the gateway. The `motion` commands, `log find`, `log export`, `log archive` and the devnet's votes read the log in the same way, so one could miss a motion that the command before it had carried.

**Fix.** A command now reads on to the highest votes of `n − f` replicas, which is the gateway's rule. `pause` must work with `f + 1` replicas within reach, so it votes until its own vote has a place on the log. `config check` and `log bookmark` need only a recent state.

**Tests.** Four in `follower/present.rs` stage a head that lags: for the current state, an export, an audit and a withdrawn vote to pause. Each failed without its fix. The test that failed in CI is unchanged.

**Cost.** Each such command waits for about one more block, and needs `n − f` replicas within reach. Otherwise it fails after 20 s, and says how many gave their word; an export or an audit then says that it may be short. A `pause` that replicas refuse fails only after 15 s.

**What failed.** We could not bring about the failure in CI again, so the staged tests and the number 14 are our evidence for its cause.

**Review.** The first fix missed two commands. A live audit gave position 13 as the present after 17 was confirmed, so with `--ledger` it could call a payout a theft. `pause --withdraw`, right after `pause`, was refused by the replica and reported success while the vote stood.
By reading, the harness's `Recorder::catch_up` had the same race, and so had four tests that relied on a head. The recorder now proves the present, and no test stages that.
