# 516. A machine that had missed a cut and the upgrade exited at every start

**Status:** fixed.

**Found** by a tester of the operator's tools, as TO23. The right cut file and a fresh trusted snapshot were in place, and `config check` passed.

**Cause.** This release cannot replay rules 3, so it passed over the cut's file, and then started from the trusted snapshot beyond it.

**Fix.** A node that has a cut of earlier rules yet to take, and no snapshot under these, hands over to that release first.

**Test.** `a_machine_that_has_missed_a_cut_and_the_upgrade_comes_back`, which fails without the fix.

**Left.** `cut install` of such a cut needs the earlier release too, and this one blames missing blocks.

**Cost.** Nothing.
