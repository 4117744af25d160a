# 52. Coins freeze, or a history is forged, when an assumption fails

**Status:** open

**How it showed.** SECURITY.md lists these four, and each now has a test. All need more than its adversary.

| If | Then | Because |
|---|---|---|
| more than f replicas' keys are lost | the coins freeze | only the log can carry the amendment that would replace them |
| a reorganisation is deeper than `reorg_memory_blocks` | the halt never ends, even if the lost blocks held nothing of ours | the state has forgotten what those blocks held, so `resume` could credit a deposit twice and is refused |
| a quorum's clocks jump ahead and are put right | requests with the true time expire until real time has caught up | no block is earlier than its parent |
| someone holds a past committee's keys, and more than f replicas' | a wiped node without a later bookmark believes another history | both histories follow from the genesis file by the same rules |

**Cause.** See the last column.

**Fix.** None has been tried, and we know of no simple rule.

- *Lost replicas.* Custodians could sign the start of a new volume off the log. That is a new feature, and a dangerous one: if the old replicas were only cut off, there would be two logs.
- *The deep reorganisation.* To rewind further, the state must remember more, and `reorg_memory_blocks` already lets founders choose how much. Remembering only the blocks that held something of ours would mend the test's case, but not a busy federation's.
- *The clock.* If time went back, a request that was proven expired could be paid after its owner had signed another. A bound on each block's step would limit the harm, but the clock would then lag after every outage.
- *The forged history.* No rule can help a node that knows only the genesis file. The forger holds every key that the true history needed up to the fork, so whatever passes the one passes the other.
  A bookmark from after that committee is the remedy, and a signer that has kept its anchor refuses the other branch.

**Tests.** The four expected failures below, in `assumptions.rs` of the state machine's tests and of the follower's. The state machine's two first play a control that passes. The follower's two use one real replica, so f is 0.
The test of the clock plays the timestamps that the log would give, and not the replicas' clocks.

**Cost.** None, since nothing has changed.

**Still open.** The coins freeze if more than f replicas' keys are lost, or after a reorganisation beyond `reorg_memory_blocks`, and a quorum's clocks that jump ahead stop withdrawals for as long as the jump.
A past committee's keys with more than f replicas' can forge a history for a node that has no later bookmark. `known_bug_52_custodians_can_amend_once_more_than_f_replicas_are_lost`,
`known_bug_52_a_vote_ends_the_halt_after_a_reorganisation_of_any_depth`, `known_bug_52_requests_are_accepted_again_once_the_replicas_clocks_are_put_right`, `known_bug_52_old_custodian_keys_and_lying_replicas_forge_no_history`.
