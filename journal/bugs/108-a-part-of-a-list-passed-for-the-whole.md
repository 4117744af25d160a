# 108. `custody list withdrawals` and the dashboard passed a part of a list off as the whole

**Status:** fixed

**Found by:** an independent tester of the commands, on real processes.

**How it showed.** An account had been paid three times, and a gateway then lost its folder and started from a bookmark. `custody list withdrawals --account` printed "None.", also when a second gateway had all three.
The dashboard said "This account has made no withdrawal". Someone who looks there for a lost request would pay again.

**Cause.** The API gives `history_after` with each page, and tells clients to check it. Our own two clients dropped it. The dashboard's look-up also dropped `caught_up`.

**Fix.** If the page is short of the limit and its gateway lacks the past, the command asks every gateway, and takes the one with the longest past among those that are caught up (`operator/src/lists.rs`). If that one lacks the past too, the list is marked `INCOMPLETE`,
and its JSON has a `history_after` above 0. The exit status stays 0, as for a `STALE` list. The dashboard says what its gateway may lack, and says "no withdrawal" only if that has both the past and the present.

**Tests.** `a_request_from_before_the_bookmark_is_never_called_expired_or_paid_again` now also lists the account's withdrawals, and fails without the fix. `partial_lists` in `lab/gateway-checks/dashboard.py` does the same for the dashboard.
In the original case the bookmarked gateway's list is marked, and the pair of gateways gives all three.

**Cost.** Such a list waits for the slowest gateway, for at most 5 s. The JSON of every list has one more field.

**What we did not do.** A list is still one gateway's word, so a liar can leave anything out of it. `custody account follow` proves a request's fate.

**Review.** Another tester made 27 lists on real processes, from gateways with two different bookmarks and with none, beside dead and silent ones, at each boundary of `--limit`, and with the log paused. Each was whole or marked, and no test was weakened; the dashboard was only read.
