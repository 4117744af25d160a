# 57. With a thin reserve, a prepaid price outruns its quote

**Status:** fixed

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

**Review.** On real processes, none of 64 quoted requests was refused for its price, with a thin reserve and a handover. [The longer notes](notes.md#bug-57) say what the checkers would miss.

**Two more cases.** A thin reserve quoted the usual bound while no coin was free, and now quotes the prepaid one: `it_does_so_too_while_no_coin_is_free`. An amount that waits for small coins to be merged keeps the usual bound, since merges lower the exposure.
And a handover's sweeps could take the whole margin until they settled, while a request waited only for the cover of payouts. It now waits for that of any flight: `a_request_that_signed_the_usual_price_waits_for_the_cover_of_sweeps_too`. If the cover does not come, its refusal is later by up to `liquidity_patience_ms`.

**Given up under version 2 of the rules.** The second case remains where no merge helps: `known_bug_57_it_takes_none_above_its_quote_in_a_vault_that_merges_cannot_help`. Both remain for a prepaid price above the client's ceiling, and if the reserve loses its cover for good after a quote with the usual bound.
We tried letting a tiny vault merge all its coins below a piece for a request that waits. Of 36 vaults, 6 still refused and not 15, that test's among them. And it put a whole vault into one merge, whose last child the reserve could not have paid for. With merges that the reserve insures, 18 refused.

No rule can mend all of it. A payout is sure to be mined only if somebody stands ready to pay `max_fee_rate` for each input. The reserve may be empty, other depositors must not pay, and the account pays no more than it has signed. So such a request cannot be accepted,
and to defer it until it expires only hides the refusal. What is left is a bound for 170 inputs on every quote, about 6,000,000 sat, which another account could then make a small withdrawal pay. A refusal costs nothing, and a new quote or a top-up ends it.

**Fixed in version 3.** That argument took for granted that the vault must raise its own fees. With [hooks](../47-hooks-and-payouts.md) nothing is prepaid, so a price depends on the reserve in no way, and a quote's bound covers every input that can be charged.
`whoever_takes_the_large_coin_takes_no_price_above_its_quote` has the vault that was given up. The reserve pays for inputs beyond the cap, so one with nothing above its floor can still refuse such a request, as `reserve_low`.
