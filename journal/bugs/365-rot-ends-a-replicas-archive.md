# 365. One bad bit ended a replica's archiving

**Status:** fixed

**Found by:** an outside tester (W11), at `3033b191`.

**How it showed.** With one bit flipped in its block 10, a replica archived none of four segments, though three others had the block.

**Cause.** It read only its own copy, and later segments waited for the first.

**Fix.** If its own copy does not deliver, it archives the others'. Later segments no longer wait ([364](364-one-missing-segment-ends-pruning.md)).

**Tests.** `a_replica_whose_own_copy_has_rotted_archives_that_of_another`.

**Cost.** It waits 20 s for its own copy first, and then uses its ration at the others. This does not mend the copy on its disk.

**What failed.** The tester's script passed the first fix only thanks to its restart. A step that had archived but not pruned counted as idle, and so was followed by a pause four times as long: 80 s. Now all four segments are archived after 22 s.
