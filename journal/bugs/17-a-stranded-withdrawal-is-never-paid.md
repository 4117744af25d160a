# 17. A withdrawal that a deep reorganisation strands is never paid

**Status:** fixed, but for the delay of [bug 94](94-spends-that-a-reorganisation-returns.md)

**Found by:** our own list of known weaknesses. An independent tester of the money rules reproduced it at `d894cfd`, and so did another's fresh seeds.

**How it showed.** A payout spent a deposit that a reorganisation deeper than `seasoning_blocks` then took away. The custodians abandoned the deposit and paid in all that was
missing, and none of the 0.25 BTC was paid. A payout that is undone after its change was spent also waits for as long as fees stay up.

**Cause.** A payout is never replaced, and its withdrawals are never queued again. A child can spend only change that no other transaction has. And an undone payout returns to the mempool with all its descendants, where version 3 takes no child beside two of them, nor below an unmined parent.

**Fix.** All the change of a payout, and the first of any other transaction, is a *handle* for `seasoning_blocks` (`planner/handles.rs`). A payout takes other coins if as few will do, so undone payouts do not descend from one another. Nothing waits for a handle.

**What failed.** Our first fix kept one handle each, and made sweeps wait for it. That cured an undone handover, but planned the last sweep after 69 blocks instead of 6, and retired the key after 139 instead of 78. Twenty blocks in, the replaced key held 6 to 56% of the vault with one handle each, and 25 to 99.9% with all change.
That harms every rotation that flees a leak, to shorten a delay after a reorganisation that may never come. So we undid it, with the three mends that it had needed. Working from the oldest undone payout down gains nothing, since the oldest is the one with descendants.

**Tests.** `undone_descendants_keep_out_no_payouts_child_under_one_key`, `a_payout_that_a_rewind_within_seasoning_undoes_is_mined_though_fees_stay_up` and `random_histories_are_paid_again_after_a_rewind_within_seasoning` fail with the first fix, now that their miner has the ledger's rule. So does `a_replaced_key_is_swept_as_soon_with_handles_as_without`.
The histories with a handover after a payout have become expected failures. `a_parent_that_returns_with_two_descendants_takes_no_child_at_any_price` pins the ledger's rule.

**Cost.** A payout ties up and cuts up a larger coin than the best fit, though no giant, and only for the handles of `pool_coins` ÷ 2 payouts at a time (75 at least). The state holds each plain coin twice. In one seed each of `bench vault`'s `full-blocks` and `hostile-clients`, prices and waits were within 2% of those without handles. The handover in `full-blocks` took 77 blocks, where the first fix took 140. In `hostile-clients` it takes 139 with or without handles, since young deposits wait under the old key too.

**Review.** On real processes, 25 undone payouts from 20 coins were all mined again, but only 18 of 45 were. [The longer notes](notes.md#bug-17) have the figures for each design, the failing seeds and the reviews.

**Given up under version 2 of the rules.** An undone payout waits while fees stay up if its recipients have spent twice, or if a sweep, a merge or a vault that is short of plain coins has spent its change. No choice of coins or children cures the first:

1. A payout that pays too little is mined only for a descendant's fee, since P1 forbids a replacement.
2. Once it is mined, its recipients can spend as they like, and a rewind returns those spends to the mempool with it. Two recipients who spend once each are enough.
3. The mempool then takes no further descendant, at any price and whenever it was signed. Only a conflict removes those spends, and that takes the recipients' keys. In version 2 a recipient can fill the cluster instead, with no rewind at all.
4. So the fee must be paid before the payout is first mined, at the highest rate that may come: 500 sat/vB by default, on every payout and its ancestors. Custodians who want some of that can raise `min_fee_rate`. After the event, anyone can pay a miner directly.

The other cases need sweeps or withdrawals to wait for seasoning, which failed as above, and would leave the first. Each has a test named `known_bug_17_…`.

With a handover, this fix is worse than our first: 0 of 3 undone payouts were mined, against 3 of 3. A child that bids for all undone ancestors is forbidden by BIP 431, so we did not build it.

The stranded payout (`known_bug_17_a_withdrawal_whose_payout_a_lost_deposit_strands_is_still_paid`) is given up too, since no rule can both pay it and rule out paying twice:

1. The old payout may be signed, and anyone may hold it. It has no expiry, and becomes valid again whenever the deposit is mined.
2. To pay the withdrawal we must sign a second transaction. The ledger keeps one of the two out only if they, or two of their ancestors, spend the same coin.
3. That coin cannot be ours, for two signed spends of it break P1. So it is one that the depositor controls, and the second payout must descend from a transaction of theirs that conflicts with the deposit. We cannot make one, and need never see one.
4. Without it, the deposit can return at any time. Two histories are alike up to the moment at which we pay again, and in one of them it returns in the next block. A rule that pays in the one pays twice in the other.

Custodians who accept the risk can pay the recipient from their own money. Should the deposit return, the loss is then theirs and no depositor's.

**Fixed in version 3.** Real networks must have `seasoning_blocks` of at least `reorg_memory_blocks`, so no rewind strands a payout. Every transaction has a [hook](../47-hooks-and-payouts.md), so an undone one can be raised whatever became of its change, and handles are gone.
`a_withdrawal_that_needs_a_deposit_is_paid_though_that_is_lost` and `after_the_deepest_rewind_every_accepted_withdrawal_is_paid_exactly_once` show that. Descendants in the mempool can still delay it, which is bug 94. A regtest federation without seasoning can still strand one.
