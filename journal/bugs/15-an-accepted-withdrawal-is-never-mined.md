# 15. An accepted withdrawal is never mined

**Status:** fixed

**Found by:** an independent tester of the money rules, and the independent check of promises, at `d894cfd`.

**How it showed.** In a handover of a vault of 0.08 BTC, fees went from 1 to 5 to 12 sat/vB, and a payout paid 10 for ever. So ended 8 of 1,500 random histories in which fees stay up.
With the mempool's floor above `max_fee_rate`, a withdrawal was confirmed that no ledger would take. After the first fix, a vault of ten coins of 40,000 sat refused every withdrawal.

**Cause.** In a small vault a payout carried only a hundredth of the vault for its children. The state clamped the members' fee estimate before it looked at it. And a coin of 40,000 sat brings a payout at the maximum rate only 11,000, while no merge was planned for less than a piece.

**Fix.** With prices on, a payout is accepted only if it can reach `max_fee_rate` by itself. If the vault is too small for that even when all its coins are back, the payout is prepaid at `max_fee_rate`, and the quote shows that price. Otherwise the request waits, so nobody can force that price on others by tying up coins.
While the median estimate is above `max_fee_rate`, every request is deferred as `fees_too_high`.

A vault of less than about 0.15 BTC merges its small ones unasked, however little they hold (`small_coins_of_a_tiny_vault` in `planner/upkeep.rs`). It does so only if the merge can pay for its own last child, or makes the vault's first large coin.

Flat fees, which only regtest allows, cannot charge for this guarantee. There a child that takes the last output offers all that it holds.

**Tests.** `a_payout_of_a_small_vault_is_mined_although_fees_rise_twice` and `a_vault_of_a_few_least_deposits_can_be_withdrawn_from` were expected failures. `a_tiny_vault_of_small_coins_can_be_emptied` takes six vaults down to their last 600,000 sat.
Others are `with_prices_on_a_payout_of_any_vault_can_outbid_a_pin_at_the_maximum`, `the_last_coins_of_a_vault_are_prepaid_at_the_quoted_price_and_no_others` and `nothing_is_accepted_while_the_ledger_asks_more_than_the_maximum`.

**Cost.** A payout ties up at least 0.008 BTC in any vault. A withdrawal that leaves less than about 0.01 BTC in the vault costs 150,000 sat or more, so a smaller balance cannot be the last to leave: nothing cheaper is sure to be mined.
A tiny vault's requests may wait one settlement for a merge. Transfers wait too while fees are too high. The API has one more code. These costs are arithmetic.

**What failed.** The full amount in both outputs tied up twice as much. Merging every small coin of a tiny vault, dust too, left merges that fees outran for good in the random histories.

**Review.** A review of the first fix found no way to make others prepay, but found ordinary amounts unpayable in vaults of small coins. Such a request now waits for a merge: `an_ordinary_amount_in_a_vault_of_small_coins_waits_for_a_merge_and_gets_it`. A second switched the tiny vault's merges off, and both of their tests failed. Left idle, 300 random vaults all stopped merging.
The fix forces one easing of the history checker: it takes the prepaid price for a lone payout that leaves the vault too little for a last child. And with crumbs of 40,000 sat, the whale's test no longer demands a payout of over 70 inputs, which it now does with crumbs of 80,000.
