# 517. A signer that missed the upgrade's block cannot take a later cut

**Status:** open.

**Found** by a tester of the operator's tools, as TO22. Two of four signers were down at the upgrade, and the replicas were lost before those caught up. `cut check` and `cut install` failed for them with either release, and service stayed down. With one such signer, another's `bookmarks` and a restart helped.

**Cause.** By reading, a cut is replayed by one release, which never hands over, and the signer's stop holds it before the change of rules.

**Fix to try.** None has been built. The released program would have to replay the cut's blocks up to the change, and it cannot be changed. This one could serve them to it, as a replica does.

**Tests.** None yet.

**Cost.** Nothing yet.
