# 432. The example bridge's books lacked opening balances, and newcomers' statements

**Status:** fixed.

**Found** by an outside tester, as G8. Another tester found the second fault, as TG6.

**How it showed.** A user with a balance from the genesis file had −401,000 sat in the books, and 599,000 at the federation. And once its gateway lacked the past, the bridge missed a new user's disbursement.

**Cause.** `reconcile` ignored `opening_balance`, compared nothing, and refused every statement that lacked the past.

**Fix.** It books the opening balance, and notes each user's difference from the closing balance. It takes a statement that lacks the past if that opens with nothing. For any other it waits for a gateway that has the past, and says so.

Our first form also booked that 0 as the opening balance. A tester broke that (XR3), with a founder who had spent hers. It is now taken only from a gateway with all the past.

**Test.** `lab/example-bridge/check.py`: the user `founder`, and two newcomers whose statements lack the past.

**Cost.** A database of the earlier version reads its statements once more.
