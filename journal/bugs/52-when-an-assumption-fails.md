# 52. Coins freeze, or a history is forged, when an assumption fails

**Status:** given up

**How it showed.** SECURITY.md lists these four. All need more than its adversary.

| If | Then | Remedy |
|---|---|---|
| more than f replicas' keys are lost | the coins freeze | none |
| a reorganisation is deeper than `reorg_memory_blocks` | no vote ends the halt | the old chain returns, or a release mends the state |
| a quorum's clocks jump ahead and are put right | requests expire until real time has caught up | none but waiting |
| someone holds a past committee's keys, and more than f replicas' | a wiped node believes another history | a later bookmark |

**Cause and why no rule mends it.**

- *Lost replicas.* No node can tell a lost replica from one that is cut off. Whatever lets the rest go on without a quorum lets both sides of a partition go on, and spend the same coins. Only people can know, so it takes a vote off the log, which is a new feature.
- *The deep reorganisation.* A rewind must know which deposits it has credited, or it credits them twice. A bounded state forgets some, and founders choose the bound.
  Forgetting only blocks that held something of ours would pass our test, but in a federation at work nearly every block does, so we did not build that.
- *The clock.* Expiry is final: an owner who is shown it signs another request, and the state forgets the first. If time went back, both could be paid, and so could any forgotten request again. A bound on each block's step cannot tell a jump from an outage, after which the lagging clock would defer every request as from the future.
- *The forged history.* The forger holds every key that the true history needed up to the fork, so whatever passes the one passes the other, for a node that knows only the genesis file.

**Tests.** `a_halt_beyond_memory_ends_when_the_old_chain_returns_and_leaves_the_way_to_new_rules_open` and `a_node_with_a_later_bookmark_halts_at_the_forged_history` play the remedies. No release that mends a state has been written. The follower's tests use one real replica, so f is 0.
The test of the clock plays the log's timestamps, and not the replicas' clocks.

**Cost.** None, since no rule has changed.

**Still open.** All four: `known_bug_52_custodians_can_amend_once_more_than_f_replicas_are_lost`,
`known_bug_52_a_vote_ends_the_halt_after_a_reorganisation_of_any_depth`, `known_bug_52_requests_are_accepted_again_once_the_replicas_clocks_are_put_right`, `known_bug_52_old_custodian_keys_and_lying_replicas_forge_no_history`.
