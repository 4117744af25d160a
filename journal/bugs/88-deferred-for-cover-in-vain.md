# 88. A request that can never be accepted is told to wait for coins

**Status:** open

**Found by:** the independent check of promises, as a break of M14 in `market` seeds 149 and 174, with a small vault and a thin reserve.

**How it showed.** With no fault, two requests without `max_fee` were deferred as `coins_in_flight`, and then refused as `fee_too_low` within 1.5 s. No money is at risk, but the first reason is false.

**Cause.** While the reserve cannot insure another payout, `examine_withdrawal` defers every request whose bound is below the prepaid price, since cover comes free as payouts settle. It does not ask whether that bound would pay even the usual price.

**Fix.** None has been tried. Left to try: defer only a request whose bound holds the insured price, also where it waits for a merge. That changes the rules, and docs/protocol.md.

**Tests.** `known_bug_88_a_request_below_the_usual_price_is_not_deferred_for_cover`. Its first round, in which the reserve still has room, is the control.
