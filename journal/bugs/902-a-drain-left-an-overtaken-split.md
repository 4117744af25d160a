# 902. A drain left the coins of a split that fees had overtaken

**Status:** partly fixed. `3cf1f59e` has it too, by reading.

**Found** when `a_sponsor_from_the_guide_raises_a_payout…` failed once on a busy host. For 600 blocks, `sponsor drain` said that 19 million sat were spent by waiting transactions. We take that for a split which the sponsor had sent just before the test raised the fees. The mempool was not kept.

**Fix.** At the node's estimate, a drain's first payment also takes the coins of waiting transactions, and goes without them if the node refuses that. The estimate outbids no child that is about to be mined. The test is unchanged.

**Left.** A node does not tell which transaction spends a coin, so this is all or nothing. Such coins still wait for lower fees if the payment's whole fee is below the split's, or if a sound child waits beside it. Nothing is lost, and the command names the amount.

**Test.** `a_drain_takes_coins_back_from_a_transaction_that_fees_have_overtaken`, and `a_drain_takes_overtaken_coins_back_from_a_wallet_that_has_no_other`.
