# 800. A sponsor's own child pinned a payout

**Status:** fixed.

**Found** by an outside tester (P1), at `3cf1f59e`.

**How it showed.** A sponsor had one coin of 550,000 sat and 400 of 50,000. It raised a large payout with the large coin, and fees rose by a third. The payout was unmined 24 blocks later, where 12 are promised.

**Cause.** The next child needed more coins, so it was larger, and within the cap it could not beat the first child's own rate. Each small coin added less value than that rate asked for its size. The sponsor offered the capped child for ever.

**Fix.** It merges small coins first, and replaces the child with one that is as small. See [entry 161](../161-a-sponsor-out-of-its-own-way.md).

**Test.** `a_child_that_small_coins_cannot_outrank_is_replaced_after_a_merge`.

**Cost.** One block, and the merge's fee.
