# 121. Two scenarios of `bench vault` emptied their vault

**Status:** fixed

**Found by:** an author, who played every scenario to record what the fixes cost.

**How it showed.** `slow-blocks` refused 604,415 of 3.5 million requests, where the documents said none. With a smaller reserve it and `slow-deposits` had not ended after 36 minutes.

**Cause.** The benchmark was wrong. Its depositors keep coming until the handover has ended, and in 14 hours they take four fifths of the vault. Since [bug 12](12-retirement-before-seasoning.md) a handover lasts 77 blocks and not 13, so they came for 19 hours, and asked for more than they had.

**Fix.** In these two scenarios they stop after the 14 hours that the documents give. The other scenarios are as they were.

**Tests.** None in CI, since each scenario takes half a minute. `custody bench vault --scenario slow --seeds 1` now sends 2,522,149 requests in each, as many as without seasoning, and none is refused or late.

**Cost.** None to the system. The last blocks of those two handovers have no load.

**What failed.** That did not make them end with the recommended reserve. They are five times what Bitcoin could carry, and [need a larger one](../../docs/performance.md#the-reserve), which is a cost of bug 10's fix.

**Review.** Another reader agreed that the benchmark was wrong, and got the same 2,522,149 requests, with none refused or late, at the default reserve of 800 BTC. The load now misses the last 17 of 77 blocks of the handover in `slow-blocks`, but 79 of 139 in `slow-deposits`.
With 35 BTC, `slow-blocks` had not ended after 15 minutes. Each of five samples of its stack was in the rules' examination of a request, four in `find_funding`, so nodes would probably be slowed too. That was not tried on real processes.
