# 11. A gift of dust drains the reserve

**Status:** partly fixed

**How it showed.** 8,000 coins of 330 sat under the reserve's memo, and a lasting rise from 1 to 3 sat/vB just after they were swept, cost the reserve 2.3 BTC. That is 88 times the gift.

**Cause.** A sweep or merge of such coins had one output, so its first child was its last. That bid `max_fee_rate` for 11,600 vB, and paid with good coins.

**Fix.** The rule of [bug 10](10-rises-in-fees-overdraw-the-reserve.md): every sweep and merge has three outputs, and its bids follow the market. Dust that cannot pay for three outputs is not worth its fee,
and is left. A credited deposit is never such dust, since `min_deposit` is above the bound. A rise now costs as much for a coin of dust as for any other coin, which is the open part of bug 10.

**Tests.** `a_gift_of_dust_costs_the_reserve_no_more_than_it_brought` and `small_rises_do_not_make_a_sweep_of_any_coins_pay_the_maximum`. Both were seen to fail without the fix. On real processes the same gift and rise
now leave the reserve 169,946 sat richer.

**Cost.** Two more outputs for each sweep or merge of dust, and joining them afterwards. A lone gift of less than about 1,400 sat is now left even at 1 sat/vB.

**What failed.** A trial gave no good coins to any sweep that was worth less than its last child, and let its epoch retire without it. That abandoned credited deposits too.

**Review.** One small rise is now harmless, and we found no mix of dust and larger coins that gets a sweep with fewer outputs. But a child pays for dust in good coins, and the second bids halfway to the maximum.
A gift of 660,000 sat in 2,000 coins cost 0.4 million after a rise to 3 sat/vB, 1.3 million after one to 10, 5.3 million after rises to 3 and 6, and 52 million if a third to 60 followed. Left to try: count dust in bug 10's sum of the worst cost,
and spend none that the reserve cannot insure.

**Still open.** A gift of dust still costs the reserve eight times its value if two small rises in fees outrun its sweep, and more after a third:
`known_bug_11_two_small_rises_do_not_make_a_gift_of_dust_cost_more_than_it_brought`.
