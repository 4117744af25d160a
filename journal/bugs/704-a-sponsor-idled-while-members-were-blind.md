# 704. A sponsor idled while members lacked their Bitcoin nodes

**Status:** fixed.

**Found** by a tester, as TG1.

**How it showed.** Two of four members lost their nodes, and fees rose. The log ran on. A payout had no child after 30 blocks, and the sponsor said that it was ready.

**Cause.** The fix of [bug 492](492-sponsors-idled-in-an-outage.md) went by the sponsor's own node only while it was not caught up. But the log's tip, rate and stuck list also freeze while the log runs.

**Fix.** It also goes alone, and says that it is not ready, while a payout is in flight and the log's tip has been two blocks behind its node's for 3 s. One block would not do, since members are that far behind after every block.

**Test.** `a_sponsor_raises_a_payout_while_the_log_runs_and_half_the_members_lack_their_ledger_nodes`.

**Cost.** Meanwhile one node's estimate sets the bid, and reshapes get no child.
