# 685. `bench vault` counted deposits that its mempool had evicted

**Status:** fixed

**Found by** an outside tester of the money rules.

**How it showed.** The scenario `year` exited with 1 under its defaults. In seed 1 the books owed 14.1 BTC less than the benchmark had paid in.

**Cause.** It counts a deposit when that is sent. A rise in fees evicted some, and nobody sent them again. The federation lost nothing.

**Fix.** Whoever's payment leaves the mempool unmined pays again, at that day's rate. The check is unchanged, and still demands every deposit to the satoshi.

**Tests.** `a_deposit_that_the_mempool_evicts_is_paid_again_and_mined_once`. Seed 1 of `year` now passes. Its other seeds were not played.

**Cost.** Nothing to the system. In that seed, handovers pay 0.5% more in fees.
