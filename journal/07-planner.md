# The planner: a pool of pieces, a float by value, and batches at the ledger's pace

## The problem

A withdrawal is accepted only against settled coins. A coin in a transaction funds nothing until that transaction settles, about seven
blocks later. At ten payouts a second that ties up 80 coins, and a sweep ties up all the rest. If the free coins run out, depositors are
turned away. If they are the wrong size, payouts need more inputs, and fees grow.

So the planner decides how large the coins in the *pool* are, which coins stay behind as the *float* to pay withdrawals during a sweep, and
when a *batch* of withdrawals closes.

## The prototype

Before any code, we simulated a planner for a large vault. Let S be the time from planning a transaction to its settlement: about 8 block
intervals at a depth of six, or 17 when blocks come at random. The rules on the left gave no refusals.

| Rule | A simpler rule, and its result |
|---|---|
| Batches are 2S ÷ the number of free coins apart, and 30 s at most | A fixed 100 ms refused 5% with 10-second blocks, and 75% with 10-minute ones |
| The float is at least 300 of the largest coins, worth twice the expected outflow over S, and goes when the new key has 100 settled coins | Releasing it at the first settled coin caused refusals. Holding it to the end doubled the sweep's time |
| A sweep makes about 2,000 coins | A fixed 20 inputs to one output shrank the pool to 79 coins in three rotations |
| Giant coins are split when the vault is idle | Splitting only change refused 20% at 5,000 a second |

## The first planner, and why it lost

The first planner (`f5c8857`) sized its float, and each batch's coin, by the expected outflow. It called a coin a giant from 1/600 of the
vault. We measured it with one rule taken out at a time: 40,000 coins, a bursty 50 withdrawals a second, a block a second, and one seed.
Each cell is the requests turned away, and the overhead in vB for each withdrawal.

| | 5 giants among crumbs | heavy tail | 4 rotations in 14 s |
|---|---|---|---|
| requests | 1,576 | 1,576 | 2,303 |
| **as built** | **0 / 20** | **0 / 21** | **0 / 20** |
| no float | 275 / 66 | 275 / 22 | 921 / 21 |
| no splitting at all | 96 / 43 | 0 / 21 | 0 / 20 |
| giants cut only as change or in a sweep | 0 / 59 | 0 / 21 | 0 / 20 |
| 20 sweep inputs to one output | 0 / 52 | 0 / 49 | 0 / 31, and the pool shrinks to 412 coins |
| a coin that just fits the first request | 0 / 47 | 0 / 39 | 0 / 29 |
| a coin of 2 times the batch's expected outflow | 0 / 21 | 0 / 22 | 0 / 20 |
| a coin of 20 times (it used 6) | 0 / 20 | 0 / 20 | 0 / 19 |

We had expected that last factor to need tuning, but it hardly matters between 2 and 20. We had also expected a fixed sweep ratio to hurt
only after several rotations, but it doubles the overhead in the first.

Two of its rules remain. **The sweep keeps no list:** at each pass, whatever an old key holds beyond its float is swept. Late change,
deposits in the grace window and one rotation on top of another then need no code of their own. And at most 8 sweeps are planned in a block
of the log, since the next payout would queue behind them.

The rest was tuned with a block a second, which hid its faults. A handover of equal coins left about 1% of the vault spendable, so a solvent
federation refused a withdrawal of 8%. With ten-minute blocks it made a payout every 85 ms until the pool was dry. And each deposit added a
coin until the next rotation.

## Three remedies

