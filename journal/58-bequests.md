# 58. Bequests

## The problem

People pay old addresses for years, and only a threshold of the old key's shares can move such a deposit. Once those operators had left, the coin was stranded ([bug 51](bugs/51-a-deposit-after-the-operators-left.md)).
To keep their return possible, the state also kept every ceremony's dealings for ever: 917 kB for each rotation of 100 signers.

Now each retired key is reshared to the active committee at every handover. [The protocol](../docs/protocol.md#bequests) has the rules. After forty rotations that is forty ceremonies for each handover, so their cost mattered.

## Choices

**One type of ceremony, with other dealers.** A second state machine for resharing would have repeated verdicts, complaints, escrows and cut-offs. So a bequest is a `Ceremony` whose dealers are another committee.
Its ids start at 2^32, which lets `Succession` skip its statements without opening them. It emits none of a ceremony's events, since outside programs pair those with `/v1/ceremonies`.

**Combining the commitments.** A new key's commitments are only added up. A reshared key's need Lagrange weights, which is t² multiplications, and every node needs the result.
`cargo run -p threshold --example reshare` gave these times for 67 of 100. They are three runs of the test profile on a machine that was loaded ten times over, so the large ones are mostly waiting.

| Work | Who | ms |
|---|---|---|
| deriving a new key, for comparison | every node | 10, 18, 19 |
| checking one dealing | every node | 0.19, 0.23, 0.38 |
| combining, in all | every node | 37, 225, 309 |
| the median of its 92 steps | every node | 0.37, 0.48, 0.50 |
| hashing the transcript | every node | 1.4, 1.6, 1.7 |
| summing the ciphertexts | every node | 1.8, 2.4, 18 |
| checking its shares, and deriving its own | an heir, in the background lane | 13, 26, 78 |

- *All in one block* would hold a payout up for at least 37 ms, forty times in each handover.
- *Heirs combine in the background, and n − t + 1 of them post the result.* That takes it off the state machine's thread altogether. But it needs a new statement, adds at least 218 kB to a bequest's 528 kB on the log, and an auditor would have to redo it. It was not built.
- *One step in each block* was chosen. The state machine's thread does about 0.4 ms more in 92 blocks, and that also paces the bequest.

**No threshold signature as proof.** The verification shares interpolate to the old key, and t heirs prove their shares against them. That the same members can sign together is shown by every payout. Leaving it out keeps bequests away from the coordinators.

**What must be confirmed.** We first waited until reports confirmed each bequest's opening block, which costs up to a heartbeat for each key. But only two things could differ on another branch: whether the key is empty, and who the heirs are. So it waits for the last retirement and activation, once.

**Pace.** We first rested for as long as the last bequest took. That punishes waiting, which costs nobody anything. The rest now follows the bytes, and holds bequests to a quarter of the log's budget. Dealings and escrows go in the class that does not hold back their author's other entries.

**What is kept.** Pads are added to shares, so the weighted sum of an heir's ciphertexts and the dealers' ephemeral keys are enough. With both keys' verification shares that is 24 kB for each key, in place of 528 kB, and only the last bequest of a key is kept.
While one heir has not checked its shares, the dealings and escrows must stay, since a dealer may have cheated it. By arithmetic that is 0.85 MB for each key with one heir absent, and 3.3 MB with 33, until they return or the next handover.
Keeping only each absent heir's part of them would save about four fifths at one absentee. It was not built.

**`may-leave` got simpler.** It had six reasons to keep a retired key's operators, and a stranger could prolong them. Heirs can sign for all of those, so one is left.

**Forfeit and moves.** The usual key to forfeit has a move in flight that nobody signs. Left in the books, its output would count as an asset. So the vote cancels it. If it was signed after all and is mined, it arrives as a deposit with no memo.
A key under which anything else lies cannot be forfeited, since the vote also drops the dealings.

**A key can change hands while its move is being signed.** A member that answered with its new share to a coordinator that still had the old verification shares would be shunned as a liar. So a request names the ceremony whose shares it means.

## What failed

- An escrow's basis looked its author up among the ceremony's members, so every holder's escrow was skipped. No bequest could then do without an heir. The tests of an absent heir and the simulator both showed it.
- With one heir there is no linear coefficient to take the offset, yet the share got it. A test that passes a key through committees of five sizes showed it.

## Fault tests that changed

| Test | Was | Is | Why |
|---|---|---|---|
| `known_bug_51_…` | failed as expected | passes, with a bequest before the operators leave | It is the fix. |
| `retirement.rs`, `lost_deposits.rs` | leavers went when their key had no "need", and the needs were asserted | they go once it is inherited; flights and frozen sums are asserted where needs were | Needs are gone. The test of a returning abandoned deposit has them go with no bequest, so that it still freezes. |
| `operators_stay_for_a_held_deposit…` | they stayed until the move had seasoned | `a_held_deposit_keeps_no_operator_and_heirs_sign_its_move_again_after_a_rewind` | It plays the rewind that they stayed for. |
| `a_retired_keys_signers_call_one_another…`, `a_retired_keys_move_that_full_mempools…` | former members signed | the same, with bequests' dealings lost | Heirs would sign in their place. |
| `payouts_keep_their_order_and_pace_across_disjoint_committees` | counted shares after the retirement | counts them after the bequest, through which the same limit on waits holds | Holders need their shares until then. |
| `operators_of_a_retired_key_are_told_to_stay…` | two left after the retirement, and one returned | two are killed before it, one returns wiped, and all are killed when they may leave | Only leaving too soon strands a deposit now. The window is 300 blocks, so that the kill cannot race the bequest, and the load starts after it: with the load on, its deposits kept the epoch from retiring. |
| `operators_are_told_of_a_move_that_lacks_its_signers…` | all were killed after the retirement | all are killed before it, likewise; it goes on to a forfeit | The same. The cause is now in `deposits_stranded`. |
| `founders_replace_an_operator…` | Dave returned for a late deposit, and a release before that was refused | the heirs move it, with Bob down | Nothing holds the move back now. The state machine's tests keep that refusal. |
| `a_late_deposit_is_released_once_leavers_start…` | a leaver returned with his key file | `…although_a_leaver_has_destroyed_its_keys` | The runbook now says to destroy it. |
| `no_node_holds_a_key_or_another_nodes_share` | looked for both keys and their shares | also for the heirs' shares, after the bequest | Its search moved to `harness::search`, for `chaos --profile heirs`. |
| `assert_may_leave`, `bench decade`, and four tests that asked `may-leave` once | a yes at the retirement | they wait for the bequest | So does `may-leave`. |
| `the_federations_own_outputs_are_never_credited` | a recipient spent its payout once it was broadcast | once it has settled | It failed once with `TRUC-violation`: a version 2 spend needs the payout mined. |
| `every_retired_key_is_inherited_before…`, which is new | first demanded a bequest of every seed | of every seed whose log does not fork | It failed on those runs, which end 12 s after the fork. |
