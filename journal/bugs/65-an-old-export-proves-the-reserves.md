# 65. An old export proved the reserves

**Status:** fixed

**Found by:** an independent tester of the fix of bug 50.

**How it showed.** An auditor reached only one replica, which lagged. The live audit with `--ledger` failed, rightly. But `log export` only warned, and an audit of that file with `--ledger` passed, although it lacked a credited deposit. A theft of that deposit would have passed too.

**Cause.** The audit looks up the coins that the books name, and nothing asked how old an export's books were.

**Fix.** With `--ledger`, an export must have settled every block that had its confirmations at the height being judged: that of `--as-of`, or else the ledger's present one (`too_old` in `cli/src/audit.rs`). The auditor's own ledger node is the clock, so no replica can steer it.

**Tests.** `an_export_that_ends_before_a_deposit_proves_no_reserves_after_it`. The older test of `--as-of` now waits until the members have reported the block whose height it gives.

**Cost.** Without `--as-of`, a sound export fails as soon as the ledger has one more block. So does one that was made before the members had reported the block that `--as-of` names.

**Review.** A second tester reran the original case, and audited an export across a change of rules. It passed at its own height, and failed one and three blocks later. The changed test is as strict as before: it keeps every assertion, the theft still follows the height that it gives, and its wait is for what the fix now demands.

**A hole in the fix.** The rule held only for exports. With two of five signers stopped, the log grew and settled nothing, and the live audit passed books that were 100 blocks old and lacked a deposit of 50 BTC.
Now it holds for every audit. An honest log lags by some seconds, so a live audit reads on until the log has followed the ledger that far (`audit::live_to`). It gives up at a halt, or after a minute without a newly settled block, so a long backlog does not fail it.
`a_live_audit_waits_for_books_that_lag_and_proves_nothing_with_books_that_stand_still` failed before. The cost is that wait, and that no reserves are proven while too few members run to settle.

A deposit that liars leave out of a block that did settle is [bug 110](110-a-deposit-left-out-of-a-block.md).

**Review.** A further tester ran 1,095 live audits on real processes, beside payouts, 22 shallow reorganisations, a rotation and an amendment, and all passed. An audit waited out a backlog of 300 blocks and passed, and it failed, as it should, in the original case and when the log stopped during its wait.
