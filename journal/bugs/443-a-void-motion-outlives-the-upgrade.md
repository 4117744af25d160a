# 443. A motion that rules 3 called void can be carried after the upgrade

**Status:** fixed.

**Found** by the tester of bug 381, as XR1.

**How it showed.** Rules 3 called a disbursement void while the reserve was low, and the custodians carried another. After the upgrade the first was carried too.

**Cause.** The upgrade voids motions only if the log was ever cut.

**Fix.** The upgrade closes every open motion. That is not enough, since approvals may not have been handed in, so the basis of a vote also covers the rules once they differ from the first volume's. A federation that was never upgraded keeps its bases.

**Test.** `no_approval_outlives_the_upgrade_whether_or_not_it_was_handed_in`, which failed before. It replaces one that demanded the opposite.

**Cost.** Motions that are open at an upgrade must be made anew.
