# 740. Across hosts, waits took in the error of the ledger's clock

**Status:** fixed. Only the benchmark was wrong.

**Found** on 117 machines, where it was up to 11 ms of each wait.

**Cause.** The recorder probed the ledger's clock with five payments at the end of a run. If their round trips allowed an offset of zero, it took the clocks to be the same.

**Fix.** [It reads that clock throughout the run](../126-one-record-from-six-clocks.md), and reports the bound as `clock_error_ms`.

**Test.** `verdicts_on_six_wrong_clocks_…` in the target `cluster`, and those of `ledger::clock`.

**Cost.** Four calls a second.
