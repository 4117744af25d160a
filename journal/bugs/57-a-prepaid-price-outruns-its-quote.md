# 57. With a thin reserve, a prepaid price outruns its quote

**Status:** partly fixed

**Found by:** a reading of bug 10's fix. Who read it is not recorded.

**How it showed.** By reading [bug 10's](10-rises-in-fees-overdraw-the-reserve.md) fix, which caused it, and then in the state machine. A quote's bound was 5,860 sat. A handover's fees then took the last of the reserve's cover,
and the request was refused as `fee_too_low`, at a price of 152,875. In a second case the reserve insured nothing, and another account took the one large coin: the bound was 222,093 sat, and the price 515,375.
Both break M4. No money is lost: the depositor asks for a new quote.

**Cause.** What the reserve cannot insure is prepaid at `max_fee_rate`, for every input. The bound allowed for neither the change to that rate, nor more than one further input at it.

**Fix.** Once the reserve could not bear one payout beside the margin of its alarm, the bound is that of the prepaid price. For a small withdrawal it is about 191,000 sat, which is within [the client's ceiling](21-a-lying-quote-lifts-the-bound.md).
Payouts in flight are left out of that test, since a request waits for their cover to come free. The rules have not changed.

**Tests.** `a_quote_from_a_thin_reserve_allows_for_the_prepaid_price` fails without the fix. `no_burst_of_payouts_lifts_the_bound_that_the_recommended_reserve_quotes` is its control.

**Cost.** With so thin a reserve, whoever signs the quoted bound may pay the prepaid price although the quote's `fee` was the usual one, where before the request waited or was refused. A lower `--max-fee` keeps that choice.

**What failed.** No bound can mend the second case. At 36,250 sat an input, the ceiling of 200,000 sat pays for one further input, and another account can make a payout need 170.

**Review.** The clause `quoted` is as strict as before in today's profiles, whose reserves are too rich to reach its new case. With a thin reserve it would take either bound, and so would not notice the fix missing.

**Still open.** The second case: `known_bug_57_whoever_takes_the_large_coin_takes_no_prepaid_price_above_its_quote`. Left to try: defer such a request and merge coins for it, as for an oversized payout,
or charge it only up to its input cap, where the cover that its inputs set free pays for the rest. The first case also remains for a prepaid price above the client's ceiling, and if the reserve loses the whole margin between a quote and its request.
