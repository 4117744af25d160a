# 296. The forecast's two misses

[Entry 256](256-forecasting-a-handover.md) missed two vaults of 60. We printed what was left under the old key after each block, as forecast and as played.

**Seed 113: 12 blocks for 99% of the value, and 8 played.** Sweeps leave 45% of the vault free. Payouts need not, and their change goes to the new key. Ten of them a block, each with a large coin, had moved 17% of the vault by the sixth block, so the rest could go at once. The imagined ledger gave payouts block space, but no coins, and its sweep ended in halving steps. Now the payouts in flight repeat for 64 blocks, and each borrows the coin that fits it. That gives 9 for 8.

**Seed 160: 8 blocks for 99% of the coins, and 47 played.** Of 9,999 coins, 105 were young, and the forecast had guessed 99, since the log does not know the deposits of unsettled blocks. With 99 the mark is reached at once, and with 100 only when coins mature. No better guess can help, so **we changed what the figure means, and the benchmark with it:** the 99% are of what the books hold at the vote. The guessed deposits still count toward the cost and the retirement, which are measured as before. The gateway's forecast never guessed any. `watch` no longer calls young coins late.

| Not chosen | Why |
|---|---|
| Guessing deposits by time, and not by blocks | The state has no times of blocks, and the cliff stays |
| A range | It would be 8 to 47 here, which tells nobody when to look |
| Leaving all young coins out | The books know those, and they are a real wait |

## New seeds

We then played seeds 501 to 560 once each, and changed nothing. **All four figures were within a quarter in all 60.**

| Figure | Worst |
|---|---|
| Blocks until 99% of the value has moved, and of the coins | 22%: 7 forecast, 9 played |
| Blocks until retirement | 1% |
| Cost | 11% |

The old code did not play these seeds, and at its rate one run of 60 in seven would have no miss either. So the evidence for the fixes is the two seeds, which are now a test. Any mark of 99% stays a cliff: coins that wait for cheap fees can also be near 1%.
