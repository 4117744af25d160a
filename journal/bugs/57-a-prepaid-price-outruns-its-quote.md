# 57. With a thin reserve, a prepaid price outruns its quote

**Status:** partly fixed

**Found by:** a reading of bug 10's fix. Who read it is not recorded.

**How it showed.** By reading [bug 10's](10-rises-in-fees-overdraw-the-reserve.md) fix, which caused it, and then in the state machine. A quote's bound was 5,860 sat. A handover's fees then took the last of the reserve's cover,
and the request was refused as `fee_too_low`, at a price of 152,875. In a second case the reserve insured nothing, and another account took the one large coin: the bound was 222,093 sat, and the price 515,375.
Both break M4. No money is lost: the depositor asks for a new quote.

**Cause.** What the reserve cannot insure is prepaid at `max_fee_rate`, for every input. The bound allowed for neither the change to that rate, nor more than one further input at it.

**Fix.** Once the reserve could not bear one payout beside the margin of its alarm, the bound is that of the prepaid price. For a small withdrawal it is about 191,000 sat, which is within [the client's ceiling](21-a-lying-quote-lifts-the-bound.md).
Payouts in flight are left out of that test, since a request waits for their cover to come free.
That bound also pays for all the inputs of the amount's input cap. A request that has signed it and needs still more is deferred while it is patient, and the planner merges coins for it.

**Tests.** `a_quote_from_a_thin_reserve_allows_for_the_prepaid_price` fails without the fix. `no_burst_of_payouts_lifts_the_bound_that_the_recommended_reserve_quotes` is its control.
`whoever_takes_the_large_coin_takes_no_prepaid_price_above_its_quote` was the expected failure, and now asks that the request be accepted in the end, in three vaults.

**Cost.** With so thin a reserve, whoever signs the quoted bound may pay the prepaid price although the quote's `fee` was the usual one, where before the request waited or was refused. The bound grows by up to 3.6% of the amount. A lower `--max-fee` keeps that choice.

**What failed.** No bound can mend the second case. At 36,250 sat an input, the ceiling of 200,000 sat pays for one further input, and another account can make a payout need 170.
Deferring such a request until it expires kept one unpaid that a new quote would have paid. Letting the reserve pay for the inputs beyond the cap was not built: 150,000 sat would burn 5,000,000 of a reserve that is thin already.

**Review.** The clause `quoted` is as strict as before in today's profiles, whose reserves are too rich to reach its new case. With a thin reserve it would take either bound, and so would not notice the fix missing.
On real processes, three requests whose large coin was taken waited for a merge, and were accepted within their quotes, in each of three runs. The replaced test is stricter, and the further case of `quoted` is forced by the fix, but likewise takes either bound.

**Still open.** The second case remains where no merge helps, as in a vault of a few small coins, or with a reserve that cannot pay for one: `known_bug_57_it_takes_none_above_its_quote_in_a_vault_that_merges_cannot_help`.
Both cases also remain for a prepaid price above the client's ceiling, and if the reserve loses the whole margin between a quote and its request.
