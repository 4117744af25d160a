# 438. A large late deposit fails the audit until its key is inherited

**Status:** open.

**Found** by an outside reader, as L20. It then failed one run of `lab/outside/run --profile amended`, with an unoptimised build on a very busy host.

**How it showed.** One of 13 audits fell on the block in which epoch 0 retired. Late deposits of 100.09 BTC lay under that key, and the reserve was 54.80 BTC. So the books had a `shortfall` of 45.29 BTC, and the audit failed. The key was inherited 84 blocks of the log later, and the later audits passed.

**Cause.** `shortfall` includes `frozen_held`, as it did under rules 3, and a key counts as frozen from its retirement until its bequest.

**Fix to try.** None has been built. Held money should count as short only once a bequest has failed. Until then that check can fail whenever a large deposit is late, and an audit falls into those seconds.

**Tests.** None yet.

**Cost.** Nothing yet.
