# 193. Requests that lacked coins had the reserve spent in a spike

**Status:** fixed

**Found by:** the first review of the new fees, which left it. No release had it.

**How it showed.** A request that lacks coins ends the waiting of sweeps and merges, and costs nothing, since it is deferred or refused. It also overrode the rule that saves a thin reserve for a rate at which it can sweep all coins.
With 4,000 coins, a reserve for ten handovers in the calm and a market of 200 sat/vB, ten such requests left 65 sat. When fees fell, 3,566 coins stayed under the old key until someone should top the reserve up.

**Fix.** Above the usual rate, work that goes only because requests lack coins leaves the reserve what a handover costs at the usual rate. Valuable coins and emergencies go as before.

| Set aside, on paper | Why |
|---|---|
| No hurry unless the reserve can sweep the whole key at today's rate | A few merges often help a request, and a reserve that could well spare them would pay for none |
| Keep the cost at the lowest remembered rate | That rate may never return |
| Hurry only for requests that offer their price | An offer that is never accepted costs nothing |

**Cost.** With a thin reserve, a withdrawal that needs more merges than the reserve can spare is not accepted until fees fall or the reserve is topped up. Before, it was helped only until the reserve was empty.
A large account can still have the rest of the reserve spent on due work at a spike's rate, and have sponsors raise that work.

**Tests.** `requests_that_lack_coins_in_a_spike_leave_the_reserve_a_handover`, which failed before.
