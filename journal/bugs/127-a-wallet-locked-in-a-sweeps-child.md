# 127. A sponsor's wallet could stay locked in a sweep's child

**Status:** fixed

**Found by:** a second reader of the sponsor. No release had it.

**How it showed.** A wallet of one coin, of 0.086 BTC, gave a sweep a child at a market of 200 sat/vB. Fees rose again, and the sponsor did not raise that child, so as to keep 0.056 BTC for payouts. A payout then got no child in 30 blocks, and would have waited until fees fell. That breaks M13.

**Cause.** What reshapes must leave was counted in fees, but a child ties up whole coins. The money that was kept lay in the change of a child that no block would take.

**Fix.** When payouts have lacked coins for a block, the sponsor spends the coins of reshapes' overtaken children again, to itself, beginning with those that hold the most. It finds them also after a wipe, and also if their reshapes must not be raised now.

**Tests.** `what_is_kept_for_payouts_is_not_left_in_the_overtaken_child_of_a_sweep`, which failed before.

**Cost.** Such a payout takes three blocks. The replacement pays the evicted child's fee, and the sweep gains nothing by that. A statement counts it as upkeep.

**Set aside.** Raising the sweep instead costs more, and can empty the wallet. Letting reshapes take only coins that payouts could spare would make a wallet of one coin split first, in every spike. The payout's own child cannot evict the sweep's within its cap.
