# 950. The verdict missed slow nodes, and the dashboard misled in seven ways

**Status:** fixed.

**Found** by an outside tester, at `3cf1f59e`.

**How it showed.** Withdrawals took ten times as long under "All is well", or were paid under "CANNOT SIGN". Sound nodes were blamed beside flapping ones.

**Cause and fix.** The gateway knew only whether a node ran. [Entry 250](../250-why-it-is-slow.md) has each case.

**Test.** `lab/gateway-checks/slow.py`, `on_call.py` and `blame.py`.

**Cost.** A member whose Bitcoin node falls behind by answering slowly now counts toward the margin that is shown, though toward nobody's leave.
