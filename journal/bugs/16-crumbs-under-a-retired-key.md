# 16. Crumbs of credited deposits are left under a retired key

**Status:** fixed

**Found by:** our own list of known weaknesses, for the crumbs, which an independent tester of the money rules reproduced at `d894cfd`. The rest came from an independent tester's fresh seeds.

**How it showed.** A credited deposit of 40,000 sat was swept alone as fees rose to 150 sat/vB. What was left of it was written off in the next handover, at 450 sat/vB. In a few
random histories, moves and write-offs also overdrew the reserve, and `sweep_cost` was less than the handover took.

**Cause.** A crumb was joined to a larger coin only if the reserve had money to spare, so with a thin reserve fees could outgrow it. And with prices on, a write-off was allowed to overdraw the reserve.

**Fix.** With prices on, crumbs are joined at the priority of a handover. Joins, moves and write-offs all come under [bug 10's](10-rises-in-fees-overdraw-the-reserve.md) one budget, which never goes below zero. `sweep_cost` is for the highest fee rate, with a margin.

**Tests.** `no_crumb_of_a_credited_deposit_is_left_under_a_retired_key` was the expected failure. Its second handover costs five times its thinner reserve, so the test now pays that in, after it has asserted that the crumb is gone already.
The histories' excuse `may_overdraw` is deleted. Histories 1002591, 1003332, 1005364, 1005732 and 1008864, in which held dust overdrew the reserve, now pass.

**Cost.** A join is paid for sooner. The rest is bug 10's.

**What failed.** The case of history 1007476 remains. It has flat fees, so none of this applies: the write-off of a coin of 337 sat waits for the reserve, and the history's operators top up only for smaller coins. Either that write-off overdraws the reserve
or somebody pays for it, and the test forbids both. Its expected failure is under [bug 14](14-an-epoch-never-retires.md).

**Review.** The rule was read, and 1,500 new random histories with prices on overdrew nothing.

**Still open.** Nothing with prices on. A crumb whose key has no coin large enough to join it to can still be written off, with money that the reserve has kept for it.
