# 588. A sponsor's own split pinned the payout that had funded it

**Status:** fixed.

**Found** by a tester, as TG23.

**How it showed.** A sponsor split a payout's coin at one confirmation. That block was replaced and fees rose. The split was now the payout's child, and had paid more than any sponsor may.

**Cause.** Restocking spent any coin with one confirmation.

**Fix.** It leaves alone the outputs of the vault's unsettled transactions and of unsettled children.

A split for stuck transactions must still take such a coin, or payouts would starve. If it comes back in a reorganisation, the payout's child now spends that same coin, and so evicts the split and all that hangs on it. See [entry 161](../161-a-sponsor-out-of-its-own-way.md).

**Tests.** `a_coin_from_a_payout_or_its_child_is_split_only_once_that_has_settled`. `a_split_for_stuck_payouts_does_not_pin_the_one_that_has_funded_it` was the expected failure, and `a_split_of_a_payout_is_evicted_with_no_other_coin_and_beside_a_strangers_spend` is new.

**Cost.** Such a coin is split ahead `confirmation_depth` blocks later. An evicted split's fee is paid once more when it is made again.
