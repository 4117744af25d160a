# 41. A solvent vault deferred requests when blocks slowed down

**Status:** fixed

**Found by:** our own list of known weaknesses. An independent tester of the money rules and the check of promises reproduced it at `d894cfd`.

**How it showed.** When blocks slowed from 1 s to 30 s in a handover, 708 of 3,000 small requests were not accepted. On real processes, a vault of 9 BTC with blocks 20 times as slow once refused 20 requests as `insufficient_liquidity`, during two handovers.

**Cause.** Each payout keeps a coin in flight, so payouts are spaced to make the free coins last until the first settles. The planner learnt of slower blocks only when a payout had settled, and the coins were gone by then.

**Fix.** The time to settle is taken to be at least the age of the oldest payout in flight (`space_payouts`). Since [bug 30](30-large-withdrawals.md), no request is refused for lack of coins while a sweep is in flight, either.

**Tests.** `withdrawals_go_on_when_blocks_slow_down_in_a_handover` is the original case, and fails without the fix. All 3,000 are now accepted. The run with the refusals happened once, and was not repeated.

**Cost.** While one payout is stuck, batches close less often, and at worst every 30 s. That is the same bound as before, and is not measured.

**What failed.** Nothing else was tried. No spacing helps a vault that has fewer coins than a settlement has half minutes: it still defers requests until its change has settled.

**Review.** This was read, and not run again. Whoever can keep one payout from settling, as a recipient's pin can, widens the gap for everyone until it settles. The gap stays within 30 s, which comes out of the two minutes.
