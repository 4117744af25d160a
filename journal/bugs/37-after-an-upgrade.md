# 37. The brake and the way back after an upgrade

**Status:** partly fixed

**How it showed.** (a) After a vote that upgraded and rotated, `pause`, `motion` and `log bookmark` all failed until the next snapshot, which can be hours away. (b) A gateway that had lost its index after an upgrade made 641 hand-overs between
two releases in 30 s, and never came back. (c) A replica that was down through an upgrade and a pruning ignored its fresh bookmark.

**Cause.** (a) Commands of the new release need a bookmark, which the active key must have signed, and an activation makes no snapshot due. (b) The old release deleted the snapshot that it had just taken for the new one, because three later ones existed.
(c) The new release handed back at the node's own old snapshot before it looked at bookmarks, and the old one passed over a bookmark that it could not read.

**Fix.** (b) The snapshot just taken is kept. A process that would go back to the same release a second time exits with an error. (c) A later bookmark wins over a snapshot of another release, and a bookmark of a later release makes a node hand over to that.
Left to try for (a): make a snapshot due at each activation, which changes the rules and puts a snapshot into every handover. Also let `pause` start, read-only, from its signer's own snapshot, so that it needs no bookmark at all.

**Tests.** `the_snapshot_for_the_next_release_is_kept_although_there_are_later_ones`, `two_releases_do_not_hand_over_to_each_other_for_ever` and `a_node_that_was_down_through_an_upgrade_finds_its_bookmark_under_either_release`.
Each failed with its fix switched off. The original case of (b) passes, with two hand-overs. So does that of (c), once the three running replicas were told to vote without the fourth, for which they waited after the upgrade.

**Cost.** A node may keep one more snapshot. A command of the old release fails beside a bookmark of the new one, and names the release that it takes.

**What failed.** A trial for (a) made a snapshot due at the activation. It disturbed a test of the anchor and the outside checker, and was not taken as it stood.

**Review.** Parts (b) and (c) were read and not run again. A way forward through several releases goes back to none twice, only the operator can place a bookmark, and a damaged snapshot hides no bookmark. We found no fault, and no older test was weakened.

**Still open.** After an upgrade, `pause` and the `motion` commands need a bookmark, and after a rotation none can be made until the next snapshot, which can be hours away. `known_bug_37_a_bookmark_can_be_made_soon_after_a_rotation`.
