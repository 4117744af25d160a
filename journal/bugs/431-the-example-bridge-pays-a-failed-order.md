# 431. The example bridge paid an order that it had ended as failed

**Status:** fixed.

**Found** by an outside tester, as G2. Another tester found the second fault, as TG5.

**How it showed.** An order came before its deposit, and failed. Its user ordered again, and was paid. The bridge then lost its database, and paid the first order too. And an order failed for lack of money although the order before it brought that money.

**Cause.** Most failures leave no trace at the federation, so only `bridge.db` knew of them. And the balance was judged while the earlier order was only signed.

**Fix.** A failure is written durably to the sidechain, in `failed/N`, before the database has it, and no such order is signed again. A start copies the failures of an earlier database there. A deadline for each order would not do: it must be longer than any outage, and the user could not order again until then. No order fails for lack of money while an earlier one to that account is open.

**Test.** `lab/example-bridge/check.py`: Bob's first order, which must stay failed through two lost databases, and Erin's last.

**Cost.** Three syncs for each failed order. The sidechain must keep `failed/`.