We first built `custody bench vault` ([what it plays](../docs/testing.md#other-benchmarks)). Its time is virtual, so its figures
depend on no machine. The first planner, with that benchmark, is `e64b598`.

Each cell is the requests refused, or else the p99 wait, with seed 1. A *run on the bridge*, in which many depositors withdraw at once, is
played from eight starts, and comes to 56,000, 360,000 and 2 million requests at the three paces. `slow-blocks` has 2.5 million.

| | Run on equal coins: 1 s | 20 s | 10 min | On heavy-tailed: 1 s | 20 s | 10 min | `slow-blocks` |
|---|---|---|---|---|---|---|---|
| the first planner | 5.1 s | **6,888** | 10.9 s | 101 ms | **1,195** | **40,419** | did not finish |
| 1. a float by value | 104 ms | 931 ms | 20.1 s | 101 ms | 488 ms | 15.0 s | **127,343** |
| 2. spend our outputs once mined | 102 ms | 115 ms | **20,874** | 101 ms | 109 ms | **33,692** | did not finish |
| 3. batch by the ledger's pace | as the first | **7,801** | **59,258** | as the first | 767 ms | 22.9 s | 17.0 s |
| **1 and 3, as built** (`0dccabb`) | 104 ms | 353 ms | 10.0 s | 101 ms | 353 ms | 10.0 s | 6.0 s |
| all three | 102 ms | 353 ms | 10.0 s | 101 ms | 353 ms | 10.0 s | 6.0 s |

Row 1 is the chosen planner with `--set batch_interval_ms=85 --set pool_coins=500 --set
liquidity_patience_ms=20000`. Row 3 is the first planner with `--set batch_interval_ms=333` or `10000`. At `e64b598`, `slow-blocks` also had
deposits, and payouts were not yet capped at 10,000 vB. The two that did not finish were stopped after 15 and 25 minutes. With five seeds
the first planner also refused 103,325 in the ten-minute run on equal coins.

**Remedy 2 was measured without being built.** `--set confirmation_depth=1` frees our outputs as soon as they are mined, and the benchmark
has no reorganisations, so that is the best that it could do. Alone it is not enough, and beside the other two it shortens no wait. It does
take a handover from 13 blocks to 8, part of which is the grace window settling sooner too. It also fails the test that it had to pass:
after a reorganisation of one block, version 3 shuts out a payout that spends the change in it until the next block, and later payouts wait
behind that one (`a_reorganisation_of_one_block_shuts_out_a_payout_that_spent_its_change`). So the rule stands that only settled coins are
spent.

## The choice

- **There is one operation.** A sweep, a split and a merge all turn free coins into *pieces* of 1/`pool_coins` of the vault. A sweep used to
  make "its part" of 2,000 coins, and its large coins on top.
- **There is one limit.** All three borrow from what is free. Sweeps leave 45% of it, and the others 75%.
- **Demand is not estimated.** A batch used to take a coin of six times its expected outflow, and tie all that up. It now holds the smallest
  coin that will do, and changes it for the next as it grows. So a coin can return to its pool, but only from the open batch, which is no
  transaction and has no mandate. P1 rests where it did: `Vault::take` and `launch`, and nothing returns a coin from a flight.
- **A batch stays with its key** while that can fund it. With coins that fit so closely, going back to the active key whenever it could pay
  would cut a handover's batches short. A request leaves the open batch only if another saves vbytes, which
  takes [more than one further coin](08-raising-a-fee.md#the-choice).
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

**Gathering.** A float of 45% of a heavy-tailed vault is about 700 of its 40,000 coins, and they wait for the first wave to settle. So when
half of the value lies in a twentieth of the coins, those are merged into pieces beforehand, and the float is about 260 coins. That is work
done ahead: some 900 inputs that the sweep then does not have, and 200 coins that are made and swept once more, about 20,000 vB. Equal coins
are left alone, and take two waves.

This is what a handover costs.

| 40,000 heavy-tailed coins | Size, vB | Beyond the inputs, vB | Fees at 2 sat/vB |
|---|---|---|---|
| `bench handover` at `e64b598`, one run | 2,420,000 | 118,313 | 4,843,864 |
| now, two runs | 2,295,000 | 33,462 and 33,839 | 4,585,732 and 4,593,034 |
| `full-blocks` at `e64b598`, worst of five seeds | 2,215,338 | 148,215 | 4,430,676 |
| now | 2,383,405 | 80,474 | 4,766,810 |

`full-blocks` pays 6 sat/vB, so its fees here are scaled. The inputs are 93 to 99% of each, and no planner avoids those. A slow ledger needs
five times the pieces, so it saves less. The first planner's sweep was smaller there because its many payouts had spent 2,400 coins
beforehand, at 15 vB a withdrawal against 1.6 now.

We ran the default `custody bench handover` alternately, three times at each commit, on an otherwise idle VM with 32 vCPUs of AMD EPYC.
Other work landed between the two.

| | Worst 5 s p99, ms | Sweep, s | Handover, s | Beyond the inputs, vB |
|---|---|---|---|---|
| before, `3bb9ee2` | 130, 163, 137 | 3.3, 3.1, 2.9 | 18.4, 16.7, 14.1 | 117,733, 117,743, 117,345 |
| after, `99cf3d6` | 148, 150, 159 | 3.1, 3.0, 3.1 | 18.6, 19.1, 19.2 | 33,677, 33,774, 33,796 |

The waits and the sweep are within the earlier range. The whole handover was longer in all three runs, and we have not found out whether
that is chance.

### The number of coins

Beyond `max_coins` the smallest free coins are merged, 200 at a time, and beyond nine tenths of it while fees are at or below their average
of the last 144 blocks. The default of 46,000 leaves a vault of Ledgerline's size alone. In `quarter`, 15 million deposits took 40,623 coins
to at most 58,203 (70,000 at the worst moment, with deposits that had not settled).

- **That leaves out young coins.** With ten-minute blocks, two deposits a second and 64 blocks of [seasoning](10-seasoning.md), about 77,000
  more are waiting at any time. Their number is bounded too, but no planner can touch them, and with them the count ends at 3.7 times the
  start.
- **At that rate of deposits, waiting for low fees saves little,** since the room between the two bounds is 40 minutes' worth. We took the rule out (`d8baded`), because `quarter` ended no poorer without it:
  78.2 BTC against 77.8. That was the wrong scenario to ask. With the fewer deposits of `year`, the reserve ended with 77.0 BTC instead of 80.6, so the rule is back.

## When a batch closes

A batch used to close 100 ms after the last one, rounded up to the log's next block. So the p99 wait was about 130 ms even at rest, of which
125 passed before the payout was planned. A shorter interval costs fees: a payout is 111 vB beside its recipients, so the target of 25 vB a
withdrawal takes 4.4 requests in each.

A throwaway script drew 400 runs of each shape of traffic, all 50 a second on average, with 5 s of warm-up and then 17 s that count. It took
a payout to cost 114 vB, and everything but the batch to take no time. A cell is the median p99 of the worst 5 s in ms, the median overhead
in vB, and the runs above 25 vB.

| Rule | The benchmark's bursts | Poisson | Even | 200 a second for 0.5 s in 2.5 | Clumps of about 5 within 50 ms |
|---|---|---|---|---|---|
| 102 ms after the last close | 102, 23.3, 40% | 101, 22.3, 0 | 102, 22.3, 0 | 102, 19.9, 25% | 102, 18.6, 0 |
| 68 ms after the first request | 68, 24.5, 46% | 68, 25.9, 88% | 68, 28.5, 100% | 68, 19.1, 16% | 68, 15.6, 0 |
| **83 ms after it** | 83, 21.2, 30% | 83, 22.1, 0 | 83, 22.8, 0 | 83, 16.9, 10% | 83, 14.2, 0 |
| 98 ms after it | 98, 18.7, 11% | 98, 19.3, 0 | 98, 22.8, 0 | 98, 15.1, 6% | 98, 13.0, 0 |
| 118 ms after it | 118, 16.1, 2% | 118, 16.5, 0 | 118, 19.0, 0 | 118, 13.3, 4% | 118, 11.6, 0 |
| earned credit, 40 to 100 ms | 100, 23.2, 26% | 83, 23.3, 0 | 81, 23.0, 0 | 94, 20.8, 16% | 50, 20.0, 0 |
| earned credit, 70 to 120 ms | 115, 19.7, 8% | 86, 23.0, 0 | 81, 23.0, 0 | 120, 16.6, 6% | 77, 15.3, 0 |
| earned credit, 45 to 83 ms | 83, 23.8, 38% | 83, 22.5, 0 | 83, 22.8, 0 | 83, 20.3, 17% | 65, 17.8, 0 |

Timed from its first request, a batch holds one request more for the same longest wait. At 83 ms it is quicker than the old rule on every
shape, and costs at most half a vbyte more. The default is 85 (`23afb77`), which leaves 2 ms for a request to reach the leader.

**Earned credit lost, and was not built.** Each request earned 22 or 23 vB, each payout spent its cost, and the wait shrank as credit grew.
We expected it to win. But the worst 5 seconds are the calmest, and that is just when the credit runs out: it shortens the waits that do not
count, and spends fees on them. It wins only on traffic that comes in clumps. Even that would not last through a handover, whose float, then
of 300 coins, kept payouts 55 to 75 ms apart.

With the log's blocks 25 ms apart, the wait could gain a block at each end. So a leader times a block to meet the batch's deadline. And a
batch opens at the time in its first request's id, which is believed only between the last block and this one, so that a client cannot force
early payouts. We did not hold requests back at the leader, since every acceptance would then take as long as its batch. Nor did we set a
pace of 10 ms, which would cost every follower two and a half times as many blocks.

A batch that outgrows its coin changes it for one with a sixteenth to spare (`5b8db97`). With the closest fit, nearly every request of a large batch changed the
coin again, [on every node](24-cost-of-a-request.md#third-attempt). We first left a quarter, and the test that a payout ties up little more than it pays failed.

## What we got wrong

- The first float kept "the largest coins up to 45%". If a payout took a large coin while the sweep was being planned, the float was short,
  and thousands of tiny coins stayed behind to make that up. Seven of 8 seeds then took 7 blocks instead of 3. The last tenth of the value
  may now take only an eighth more coins (`be5dccd`).
- That fix had a bug: each planning pass swept another 10% of a float that was short (`99cf3d6`). Our runs all passed, and we noticed only
  because taking out gathering seemed to cost nothing.
- Before we found that bug, `slow-blocks` had waits of up to 464 s in 15 seeds, and we blamed the size of the pool. A larger one hid them.
  Pieces that followed the number of payouts in flight brought them to 77 s, and were dropped. With the float mended, 2,400 pieces have a
  longest wait of 10 s.
- Pieces were made for as long as the reserve stayed at its floor. Our review paid in one coin of 100 BTC at 100 sat/vB: its split took the
  whole reserve, and the next withdrawal was refused for good. Splits, and any outputs beyond two, now get only the
  [spare reserve](11-dust.md), and each new coin must leave what is kept for sweeping it (`37a8ecf`). A margin of ten times the fee would
  not do, since split after split would wear the reserve down all the same.
- A coin of more than a quarter of the vault is never split while the vault is busy, and from 45% on it was a handover's whole float. The
  same review showed that one payout then took it, and every later request waited for a settlement. The other coins now keep a float of
  their own beside it (`e988652`).
- We expected to need the prototype's gap of 2S ÷ F between payouts, for F free coins. S ÷ F is enough, and a smaller float could not afford
  more.
- At first every batch waited out its interval, and four tests failed that withdraw once and expect a payout. They were right, since on a
  quiet federation that is 85 ms for nothing. A request that ends a quiet second now goes at once (`3ba95c9`).

## Splits in a vault that shrinks

A piece is a share of the vault, so each time that the vault halved, every coin became a giant and was split. A deposit paid for its pieces, and a withdrawal for none. A hostile review
used that: pay in 255 times the vault, and take it out in steps. A coin is now split only if it is worth two pieces of the vault at its peak, or eight of today's.
A vault that has not shrunk is planned as before. This is what the reserve gains in one round, at 10 sat/vB and 500 pieces, in the test `an_owner_of_nearly_the_whole_vault_…`:

| Each step leaves | 75% | 45% | 25% |
|---|---|---|---|
| Before | −0.0081 BTC | −0.0073 | 0.0109 |
| Now | 0.0079 | 0.0062 | 0.0062 |

Of nine sizes of step, from 90% to 12%, the worst gained 0.0050 BTC. Measuring by the peak alone would let a whale leave the vault in a few coins for good.

That left an owner who opened with its balance, and so had prepaid nothing. We had only arithmetic for it, and then ran it: 260 or 500 equal coins, a fall to a twentieth in steps of four sizes, markets of 10 and
100 sat/vB, and a cover of 100% or 125%. It was real. The reserve was poorer at some point in every run, by up to 0.0049 BTC at 10 sat/vB and 0.045 BTC at 100. So a withdrawal now pays for the pieces that it is worth (`803bb18`).

| What it pays | Result |
|---|---|
| 101 vB a piece, as a deposit does | The reserve gained about three times what the splits cost. A whale who shrank a small vault raised the price of 50,000 sat from 5,340 to 5,690 |
| 60 vB, which is what a split into eight costs for each output, and nothing below 0.01 BTC | A whale could still raise another's `max_fee` |
| **Built:** 60 vB, inside the limit that its inputs already have | Both tests of a whale's effect on others pass unchanged, and the reserve gains at every step in vaults of 100 and 1,000 BTC. The mean price in `year` rose from 13,425 to 13,454 sat |

The limit is one input for each 0.01 BTC, so a vault whose pieces are below 0.02 BTC is not wholly covered. SECURITY.md has the bound.

## Does it still stand?

Yes, with these limits.

- More than about two fifths of the vault within one settlement, in mid-handover, has to wait for coins. It is deferred, and
  `liquidity_short` is raised.
- A request for more than the 1,650 largest free coins is refused, and must be asked for in parts. With 40,000 equal coins that is 4% of the
  vault.
- One that needs more than 170 coins [is charged `max_fee_rate`](08-raising-a-fee.md#a-payment-too-large-for-version-3), since it cannot be version 3.
- The float still has its fractions, and gathering stays. We meant to replace them with one target of free value, and took each out again to see. Without gathering, or without the rule for the
  float's last tenth, 99% of the coins are swept after 7 blocks instead of 3 (`fast-blocks`, eight seeds). Letting splits and merges borrow as much as sweeps changed no figure in `run-heavy-20s`, but would remove no code.
- A handover with little traffic misses 25 vB, and costs up to 32. No rule avoids that without waits of about 120 ms. Whoever prefers that
  sets `batch_interval_ms = 120`.
