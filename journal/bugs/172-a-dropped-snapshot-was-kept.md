# 172. A node could keep a snapshot of the dropped branch

**Status:** fixed

**Found by:** a second reading of the cut.

**How it showed.** A node took the cut, and then ended with a fork at every start. It had a snapshot of the losing branch at the very position of a bookmark.

**Cause.** The snapshot that had led to the cut was known only by its position.

**Fix.** Its hash is compared too.

**Test.** `a_snapshot_of_the_dropped_branch_goes_although_a_bookmark_has_its_position`.

**Cost.** None.
