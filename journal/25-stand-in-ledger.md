# The stand-in ledger: never laxer than Bitcoin Core, except for one faucet

## The problem

Every test of the federation is only as honest as the ledger under it, and we had no `bitcoind`. Nor would one have been enough: a checker
needs the transactions that were *rejected*, and the simulator needs a ledger without a clock.

## The choice: refuse what we do not model

A ledger that is laxer than Core hides a bug until real money meets it. One that is stricter can only fail a test. So script-path and legacy
spends, ephemeral dust and package replacement are refused, not approximated (`f739e18`). So was version 3, until
[payouts came to need it](08-raising-a-fee.md) (`d9c759a`). What the federation can run into is modelled in full: cluster limits (a
recipient can pin a payout), packages (the remedy), and replacement (what a double spend would look like).
[testing.md](../docs/testing.md#the-stand-in-for-bitcoin) lists the differences.

Our prototypes settled how it verifies. With the `bitcoin` crate and one sighash cache for each transaction, an input takes 40 µs.
`bitcoinconsensus` is quadratic, at 3.6 s for 1,700 inputs, and accepts a garbage taproot signature when it is given no spent outputs. But
the `bitcoin` crate accepts a 65-byte signature that ends in `00`, which Core rejects. With that check added, it agreed with Core's
libraries on 20,000 generated cases.

## The faucet mints

Our first plan was a wallet: mine 101 blocks and pay from the rewards. We dropped it before writing it. Regtest's rewards add up to less
than 15,000 bitcoin, and a faucet must not run short whatever coins a test asks for. A wallet's change also chains its payments together:
they hit the cluster limit (two funding transactions of 100 kvB do), and one eviction, reorganisation or payment that a test holds back
breaks all that follow.

So an outpoint of a special form *is* a confirmed coin, of the amount written in it. The faucet has no state, and none of those cases needs
code. The price is that Core would refuse a block that holds such a payment, so the differential test takes its money from block rewards.
The federation never looks at a deposit's inputs.

## Two files, and an empty mempool

A block is synced before anyone sees it. A verdict is only *written* before its answer: that survives `kill -9`, which is what a checker of
double spends needs, and keeps a sync out of every payout's wait. We did not take an embedded database, because we wanted just that middle
level, and nothing but appends. The order (record synced, block written, block synced, answer) was checked once with `strace`; a real power
cut was not tried.

We lose the mempool in a crash on purpose. Core does, so the federation has to cope. Only the faucet sends again.

## A sweep must not delay a payout

A payout's wait ends at the ledger, and a sweep brings it 40,000 signatures at once, or 1.6 s of CPU. Our target is the sweep in under 2 s,
while small transactions keep a p99 under 20 ms.

From the start, signatures were verified, blocks built and encoded, and files written outside the ledger's lock, and we thought that was all
there was to it. The first benchmark gave a p99 of 24.5 ms, and 67 ms during a sweep. The ledger's own histograms showed why. In a later run
its lock was held for over 5 ms 7 times in 11,000, but 417 of 2,700 writes of the *record* waited longer than that. We think that 200 sweeps
stood in line for the record's mutex, each needed the scheduler to wake it, and a payout stood behind them all.

- **A.** Every submission goes straight for the locks (commit `38a7863`).
- **B.** Sweeps, meaning more than 64 inputs, pass a gate two at a time before they take a lock (`7ac7930`). They are verified at the lowest
  priority, as in A.
- **C.** Like B, but verified at normal priority. That is B less one line, `lower_thread_priority`, and was not committed.

We ran the options alternately with `custody bench ledger`, which makes five sweeps beside 100 payouts a second. The host had 32 vCPUs
(Xeon), and other work held its load average between 100 and 280. Each cell lists every run. In the first table the benchmark ran at nice
−20, the nearest that we could get to a quiet machine.

| | slowest sweep, s | payout p99, ms | p99 of those due during a sweep, ms |
|---|---|---|---|
| A | 0.35, 0.29 | 24.4, 19.0 | 64, 36 |
| **B** | 0.33, 0.25, 0.29 | 11.0, 7.7, 10.4 | 35, 27, 29 |
| C | 0.20, 0.19 | 6.6, 9.5 | 17, 37 |
| B, `--watchers 128 --copies 3` | 0.44 | 19.4 | 66 |

In the second it ran at ordinary priority, with `--busy-threads 32`.

| | slowest sweep, s | payout p99, ms | p99 of those due during a sweep, ms |
|---|---|---|---|
| A | 3.9, 5.8, 1.2 | 31, 60, 37 | 31, 66, 78 |
| **B** | 5.8, 0.9, 2.8 | 32, 16, 49 | 48, 43, 57 |
| C | 0.7, 0.2, 0.7 | 57, 21, 62 | 106, 54, 100 |

We chose B. The gate about halves the p99 in the first table. Low priority gains nothing there, but on an overloaded host it gave the lower
p99 in each of three rounds, at the price of a sweep up to eight times as long. A payout's wait matters most.
The lowest priority later [stalled handovers](bugs/35-starved-handover.md), and those threads now run only five nice levels down.

On an idle EPYC at `d30f084`, the slowest sweep took 0.20, 0.18 and 0.21 s, and the payouts' p99 was 9.7, 6.8 and 9.9 ms. **But payouts that
were due during a sweep missed the target,** at 62, 49 and 52 ms. We left that, since the benchmark offers 40,000 inputs in one instant,
where a federation takes seconds to sign them.

## What the checks found

At its first run, Core's validation engine agreed on all 6,000 mutated spends. To see whether the checks *can* fail, we broke the ledger
four times:

| Fault put in | Caught by |
|---|---|
| a 65-byte signature that ends in `00` is accepted | the differential test |
| lock times off by one block | the differential test |
| the version read as signed, for BIP 68 | the differential test |
| answering before the record is written | the test that kills the ledger under load |

Two faults were found by rereading, not by a test. A chunked request was charged the largest size that it might have, so a seventh long poll
from such a client got 503. And a batch of errors was not counted against the memory for unread answers. Later the simulator found that a
package larger than a block was never mined (`67e5c2b`).

## Does it still stand?

Yes, but nothing has run against Core's daemon. Its validation engine has no mempool, so our relay rules and the shapes of our RPC answers
rest on reading alone. A conformance test is there for someone with a regtest node to prove us wrong. We know of three ways in which the
stand-in is kinder than Core: it returns every disconnected block to the mempool, it expires nothing, and it drops its fee floor at once.
`sim_evict` stands in for the first two.
