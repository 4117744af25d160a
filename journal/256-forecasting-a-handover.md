# 256. Forecasting a handover

**Problem.** `vote` gave a bound on a handover's cost, and no length. The length depends on the sweep's window, the share that must stay free, young coins, the grace window, fee patience, the reserve and the payouts' block space.

| Option | Verdict |
|---|---|
| A formula | Not built. It would restate seven rules, and go wrong with the next change to one |
| The benchmark's own simulation | Not built. It needs the stand-in ledger, which production must not contain |
| **Run the planner and settlement on a copy of the state** | Only the ledger is imagined: which of our transactions each block takes |

The imagined ledger takes payouts first, at the pace of those in flight and up to half a block, and then our other transactions in order. It takes nothing from a key that lacks its threshold. Later payouts take block space, but no coins. The unsettled blocks hold the deposits of the last settled ones.

`vote` forecasts from the log that it has read. `watch` has only gateways, so a gateway forecasts when it is first asked after an activation, on a thread of low priority, and keeps that. So `watch` shows a forecast from the first call, and not the voter's own.

## Against `bench vault`

`--scenario drawn` draws 2,000 to 120,000 coins, two sizes and three paces of blocks, six markets from empty to full blocks, and payouts of up to three fifths of a block. We looked at seeds 1 to 30 while we built it.

- The first version never retired a key, since nobody reported the activation.
- Seeds 28 and 29 cost five times their forecasts. Their random blocks had put the market's step after the vote, so the scenario now steps earlier. **A forecast does not foresee fees.**
- In seed 28, 99% of the coins took 54 blocks for 7. Young coins were just over 1% of all, and we had spread them over `seasoning_blocks` to guess the unsettled ones. We now repeat the last blocks. Near 1% that figure will always be a cliff.

We then played seeds 101 to 160 once each, and changed nothing. **In 58 of the 60, all four figures were within a quarter.**

| Figure | Within a quarter | Worst of those | The miss |
|---|---|---|---|
| Blocks until 99% of the value has moved | 59 | 18% | Seed 113: 12 forecast, 8 played |
| Blocks until 99% of the coins have | 59 | 13% | Seed 160: 8 forecast, 47 played |
| Blocks until retirement | 60 | 5% | |
| Cost | 60 | 9% | |

We traced neither miss. Seed 113 had a million withdrawals, whose payouts may have spent old coins. Seed 160 looks like the cliff at 1%. In 14 seeds the old key lasted 1,008 blocks, as forecast. In 11, some requests were refused.

On real processes, with five of seven members and 40 sat/vB, `vote` forecast 30 blocks and 8,434,382 sat. It took 30 or 31, and 8,435,565. When we raised the market to 900 sat/vB after another forecast, `watch` counted the blocks that it was late.
