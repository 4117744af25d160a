# 510. A repeated command ignored a lower `--max-fee`

**Status:** fixed.

**Found** by a tester, as TG17.

**How it showed.** An undecided withdrawal was run again with `--max-fee 2000`, and cost 10,987 sat.

**Cause.** The saved request was compared with the command in all but its bound.

**Fix.** It is not sent if its bound is higher. [Bug 585](585-a-reruns-advice-paid-twice.md) mends what the command then says.

**Test.** `a_saved_request_is_not_sent_under_a_lower_bound_than_its_own`, which failed before.

**Cost.** None known.
