# 516. A machine that had missed a cut and the upgrade exited at every start

**Status:** fixed, unless the node lacks blocks before the cut.

**Found** by a tester of the operator's tools, as TO23. The right cut file and a fresh trusted snapshot were in place, and `config check` passed.

**Cause.** This release cannot replay rules 3, so it passed over the cut's file, and then started from the trusted snapshot beyond it.

**Fix.** A node that has a cut of earlier rules yet to take, and no snapshot under these, hands over to that release first. A second tester (TO3a) found that this missed a cut that is itself the upgrade, since its file names only the rules after it. The trusted snapshot now tells the rules before it.

**Test.** `a_machine_that_has_missed_a_cut_and_the_upgrade_comes_back`, and `a_missed_cut_that_is_the_upgrade_is_left_to_the_earlier_release`, which fail without the fix.

**Left.** `cut install` of such a cut needs the earlier release too, and this one blames missing blocks.

**Open** (TO3b). If neither the node nor the cut's file has the blocks up to the cut, the earlier release cannot take it, and the two releases hand over to each other until the node exits. No line names the cut. Copying the `bookmarks` of a member who installed the cut, and the archive, mends it. This release could take the cut on the snapshot's word ([711](711-a-later-bookmark-and-a-missed-cut.md)), but it cannot replay a signer's earlier records, and so would not see that the cut drops a confirmed block. No test shows it yet.

**Cost.** Nothing.
