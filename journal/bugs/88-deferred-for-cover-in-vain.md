# 88. A request that can never be accepted is told to wait for coins

**Status:** fixed

**Found by:** the independent check of promises, as a break of M14 in `market` seeds 149 and 174, with a small vault and a thin reserve.

**How it showed.** With no fault, two requests without `max_fee` were deferred as `coins_in_flight`, and then refused as `fee_too_low` within 1.5 s. No money is at risk, but the first reason is false.

**Cause.** While the reserve could not insure another payout, `examine_withdrawal` deferred every request whose bound was below the prepaid price, since cover comes free as payouts settle. It did not ask whether that bound would pay even the usual price.
Nor did it where a request waits for a merge, or for coins in flight.

**Fix.** Every `coins_in_flight` now comes from one function, `wait_for_coins`. It refuses a request whose bound or account does not hold the **usual price**, which is that of an insured payout of one input. The refusal names that price.

**Tests.** `a_request_below_the_usual_price_is_not_deferred_for_cover` was the expected failure. `only_a_request_that_can_pay_the_usual_price_waits_for_cover_for_coins_or_for_a_merge` tries each wait at that price and at 1 sat less.
`a_request_whose_account_lacks_the_usual_price_does_not_wait_for_coins` is the same for the balance. With the fix, `market` seed 174 with `--small --thin-reserve` kept every checked promise, M4 and M14 among them.

**Cost.** A request that is sent again after the market has outrun its bound is refused at once, as it would be if coins were free. Before, it could wait for coins, and fees might have fallen by then.
So is one whose bound would do only for joining an open batch. A request that can pay the usual price may still wait and then be refused, since nobody knows what coins and cover will come.

**Review.** On real processes with a thin reserve and a handover, none of 66 requests with no bound or a tiny one was deferred, where 40 had been before the fix. Another reader then ran `market` seed 149 with `--small --thin-reserve` at `92e63210`, which kept every checked promise, and found the changed test as strict as before.
