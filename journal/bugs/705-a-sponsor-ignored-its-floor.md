# 705. In an outage, a sponsor without an estimate ignored its mempool's floor

**Status:** fixed.

**Found** by a tester, as TG7.

**How it showed.** Two replicas stopped, the sponsor's node had no estimate, and its floor rose to 80 sat/vB. The sponsor sent nothing in 30 blocks.

**Cause.** Without an estimate it took the old state's rate.

**Fix.** It takes the floor if that is higher, as signers do since [bug 129](129-no-estimates-and-a-high-floor.md).

**Test.** `a_sponsor_without_the_log_or_an_estimate_pays_its_mempools_floor`.

**Cost.** None.
