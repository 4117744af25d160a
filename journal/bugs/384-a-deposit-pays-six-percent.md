# 384. A deposit paid 6.3% where 0.02% was named

**Status:** fixed

**Found by:** an outside tester (L8).

**How it showed.** At 200 sat/vB, 1 BTC paid 6,268,270 sat into a vault of 2 BTC.

**Cause.** A deposit prepaid pieces that could cost a twentieth of their value, and only the least deposit was quoted.

**Fix.** The planner makes no piece that costs over a thousandth of its value, and calls no coin a giant that it could not split so. A deposit pays at most that thousandth. `/v1/deposit-quote` and `account deposit --amount` name the fee, and the command always names the bound.

**Left.** A coin is split again once fees have fallen to a third, for under 0.09% of its value each time. The test has one fall. By arithmetic, a slow fall through several such steps costs more than the deposit paid.

**Tests.** `a_deposit_pays_at_most_a_thousandth_for_its_pieces_and_the_reserve_pays_nothing`.

**Cost.** A small vault has fewer coins while fees are high, so its payouts are further apart.
