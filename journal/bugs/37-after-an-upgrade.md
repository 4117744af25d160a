# 37. The brake and the way back after an upgrade

**Status:** fixed

**Found by:** an independent tester of disks and operating, at `d894cfd`.

**How it showed.** (a) After a vote that upgraded and rotated, `pause`, `motion` and `log bookmark` all failed until the next snapshot, which can be hours away. (b) A gateway that had lost its index after an upgrade made 641 hand-overs between
two releases in 30 s. (c) A replica that was down through an upgrade and a pruning ignored its fresh bookmark.

**Cause.** (a) Commands of the new release needed a bookmark, which the active key must have signed, and an activation made no snapshot due. (b) The old release deleted the snapshot that it had just taken for the new one, because three later ones existed.
(c) The new release handed back at the node's own old snapshot before it looked at bookmarks, and the old one passed over a bookmark that it could not read.

**Fix.** (a) `pause` starts, read-only, from the newest snapshot that its own signer has signed, and hands over between releases as a node does. If the signer has none for the new rules, the old release reads up to the change and leaves one in a temporary folder.
For the other commands, an activation makes a snapshot due, except in volume 0, where the genesis file always does to start from.
(b) The snapshot just taken is kept. A process that would go back to the same release a second time exits with an error. (c) A later bookmark wins over a snapshot of another release, and a bookmark of a later release makes a node hand over to that.

**Tests.** (a) `a_bookmark_can_be_made_soon_after_a_rotation` was the expected failure. In place of five seconds, it now asks for the snapshot of the activation's own block. `lab/upgrade/run` now pauses with either release and no bookmark, beside a running signer and a wiped one.
`a_command_starts_from_a_signers_own_snapshot_and_believes_and_deletes_no_other` covers the reading.
(b, c) `the_snapshot_for_the_next_release_is_kept_although_there_are_later_ones`, `two_releases_do_not_hand_over_to_each_other_for_ever` and `a_node_that_was_down_through_an_upgrade_finds_its_bookmark_under_either_release` each failed with its fix switched off.

**Cost.** The rules change: after the first amendment, every node takes one more snapshot in each handover, at low priority. We did not time that. `pause` asks for a typed passphrase again each time that it hands over.
A wiped signer on a pruned log still needs a bookmark to pause, since nothing else can tell it who the replicas are.

**What failed.** A first trial for (a) made a snapshot due at every activation, and left `pause` waiting for the operator to make a bookmark.

**Review.** We ran `lab/upgrade/run` once and the follower's tests of upgrades ten times, and found nothing. The exact position is stricter than five seconds were, and needs no luck.
By reading: `pause` believes only snapshots with its own signature, no way forward goes back to a release twice, and only the operator can place a bookmark. We did not run `pause` on a pruned log.
