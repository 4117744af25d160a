# 706. `sponsor drain` pinned the payout that had just repaid the sponsor

**Status:** fixed.

**Found** by a tester, as TG6.

**How it showed.** A sponsor was drained when its repayment had one confirmation. That block was replaced, and fees rose. The drain was now the payout's child, and had paid more than another sponsor may.

**Cause.** The mistake of [bug 588](588-a-sponsors-split-pinned-a-payout.md): it spent every coin with one confirmation.

**Fix.** It leaves the outputs of its own children and of transactions with a hook until they have the genesis file's `confirmation_depth`, and names them as `unsettled`.

**Left.** On purpose, a `--fee-rate` of at least `max_fee_rate` takes those coins too, and so can pin: under a stolen key, the thief would have them otherwise.

**Test.** `a_drain_leaves_a_payouts_coin_until_that_has_settled_unless_it_pays_the_highest_rate`.

**Cost.** Such a coin needs a later drain. For a stolen key, the rate must now be `max_fee_rate` or more.
