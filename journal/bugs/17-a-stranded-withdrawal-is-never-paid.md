# 17. A withdrawal that a deep reorganisation strands is never paid

**Status:** partly fixed

**Found by:** our own list of known weaknesses. An independent tester of the money rules reproduced it at `d894cfd`, and so did another's fresh seeds.

**How it showed.** A payout spent a deposit that a reorganisation deeper than `seasoning_blocks` then took away. The custodians abandoned the deposit and paid in all that was
missing, and none of the 0.25 BTC was paid. A payout that is undone after its change was spent also waits for as long as fees stay up.

**Cause.** A payout is never replaced, and its withdrawals are never queued again. A child can spend only change that no other transaction has.

**Fix.** The undone payout needs a child, and so does each undone ancestor, since the ledger takes no package of three. So the first change output of every transaction is a *handle* for `seasoning_blocks`, which by default covers every rewind (`planner/handles.rs`).
Sweeps, splits and merges wait for it, unless a request has lately found no coins. A withdrawal takes it only if other coins will not do.

The stranded payout is given up, since no rule can both pay it and rule out paying twice:

1. The old payout may be signed, and anyone may hold it. It has no expiry, and becomes valid again whenever the deposit is mined.
2. To pay the withdrawal we must sign a second transaction. The ledger keeps one of the two out only if they, or two of their ancestors, spend the same coin.
3. That coin cannot be ours, for two signed spends of it break P1. So it is one that the depositor controls, and the second payout must descend from a transaction of theirs that conflicts with the deposit. We cannot make one, and need never see one.
4. Without it, the deposit can return at any time. Two histories are alike up to the moment at which we pay again, and in one of them it returns in the next block. A rule that pays in the one pays twice in the other.

Waiting until a conflicting spend of the depositor's has seasoned does not close the gap. There may be none, as in the test, and this bug begins with a reorganisation that undid a seasoned block.
A second reader looked for a way round, and found none. A lock time gives no expiry. An input that anyone can spend, shared by both payouts, is still a coin in two signed transactions. A payout that leaves its inputs open conflicts with nothing once the lost one is changed.
Custodians who accept the risk can pay the recipient from their own money. Should the deposit return, the loss is then theirs and no depositor's.

**Tests.** `a_payout_that_a_rewind_within_seasoning_undoes_is_mined_though_fees_stay_up` and `random_histories_are_paid_again_after_a_rewind_within_seasoning` fail without handles, the second on all 48 seeds. Their miner takes every child, which the ledger does not. `a_withdrawal_that_needs_the_handles_does_not_wait_for_them_to_season` is the control.

**Cost.** An old key with recent change retires up to `seasoning_blocks` later, as it already did after a deposit in its grace window, and its handles stay under it meanwhile. In a scaled-down `bench vault` at ten minutes a block, the handover took 139 blocks, and one coin in a hundred was still unswept after 70.
By value it can be far more, since a handle holds up to half of the coin that a payout spent: 20 small withdrawals from 20 coins kept half the vault under the replaced key for 64 blocks. That matters if the rotation flees a leak.
That outlasted the benchmark's depositors, who now stop asking once their balance is gone. The state holds each plain coin twice.
After a rewind, a transaction with only its handle left bids `max_fee_rate` at once, which may need a top-up.

**What failed.** With a rotation every 15 blocks or so, withdrawals found little but handles to spend, and 13 of 48 histories failed; the test has two rotations at most. A float of plain coins alone kept too many coins back in `bench vault`. Two stricter rules were not built.
If no withdrawal could take a handle, a day's ordinary payouts would lock a vault of 10 BTC. And keeping handles beyond `seasoning_blocks` would keep every old key for longer than its custodians have chosen.

**Review.** On real processes, three faults of handles showed, and all are mended. Two random runs with rewinds, rotations and lost disks paid every withdrawal.

- A request for 12 of 20 BTC waited 62 blocks for the old key's handles. Sweeps now take handles while a request lacks coins, as merges did, and so give up those transactions' children: `a_withdrawal_that_needs_an_old_keys_handles_does_not_wait_for_them_to_season`.
- An uninsured request took a handle beside 19 plain coins, which left undone payouts unmined at 400 sat/vB. It now takes one only to save an input: `an_uninsured_withdrawal_takes_no_handle_while_a_plain_coin_will_do`.
- A healthy handover raised `retirement_stalled`. That is now silent while the old key has only handles and less than 1% of the vault beside them: `a_handover_that_waits_for_a_handle_is_not_called_stalled`.

By reading, the restaged expected failure is as strict as before, and the longer handover forces the change to the benchmark's depositors, though no figure counts the requests that they leave out.
A second tester reran those three cases on real processes, and all passed. But after 25 payouts, a handover and a rewind of 13 blocks with fees at 50 sat/vB, four to seven payouts stayed unmined for as long as they were watched (40 to 130 blocks), before these mends too. Where that was examined, each had a child that was not in the mempool, probably because an undone sweep, back in the mempool with a descendant of its own, held the one place that version 3 allows. See the last case under Still open. One request for 12 of 20 BTC, which was refused and cost its sender nothing, now has the handles swept, and raised that to 16 or 17.

**Still open.** An accepted withdrawal is never paid if a reorganisation deeper than seasoning takes away a deposit that its payout descends from:
`known_bug_17_a_withdrawal_whose_payout_a_lost_deposit_strands_is_still_paid`. An undone payout waits while fees stay up if the rewind was deeper than seasoning,
`known_bug_17_a_payout_that_is_undone_after_its_change_was_spent_is_mined_though_fees_stay_up`, or if its handle was needed, `known_bug_17_a_payout_is_mined_again_although_a_withdrawal_has_needed_its_handle`.

It also waits after a shallow rewind, with its handle free, if two or more of its descendants were undone with it. They return to the mempool, where version 3 allows one child, and a new child can evict only a lone one.
The descendants are sweeps or later payouts that spent its plain change, so ordinary traffic is enough. On real processes with no handover, 25 payouts in 25 blocks and a rewind of 28 left 24 unmined for the 40 blocks that fees stayed at 50 sat/vB (one run). None of their children was in the mempool, and all were mined once fees fell.
`known_bug_17_undone_descendants_keep_out_no_payouts_child_after_a_handover` and `…_under_one_key` give the tests' miner that rule of the ledger, and without it the same histories are paid. The ledger's reason for refusing the children was not read in the real runs.

The fix left to try is to treat all of a payout's change as handles until it has seasoned, so that it has no descendants to undo. That keeps more under an old key, and only narrows the bug: a busy vault runs out of seasoned coins, and must then spend such change or make withdrawals wait.
