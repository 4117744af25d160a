# 588. A sponsor's own split pinned the payout that had funded it

**Status:** partly fixed.

**Found** by a tester, as TG23.

**How it showed.** A sponsor split a payout's coin at one confirmation. That block was replaced and fees rose. The split was now the payout's child, and had paid more than any sponsor may.

**Cause.** Restocking spent any coin with one confirmation.

**Fix.** It leaves alone the outputs of the vault's unsettled transactions and of unsettled children.

**Left.** A split or merge for stuck transactions that lack coins now still takes such a coin. In a spike, a wallet with one coin always holds a fresh child's change, so to wait would surely starve payouts, while the pin needs a reorganisation and a further rise. The payout then waits as in [bug 94](94-spends-that-a-reorganisation-returns.md). So it does after a reorganisation deeper than `confirmation_depth`. The sponsor could replace its own split by a small spend, which is not built.

**Test.** `a_coin_from_a_payout_or_its_child_is_split_only_once_that_has_settled`, which failed before. `known_bug_588_a_split_for_stuck_payouts_does_not_pin_the_one_that_has_funded_it` shows what is left.

**Cost.** Such a coin is split `confirmation_depth` blocks later.
