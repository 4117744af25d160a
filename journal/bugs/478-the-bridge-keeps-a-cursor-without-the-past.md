# 478. The example bridge's books stay wrong, and it fails orders that would be payable

**Status:** fixed

**Found by:** a tester (TG18, TG12 and TG14).

**How it showed.** The bridge started with an empty database while the only gateway with all the past was down for 6 s. Its books stayed at −5,000,000 sat, against a true 0. It also failed an order for lack of its fee, or as dust, although the order before it mended that. It showed deposit addresses in a halt, and wrote no `failed/N` for a malformed order.

**Cause.** It kept for good the cursor of a statement that lacked the past. [Bug 431](431-the-example-bridge-pays-a-failed-order.md)'s fix covered only the bridge's own check of a balance, and not the refusals of a quote or of the log. The last two were oversights.

**Fix.** The statement is read anew from the page that gives the opening balance. No order fails for lack of money or as dust if, when it was judged or signed, an earlier order to its user or its payee was open. Holding back every such order would be simpler, but then anyone could freeze a user's orders with a transfer that waits for seasoning. A halt hides the addresses, and a malformed order is reported before it is stored.

**Test.** `lab/example-bridge/check.py`: `start_without_the_past`, `order_too_early`, `halt`, and the check of `failed/`.

**Cost.** An order that will fail can wait for an earlier one first.
