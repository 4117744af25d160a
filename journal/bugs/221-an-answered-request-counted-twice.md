# 221. An answered request counted twice against the backlog

**Fixed.** `while_payouts_are_behind_new_requests_are_turned_away_unchecked_and_old_ones_are_answered` failed in 1 of 10 runs. We had ended that run before it printed why.

**Cause.** A gateway counts the requests that hold a place as backlog. A request could be answered before its place was free, so for a moment it was in both counts.
The client's next request then got `503 overloaded` one request too early, and the one after it did not.

**Fix.** The answer waits until the place is free. Another client can still meet the double count, and is told to try again.

**Staged.** With a temporary delay of 3 ms before a place is freed, that test failed in 1 of 3 runs, with `400 bad_signature` for `503 overloaded`. With the fix it passed all three. The test is unchanged.
