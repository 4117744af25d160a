# 438. A large late deposit fails the audit until its key is inherited

**Status:** fixed.

**Found** by an outside reader, as L20. It then failed one run of `lab/outside/run --profile amended`, with an unoptimised build on a very busy host.

**How it showed.** One of 13 audits fell on the block in which epoch 0 retired. Late deposits of 100.09 BTC lay under that key, and the reserve was 54.80 BTC. So the books had a `shortfall` of 45.29 BTC, and the audit failed. The key was inherited 84 blocks of the log later, and the later audits passed.

**Cause.** `shortfall` includes `frozen_held`, as it did under rules 3, and a key counts as frozen from its retirement until its bequest.

It then failed the same check in CI, with 150.51 BTC under the retired key.

**Fix.** Held money counts as short only while some key's bequest has failed. We did not take it out of the shortfall for good, since an audit would then pass after the holders had left. The audit still says "NOT IN FULL" meanwhile.

**Tests.** `a_late_fortune_is_no_shortfall_until_its_keys_holders_have_failed`, which failed before. Two older checks of the shortfall now let a bequest fail first, and one about a key that is still being proven expects none. The outside check is unchanged.

**Cost.** If holders have left, the shortfall shows only after their first bequest's deadline.
