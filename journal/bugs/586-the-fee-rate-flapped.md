# 586. The fee rate flapped while some members had no estimate

**Status:** fixed.

**Found** by a tester, as TC21 and TC22.

**How it showed.** With half of the nodes lacking an estimate, the rate flipped between an old floor of 5 and the market's 100 sat/vB, and withdrawals were priced at the floor. In a market of 600 it flipped to 500, and requests were accepted that should have been deferred.

**Cause.** Since the fix of [bug 447](447-the-rate-stayed-at-the-highest-floor.md), such a member reported its guess whenever the log had another rate, even one from real estimates. The median fell to the guess, the member fell silent, and the estimates raised it again.

**Fix.** `Guess` yields to a rate that n − t + 1 other members report, so liars alone cannot silence it. If they report less than the log's rate, it follows them down, so one liar's high report cannot hold the rate up. It forgets the rate from before the floors once others have upheld over twice its guess for two blocks.

To forget as soon as the log's rate passes our own floor would be simpler. But nodes see a rising floor at different moments, so all would forget in turn, and bug 447 would be back.

**Test.** `members_without_an_estimate_leave_alone_a_rate_that_estimates_uphold`, which failed before. It has no liars, and all its nodes have one floor.

**Cost.** A rate that floors have raised takes one more round of reports to fall.
