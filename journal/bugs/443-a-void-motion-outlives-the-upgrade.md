# 443. A motion that rules 3 called void can be carried after the upgrade

**Status:** open.

**Found** by the tester of bug 381, as XR1.

**How it showed.** Rules 3 called a disbursement void while the reserve was low, and the custodians carried another. After the upgrade the first was carried too.

**Cause.** The upgrade voids motions only if the log was ever cut.

**Fix to try.** None has been built. Closing the open motions is not enough, since approvals may not have been handed in. The basis of a vote must cover the version of the rules. Until then the changelog has a step: wait a week, or rotate.

**Tests.** None yet.

**Cost.** Nothing yet.
