# 630. Underpaid sweeps stalled handovers that used to end

**Status:** fixed, by undoing their rule. No release had it.

**Found by:** the tester of the fixes to bugs [10](10-rises-in-fees-overdraw-the-reserve.md) and [448](448-the-vault-waits-for-cheap-fees.md), on real processes (XM21 to XM23).

| How it showed | Cause |
|---|---|
| A reserve of 55,000 sat moved none of 20 BTC in 35 blocks at the lowest fees. It used to move 99.7% in 10 | A reserve that could finish at `min_fee_rate` held back the cost at 1 sat/vB more, which was all of it |
| With no sponsor and no patience, 55% of the vault went out at 2 sat/vB in a market of 100. It stayed stuck after fees fell to 5 and the reserve got 1 BTC | Only sponsors can raise a sweep |
| With no sponsor, a withdrawal of 12 of 20 BTC got `coins_in_flight` throughout | Stuck sweeps had borrowed the coins |
| Fees went to 400 sat/vB and then to 80. A reserve that covered 80 almost twice did not end the handover | Haste left only a tenth of the spike's rate |
| Ten coins of 20,000 sat stayed while fees were high, against the reworded B11. The old rules stall there too | Nothing was held back for their write-off |

**Fix.** No sweep underpays, and nothing is held back for one. The largest coins are hurried only if the reserve can afford to finish at today's rate, so a thinner one plans as it did before. B11 has its old words again, and the last row is bug 10. The tester proposed mends for the first and last rows. They were not tried, for lack of time and because they leave the others.

**Tests.** The four in `exposure.rs` that name this bug. Those of `dust.rs`, `fees.rs`, `reserve.rs` and `rises.rs` that the rule had eased have their old demands again.

**Cost.** Bugs 10 and 448 stay open for a thin reserve.
