# 447. Without estimates, the fee rate stayed at the highest floor

**Status:** fixed.

**Found** by an outside tester, as W13.

**How it showed.** No node had an estimate, and the mempools' floor was 600 sat/vB for a moment. Thirty blocks later requests still got `fees_too_high`.

**Cause.** [Bug 129](129-no-estimates-and-a-high-floor.md)'s fix let a floor raise the rate, and never lower it.

**Fix.** A member remembers the log's rate from before it reported a floor, and takes the rate back to that as its floor falls. A stale rate counts for at most `max_fee_rate`. A field for the floor in each report would need no memory, but would break every reader of the log.

Signers that restart in the spike forget the earlier rate. Requests then go on, but at up to `max_fee_rate`, until estimates return.

**Test.** `a_rate_that_only_floors_have_raised_falls_with_them`, which failed before.

**Cost.** None known.
