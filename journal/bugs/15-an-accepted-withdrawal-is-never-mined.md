# 15. An accepted withdrawal is never mined

**Status:** partly fixed

**How it showed.** In a handover of a vault of 0.08 BTC, fees went from 1 to 5 to 12 sat/vB, and a payout paid 10 for ever. So ended 8 of 1,500 random histories in which fees stay up.
And with the mempool's floor at 600 sat/vB, above `max_fee_rate`, a withdrawal was confirmed that no ledger would take.

**Cause.** In a small vault a payout carried only a hundredth of the vault for its children, so its first child could take both outputs for a low bid. And the state clamped the members' fee estimate
before it looked at it.

**Fix.** With prices on, a payout is accepted only if it can reach `max_fee_rate` by itself, in a vault of any size. Its first change output holds the whole fee of a last child. If the vault is too small for that even when all
its coins are back, the payout is prepaid at `max_fee_rate`, as an oversized one is, and the quote shows that price. Otherwise the request waits, so nobody can force that price on others by tying up coins.
A piece is large enough to fund a payout. While the median estimate is above `max_fee_rate`, every request is deferred as `fees_too_high`.
Flat fees, which only regtest allows, cannot charge for this guarantee. There a child that takes the last output offers all that it holds.

**Tests.** `a_payout_of_a_small_vault_is_mined_although_fees_rise_twice` is the reproduction that failed. `with_prices_on_a_payout_of_any_vault_can_outbid_a_pin_at_the_maximum`,
`the_last_coins_of_a_vault_are_prepaid_at_the_quoted_price_and_no_others` and `nothing_is_accepted_while_the_ledger_asks_more_than_the_maximum` are new, and were seen to fail without the fix. None of the 1,500 histories now leaves a withdrawal unpaid, and on real processes the withdrawal at 600 sat/vB is not accepted.

**Cost.** A payout ties up at least 0.008 BTC in any vault, so one of less than 1.4 BTC has fewer in flight at once. Coins below about 45,000 sat fund nothing in it until they are merged, as in a large vault.
A withdrawal that leaves less than about 0.01 BTC in the vault costs 150,000 sat or more. Transfers wait too while fees are too high. The API has one more code, and the open batch one more field. These costs are arithmetic.

**What failed.** The full amount in both outputs tied up twice as much, and made requests wait for two rounds of merges. `a_whale_who_leaves_only_crumbs_raises_no_small_price…` had a payout of
crumbs accepted that no child could have rescued. It now expects that request to wait for a merge at the same price, and makes its old assertions with larger crumbs. The check of prices knows prepaid payouts.

**Review.** We found no way to make others prepay by tying up coins, and no charge above a signed bound. But the money for a last child made ordinary amounts unpayable in vaults of small coins. From 700 coins of 55,000 sat,
0.05 BTC was quoted the usual price, waited for a merge that the planner saw no need for, and was refused for a price of 0.07 BTC. From smaller coins it was refused at once. The planner now counts that money when it decides on a merge, and such a request waits for it:
`an_ordinary_amount_in_a_vault_of_small_coins_waits_for_a_merge_and_gets_it` fails without that. The whale's test is as strict as the new rule allows. The check of prices had allowed the prepaid price in a vault of any size, and now does only for its last coins.
Left to try for a vault of less than eight pieces: merge its small coins, however little they hold.
A second reader, by reading only, finds the check of prices strictly tighter than before, and no panic or endless merging in the planner's change.

**Still open.** Every accepted withdrawal can now be mined, but a vault of less than about 0.07 BTC that is all in coins below about 50,000 sat may refuse a withdrawal, and the very smallest refuse all until someone adds a larger coin:
`known_bug_15_a_vault_of_a_few_least_deposits_can_be_withdrawn_from`.
