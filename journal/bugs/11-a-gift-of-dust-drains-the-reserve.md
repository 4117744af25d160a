# 11. A gift of dust drains the reserve

**Status:** fixed

**Found by:** an independent tester of the money rules, at `d894cfd`.

**How it showed.** 8,000 coins of 330 sat under the reserve's memo, and a lasting rise from 1 to 3 sat/vB just after they were swept, cost the reserve 2.3 BTC. That is 88 times the gift.
With three bids for each sweep, two small rises still cost eight times a gift, and three cost eighty times.

**Cause.** A gift pays no price and has no minimum. Once its coins are in a transaction, that must be mined, and its children pay up to `max_fee_rate` for each input, in good coins.

**Fix.** With prices on, a gift that is worth less than its input at `max_fee_rate` never becomes one of our coins. It is reported as `reserve_funded` and, at once, as `coin_left`. So it costs nothing, and counts in no sum.
Coins that settle while the opening balances are not yet covered are kept, since they back those. They count in [bug 10's](10-rises-in-fees-overdraw-the-reserve.md) exposure like any other coin. No deposit to an account is affected.

**Tests.** `rises_do_not_make_a_gift_of_dust_cost_more_than_it_brought` replaces the expected failure, which waited for the dust to be swept. It has that gift and those rises, a third rise, and gifts of 3,000, 28,999 and 29,000 sat,
and the reserve must end no poorer than without the gift. `small_rises_do_not_make_a_sweep_of_any_coins_pay_the_maximum` now sweeps the least gift that is kept.

**Cost.** A payment of less than 29,915 sat to the reserve is lost. `custody account deposit --reserve` already asked for at least `min_deposit`, which is more. A gift just above the bound can still cost more than it brought, by the earlier children of its sweep,
though never more than three times.

**What failed.** A trial let an epoch retire without any sweep that was worth less than its last child, which abandoned credited deposits too. We did not try spending dust whenever the reserve can insure it:
a rich reserve could, and would lose as much as before.

**Review.** Gifts of just 29,000 sat were run against a handover. They overdrew nothing, but could stall one with a thin reserve. Bug 10 has since raised the least gift from 29,000 sat.

**Still open.** Nothing.
