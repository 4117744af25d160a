# 56. Commands took the past for the present

**Status:** fixed

**How it showed.** CI failed once in `fund_and_votes_need_no_miner_and_bear_dead_nodes`. `devnet fund` had seen all 44 splits settle, and a state that was read afterwards still had 14 in flight.
That is the number at the last settlement but one, and the planner makes no more after the last. The test did not fail again in 180 runs on a busy host.

**Cause.** `Federation::current_state` promised all that was final when it was called, but it returned the first state that was *caught up*. That rests on the heads of `f + 1` replicas, and a head can lack a block that another replica has already served.
It is [bug 18](18-the-past-as-the-present.md) again, outside the gateway. The `motion` commands, `log find`, `log export`, `log archive` and the devnet's votes read the log in the same way, so one could miss a motion that the command before it had carried.

**Fix.** A command now reads on to the highest votes of `n − f` replicas, which is the gateway's rule. `pause` and `config check` do not: they need only a recent state, and must work with `f + 1` replicas within reach.

**Tests.** `the_current_state_has_what_was_final_although_the_heads_lack_it` and `so_does_an_export` stage a head that lags. Without the fix they were given positions 9 and 7, after 13 and 11 had been confirmed. The test that failed in CI is unchanged.

**Cost.** Each such command waits for about one more block, and needs `n − f` replicas within reach, and not `f + 1`. Otherwise it fails after 20 s, and says how many gave their word; an export then says that it may be short.

**What failed.** We could not bring about the failure in CI again, so the staged test and the number 14 are our evidence for its cause.
