# 623. The example bridge kept a payable order waiting

**Status:** fixed

**Found by:** a tester of the fixes (XG6).

**How it showed.** An order lacked money while an earlier one to its user was open. The user deposited a hundred times the sum, and the order stayed `new`.

**Cause.** After an early refusal, the bridge waited for the earlier order without reading the balance again.

**Fix.** It reads the quote and the balance at each step, and signs once the balance covers the amount and the fee.

**Test.** `deposit_for_a_waiting_order` in the example's `check.py`.

**Cost.** Two calls at each step for a waiting order.
