# 449. After `address_step` was raised, a payment within it went unseen

**Status:** fixed.

**Found** by a tester, as TG16.

**How it showed.** The step was amended from 4 to 100, and 1 BTC paid to the unopened address 50. No list had it.

**Cause.** Only openings widened what members watch.

**Fix.** The amendment widens it by the difference.

**Test.** `a_raised_step_is_watched_at_once`, which failed before.

**Cost.** None known.
