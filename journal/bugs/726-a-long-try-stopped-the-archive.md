# 726. After a pause, a replica archived nothing for four times as long

**Status:** fixed.

**Found** by [the rounds of faults](../114-rounds.md), once. A replica had been paused for 11 s, and archived nothing for the next 46.

**Cause.** Archiving and pruning rest four times as long as their last try took. That time includes a suspension, or storage that hangs, so an hour of either cost four more.

**Fix.** They rest for a minute at most. So the case that was seen is unchanged.

**Test.** `a_try_that_has_hung_for_an_hour_is_soon_followed_by_another`, which fails without the fix.

**Cost.** A try that keeps failing after more than 15 s takes over a fifth of the time.
