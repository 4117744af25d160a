# 11. A gift of dust drains the reserve

**Status:** fixed

**How it showed.** 8,000 coins of 330 sat under the reserve's memo, and a lasting rise from 1 to 3 sat/vB just after they were swept, cost the reserve 2.3 BTC. That is 88 times the gift.

**Cause.** A sweep or merge of such coins had one output, so its first child was its last. That bid `max_fee_rate` for 11,600 vB, and paid with good coins.

**Fix.** The rule of [bug 10](10-rises-in-fees-overdraw-the-reserve.md): every sweep and merge has three outputs, and its bids follow the market. Dust that cannot pay for three outputs is not worth its fee,
and is left. A credited deposit is never such dust, since `min_deposit` is above the bound. A rise now costs as much for a coin of dust as for any other coin, which is the open part of bug 10.

**Tests.** `a_gift_of_dust_costs_the_reserve_no_more_than_it_brought` and `small_rises_do_not_make_a_sweep_of_any_coins_pay_the_maximum`. Both were seen to fail without the fix. On real processes the same gift and rise
now leave the reserve 169,946 sat richer.

**Cost.** Two more outputs for each sweep or merge of dust, and joining them afterwards. A lone gift of less than about 1,400 sat is now left even at 1 sat/vB.

**What failed.** A trial gave no good coins to any sweep that was worth less than its last child, and let its epoch retire without it. That abandoned credited deposits too.
