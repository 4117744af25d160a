# A solvent vault pays: a float by value, and batches by the ledger's pace

**Problem.** A coin in a transaction funds nothing until that settles, about seven blocks later. [The first planner](planner.md) was
tuned with a block a second, where nobody notices. It kept a float sized by recent demand, so a handover of equal coins left about 1% of
the vault spendable, and a solvent federation refused a withdrawal of 8%. With ten-minute blocks it made a payout every 85 ms until
the pool was dry. And each deposit added a coin until the next rotation.

We first built `custody bench vault` ([what it plays](../docs/testing.md#the-vault-on-slow-ledgers)). Its time is virtual, so the figures
below depend on no machine. The first planner, with the benchmark, is `e64b598`.

## Three remedies

Each cell is the requests refused, or else the p99 wait, with seed 1. A run is played from eight starts, and comes to 56,000, 360,000
and 2 million requests at the three paces. `slow-blocks` has 2.5 million.

| | Run on equal coins: 1 s | 20 s | 10 min | On heavy-tailed: 1 s | 20 s | 10 min | `slow-blocks` |
|---|---|---|---|---|---|---|---|
| the first planner | 5.1 s | **6,888** | 10.9 s | 101 ms | **1,195** | **40,419** | did not finish |
| 1. a float by value | 104 ms | 931 ms | 20.1 s | 101 ms | 488 ms | 15.0 s | **127,343** |
| 2. spend our outputs once mined | 102 ms | 115 ms | **20,874** | 101 ms | 109 ms | **33,692** | did not finish |
| 3. batch by the ledger's pace | as the first | **7,801** | **59,258** | as the first | 767 ms | 22.9 s | 17.0 s |
| **1 and 3, as built** | 104 ms | 353 ms | 10.0 s | 101 ms | 353 ms | 10.0 s | 6.0 s |
| all three | 102 ms | 353 ms | 10.0 s | 101 ms | 353 ms | 10.0 s | 6.0 s |

Row 1 is today's planner with `--set batch_interval_ms=85 --set pool_coins=500 --set liquidity_patience_ms=20000`. Row 3 is the first planner
with `--set batch_interval_ms=333` or `10000`. At `e64b598`, `slow-blocks` also had deposits, and payouts were not yet capped at 10,000 vB. The two that did not
finish were stopped after 15 and 25 minutes. With five seeds the first planner also refused 103,325 in the ten-minute run on equal coins.

**Remedy 2 was measured without being built.** `--set confirmation_depth=1` frees our outputs as soon as they are mined, and the
benchmark has no reorganisations, so that is the best that it could do. Alone it is not enough, and beside the other two it shortens no wait.
It does take a handover from 13 blocks to 8, part of which is the grace window settling sooner too. It also fails the test that it had to pass: after a
reorganisation of one block, version 3 shuts out a payout that spends the change in it until the next block, and later payouts wait behind that one
(`a_reorganisation_of_one_block_shuts_out_a_payout_that_spent_its_change`). So the rule stands that only settled coins are spent.

## What we built

- **One operation.** A sweep, a split and a merge all turn free coins into *pieces* of 1/`pool_coins` of the vault. A sweep used to make
  "its part" of 2,000 coins, and its large coins on top.
- **One budget.** All three borrow from what is free. Sweeps leave 45% of it, and the others 75%.
- **No estimate of demand.** A batch used to take a coin of six times its expected outflow, and tie all that up. It now holds the smallest coin that will
  do, and changes it for the next as it grows. So a coin can return to its pool, but only from the open batch, which is no transaction and has no
  mandate. P1 rests where it did: `Vault::take` and `launch`, and nothing returns a coin from a flight.
- **A batch stays with its key** while that can fund it. With coins that fit so closely, going back to the active key whenever it could pay
  would cut a handover's batches short. A batch still starts under the active key if it can.
- **Payouts are spaced by usable coins.** Dust counts only by its value, and the spacing grows while no block settles.
- **`genesis assemble` follows the ledger's pace** in the batch interval, the pool, and how long a request may wait for coins.

| Changed, one at a time | Result |
|---|---|
| sweeps leave 25% | p99 of 1.1 s and 16.7 s in the heavy-tailed runs at 20 s and 10 min; 51 minutes if the run takes one block (`--run-blocks 1`) |
| 35% | no wait in a run of ten blocks; 39 minutes in a run of one. With 45% that is 10 s |
| 50% | the float's last coins need a third wave: a handover of 18 blocks, not 13 |
| a batch adds coins instead of changing its last | 37 vB a withdrawal with a block a second, not 20 |
| no gathering of the larger half (below) | 99% of the coins are swept after 7 blocks, not 3 |
| 4,000 pieces for ten-minute blocks, not 2,400 (`bdef68e`) | no shorter wait in `slow-blocks`. Its slowest handover takes 13 blocks, not 18, and 50,000 vB more. It was reverted |

**Gathering.** A float of 45% of a heavy-tailed vault is about 700 of its 40,000 coins, and they wait for the first wave to settle. So when half of the
value lies in a twentieth of the coins, those are merged into pieces beforehand, and the float is about 260 coins. That is work done ahead: some 900
inputs that the sweep then does not have, and 200 coins that are made and swept once more, about 20,000 vB. Equal coins are left alone, and take two waves.

## What a handover costs

| 40,000 heavy-tailed coins | Size, vB | Beyond the inputs, vB | Fees at 2 sat/vB |
|---|---|---|---|
| `bench handover` at `e64b598`, one run | 2,420,000 | 118,313 | 4,843,864 |
| now, two runs | 2,295,000 | 33,462 and 33,839 | 4,585,732 and 4,593,034 |
| `full-blocks` at `e64b598`, worst of five seeds | 2,215,338 | 148,215 | 4,430,676 |
| now | 2,383,405 | 80,474 | 4,766,810 |

`full-blocks` pays 6 sat/vB, so its fees here are scaled. The inputs are 93 to 99% of each, and no planner avoids those. A slow ledger needs five times the pieces, so it saves less. The
first planner's sweep was smaller there because its many payouts had spent 2,400 coins beforehand, at 15 vB a withdrawal against 1.6 now.

The default `custody bench handover`, three alternating runs of each commit on an otherwise idle VM with 32 vCPUs of AMD EPYC. Other work landed between the two.

| | Worst 5 s p99, ms | Sweep, s | Handover, s | Beyond the inputs, vB |
|---|---|---|---|---|
| before, `3bb9ee2` | 130, 163, 137 | 3.3, 3.1, 2.9 | 18.4, 16.7, 14.1 | 117,733, 117,743, 117,345 |
| after, `99cf3d6` | 148, 150, 159 | 3.1, 3.0, 3.1 | 18.6, 19.1, 19.2 | 33,677, 33,774, 33,796 |

The waits and the sweep are within the earlier range. The whole handover was longer in all three runs, and we have not found out whether that is chance.

## The number of coins

Beyond `max_coins` the smallest free coins are merged, 200 at a time, and beyond nine tenths of it while fees are at or below their average of the last 144 blocks.
The default of 46,000 leaves a vault of Ledgerline's size alone. In `quarter`, 15 million deposits took 40,623 coins to at most 58,203 (70,000 at the
worst moment, with deposits that had not settled).

- **That leaves out young coins.** With ten-minute blocks, two deposits a second and 64 blocks of [seasoning](seasoning.md), about 77,000 more are waiting at
  any time. Their number is bounded too, but no planner can touch them, and with them the count ends at 3.7 times the start.
- **At that rate of deposits, waiting for low fees saves little.** The room between the two bounds is 40 minutes' worth. It was chosen to keep the
  count within half again of the start. An operator who would rather save fees sets `max_coins` higher.

## What we got wrong

- The first float kept "the largest coins up to 45%". One payout that took a large coin while the sweep was being planned left it short, and
  thousands of crumbs stayed behind to make that up: 7 of 8 seeds took 7 blocks instead of 3. The last tenth of the value may now take only an eighth more coins.
- That mend measured the tenth from what was left, so each review took another tenth of a float that was short. The ten-block runs all passed. We noticed only
  because taking gathering out seemed to cost nothing. Both mistakes have tests.
- Before we found the second, `slow-blocks` had waits of up to 464 s in 15 seeds, and we blamed the size of the pool. A larger one hid them. Pieces that followed the number of
  payouts in flight brought them to 77 s, and were dropped. With the float mended, 2,400 pieces have a longest wait of 10 s.
- Pieces were made for as long as the reserve stayed at its floor. A hostile review paid in one coin of 100 BTC at 100 sat/vB: its split took the whole
  reserve, and the next withdrawal was refused for good. Splits, and any outputs beyond two, now get only the [spare reserve](dust.md#the-rule), and each new coin
  must leave what is kept for sweeping it. A margin of ten times the fee would not do, since split after split would wear the reserve down all the same.
- A coin of more than a quarter of the vault is never split while the vault is busy, and from 45% on it was a handover's whole float. The same review
  showed that one payout then took it, and every later request waited for a settlement. The other coins now keep a float of their own beside it.
- We expected to need the gap of 2S ÷ F between payouts. S ÷ F is enough, and a smaller float could not afford more.

## Limits

- More than about two fifths of the vault within one settlement, in mid-handover, has to wait for coins. It is deferred, and `liquidity_short` is raised.
- A request for more than the 1,650 largest free coins is refused, and must be asked for in parts. With 40,000 equal coins that is 4% of the vault.
- One that needs more than 170 coins is paid at `max_fee_rate`, since it cannot be version 3. In a run on equal coins those make fees 5 to 11 times the market's, against 2 to 3.
