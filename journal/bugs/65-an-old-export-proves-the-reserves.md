# 65. An old export proved the reserves

**Status:** fixed

**Found by:** an independent tester of the fix of bug 50.

**How it showed.** An auditor reached only one replica, which lagged. The live audit with `--ledger` failed, rightly. But `log export` only warned, and an audit of that file with `--ledger` passed, although it lacked a credited deposit. A theft of that deposit would have passed too.

**Cause.** The audit looks up the coins that the books name, and nothing asked how old an export's books were.

**Fix.** With `--ledger`, an export must have settled every block that had its confirmations at the height being judged: that of `--as-of`, or else the ledger's present one (`too_old` in `cli/src/audit.rs`). The auditor's own ledger node is the clock, so no replica can steer it.

**Tests.** `an_export_that_ends_before_a_deposit_proves_no_reserves_after_it`. The older test of `--as-of` now waits until the members have reported the block whose height it gives.

**Cost.** Without `--as-of`, a sound export fails as soon as the ledger has one more block. So does one that was made before the members had reported the block that `--as-of` names.

**Review.** A second tester reran the original case, and audited an export across a change of rules. It passed at its own height, and failed one and three blocks later. The changed test is as strict as before: it keeps every assertion, the theft still follows the height that it gives, and its wait is for what the fix now demands.
