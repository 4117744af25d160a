# 52. Coins freeze, or a history is forged, when an assumption fails

**Status:** partly fixed, partly in the threat model, and partly open

**Found by:** our own list of known weaknesses.

**How it showed.** SECURITY.md lists these four. All need more than its adversary.

| If | Then | Remedy |
|---|---|---|
| more than f replicas' keys are lost | the log stops | a cut |
| a reorganisation is deeper than `reorg_memory_blocks` | no vote ends the halt | the old chain returns, or a release mends the state |
| a quorum's clocks jump ahead and are put right | requests expire until real time has caught up | put them right in time |
| someone holds a past committee's keys, and more than f replicas' | a wiped node believes another history | a later bookmark |

**Fix.** A running replica doubts a leap of its clock beyond a minute, and votes for nothing until a hundredth of it has passed, or f + 1 other leaders have that time (`replica/leaps.rs`). Clocks that are put right by then do no harm.

**Why the rest is given up.**

- *Lost replicas.* No node can tell a lost replica from one that is cut off. Whatever lets the rest go on without a quorum lets both sides of a partition spend the same coins. It takes a vote off the log, which is a new feature.
- *The deep reorganisation.* A rewind must know which deposits it has credited, or it credits them twice. A bounded state forgets some, and founders choose the bound.
- *The clock.* To a replica, a leap that lasts looks like waking from sleep, and a wrong clock at its start looks like an outage. The log's time cannot then go back: an owner who is shown an expiry signs another request, and both could be paid.
- *The forged history.* The forger holds every key that the true history needed up to the fork, so a node that knows only the genesis file cannot tell them apart.

**Tests.** `a_short_leap_of_every_clock_does_not_move_the_logs_time` fails without the rule, and `the_log_follows_a_leap_of_every_clock_that_lasts` shows that the doubt ends. `a_halt_beyond_memory_ends_when_the_old_chain_returns_and_leaves_the_way_to_new_rules_open` and `a_node_with_a_later_bookmark_halts_at_the_forged_history` play the remedies.
No release that mends a state has been written. The follower's tests use one replica, so f is 0.

**Cost.** When more than f clocks rightly leap, the log can wait for a hundredth of the leap, or for a restart. With the preset `regions`, one such clock beside a dead replica can be enough.

**Review.** Three arguments hold, and the first reviewer built the clock's rule. The second found that one dead replica and one that woke stopped the log, hence the leaders' word (`a_replica_that_the_log_needs_believes_a_leap_to_the_others_time`), and that `/readyz` hid the doubt (`a_replica_that_doubts_its_clock_is_not_ready`). Bug 33's case still passes. `/readyz` still overlooks a wrong clock that is not in doubt, though `status` does not.
On real processes, a third found no wrong answer, and no stall from one wrong clock, a restart or an outage. A day's leap of all clocks that was undone did no harm, so the rule is better than none. An hour's sleep cost 34 s more, and with `regions` a leader that woke beside a dead replica stopped the log until its restart.

**Still open.** Three cases, and clocks that stay wrong or are wrong at a start: `known_bug_52_custodians_can_amend_once_more_than_f_replicas_are_lost`,
`known_bug_52_a_vote_ends_the_halt_after_a_reorganisation_of_any_depth`, `known_bug_52_requests_are_accepted_again_once_the_replicas_clocks_are_put_right`, `known_bug_52_old_custodian_keys_and_lying_replicas_forge_no_history`.

**Second reading, for [the threat model](../../SECURITY.md#when-an-assumption-fails).** The forged history and the reorganisation beyond memory moved there: the forger holds every key, and a bounded state must forget. Lost replicas and clocks that stay ahead remain open, since a vote off the log could end both. Signers take no block that is stamped over an hour ahead, so such a block is never confirmed.

**Lost replicas are fixed** by [the cut](../55-the-cut.md), which is that vote off the log. Its test is now `custodians_can_replace_more_than_f_replicas_that_are_lost`. A cut also drops blocks that are stamped over an hour ahead. Only a smaller leap of the clocks is still open, and does harm for an hour at most.

**The smaller leap is fixed for new federations off regtest,** which must have a `request_lifetime_s` of two hours ([entry 108](../108-finishing-before-saving.md)). Bitcoin's default was 15,000 s already. The tests are `with_real_coins_a_request_outlives_every_leap_of_the_clocks_that_signers_confirm` and `with_the_lifetime_for_real_coins_no_confirmed_leap_expires_a_fresh_request`. On a fast chain the state then remembers up to twelve times as many requests. It stays open for devnets, and for stored federations with a shorter lifetime. Deadlines and proofs still wait for the leap to pass.
