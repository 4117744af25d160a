# 731. An opening beside the first reports after an outage took a payment

**Status:** fixed before any release

**Found by:** reading, while fixing 811.

**How it showed.** In a test of the state machine, a payment was mined during an outage. A stranger's opening came in the same block of the log as the members' first reports, and got it.

**Cause.** A report made its author present at once, but tips and names are counted at the end of the block.

**Fix.** An opening needs reports that have been counted. See [entry 120](../120-naming-early-payments.md#fresh-reports).

**Test.** `an_opening_cannot_slip_in_with_the_first_reports_after_an_outage`.

**Cost.** After an outage, openings wait for one more block of the log.
