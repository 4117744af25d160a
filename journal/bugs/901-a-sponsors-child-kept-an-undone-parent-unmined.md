# 901. After a deep reorganisation, a sponsor's own child kept a sweep unmined

**Status:** fixed.

**Found** by seed 201 of `hostile-ledger` with real expiry, once the new signing had changed what each seed plays. The sponsor of `3cf1f59e` has the same gap, by reading.

**How it showed.** A sweep spent a settled split, and had a sponsor's child. A reorganisation returned the split to the mempool, and the three paid 28 sat/vB where the market asked 32. The handover stood still, and would have until the mempool's expiry.

**Cause.** Version 3 lets the split's child evict the sweep only if that has no descendant, and lets the sweep's child not be replaced while the split is unmined.

**Fix.** The sponsor takes that child back, by spending its coins alone. The next child of the split evicts the sweep, and members send the sweep again once the split is mined.

**Cost.** The child's fee is paid for nothing. Another sponsor's child is that sponsor's to take back.

**Test.** `a_sponsor_takes_back_its_child_of_a_payout_whose_parent_is_undone`, which fails without the fix.
