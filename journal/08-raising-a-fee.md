# Raising a fee without replacing anything

Version 3 of the rules replaced all this with [hooks](47-hooks-and-payouts.md).

## The problem

P1 allows no replacement, so a transaction that pays too little can be helped only by a *child*: a second transaction that spends its change
and pays for both. Each change output can carry one child, so a payout has as many tries as it has outputs, and the last must succeed.

Our first children hardly worked. At `c780bb3` one evicted payout froze every later withdrawal, a child came only from settled blocks and so
204 s late, and for 41,000 sat a recipient pinned 40 payouts and stalled a handover. Our second design mended that, with five bids, three reasons for
a spare output and five ways to find money for a child. Attacks on devnets of four signers then showed that it was dear, and that it still had a hole.

| Attack | The second design, `7ebe2eb` | Now, `cf7df24` |
|---|---|---|
| in a handover at 10 sat/vB, a request for 172 coins less 330 sat | **P4 broke:** later withdrawals waited 148 s | 3 s |
| 300 requests while the new key holds only deposits | 289 payouts | 5 |
| fees go between 1 and 4 sat/vB for a minute, with flat fees | the reserve lost 0.9 BTC | 0.0024 BTC |
| one rise, from 1 to 60 sat/vB | 8.5 times the new market | 1.8 times |
| five blocks' worth of withdrawals, and others outbid whatever a block leaves | we bid against ourselves; at full size 3 BTC of withdrawal fees cost 46 | the market stays at 4 sat/vB, and the reserve gains |
| the reserve is at its floor when fees rise | accepted withdrawals were unmined after 200 blocks | they are mined |

Each row is one run, and has a test in `federation/tests/federation/costs.rs` that fails on the old code.

## The choice

protocol.md, at `e6a74625`, has the rules exactly. They came with `b45ad23` and `a1158e4`.

- **A payout carries the money for its own children.** It always has two change outputs, and each can pay for a child at `max_fee_rate`. A request is
  accepted only with coins for that, so no amount is special. This also ended the shredding: a batch with poor change used to be closed in favour of another key.
- **The first child comes at once and is cheap. The last comes late and pays the maximum.** The first bids three quarters above the market. The last
  also pays for 1,000 vB more, which evicts any child of a recipient, and waits as long as `fee_patience_blocks` allows. Since [bug 10](bugs/10-rises-in-fees-overdraw-the-reserve.md) the first
  pays the market for those 1,000 vB too, and sweeps have three bids. The figures below are from before that.
- **We bid for 60% of a block at a time,** since what a block cannot take only raises the market that we then follow.
- **A payout's children may overdraw the reserve,** by at most `max_fee_rate` × (2v + 1,222) for each unmined payout of v vB. That is 0.008 BTC for a lone
  withdrawal, 0.11 BTC for a full batch, and 11 BTC for a whole block of those. The rival was to set that much aside at acceptance. A reserve of 10 BTC would then
  refuse requests whenever a block's worth was waiting, and 1,250 lone withdrawals would do the same, to insure against a loss far larger than any that we have seen.

These rules of the second design stand.

- **Order is met once.** A payout that the ledger has taken holds back no later one, even if it is evicted.
- **Payouts have version 3** (BIP 431), so a recipient can attach one child of 1,000 vB at most. The other transactions pay nobody else, and keep version 2.
- **Members report what is stuck.** We had planned to report the mempool's floor instead. But the floor does not tell whether a transaction has been mined, so
  the state would have bought children for payouts that were only waiting for their depth.
- **Sweeps, splits, merges and moves get a child only for a rate that has lasted** `grace_blocks`.

## The options

We ran the real state machine and the ledger's model in virtual time, so the figures do not depend on the machine. The market goes from 10 to 100 sat/vB and
back: in four steps, at once, or with five blocks in a row. Each figure is the fees paid over the market's, superseded children included: first for all transactions, and then
for payouts and their children alone. It is the worst of three shapes, three paces and three seeds.

```sh
git checkout b45ad23
FIRST=1 BID=75 SHARE=60 custody bench vault --scenario fee-market --seeds 3 --set fee_cover_percent=0 --set fee_patience_blocks=3
```

| Patience | The first child waits (`FIRST`) | It bids above the market (`BID`) | Fees | Withdrawals that took over three blocks |
|---|---|---|---|---|
| 3 | 1 block | 25% | 1.97 / 3.94 | 0 |
| 3, with no limit on the share of a block | 1 | 25% | 2.15 / 3.94 | 0 |
| 3 | 1 | 50% | 1.92 / 3.33 | 0 |
| **3 or 12** | **1** | **75%** | **1.39 / 1.42** | **0** |
| 3 or 12 | 1 | 100% | 1.42 / 1.44 | 0 |
| 12 | 1 | 25% | 2.12 / 3.82 | 105,939 |
| 12 | 3 | 25% | 1.57 / 2.68 | 154,864 |
| 12 | 5 | 25% | 1.90 / 2.70 | 157,436 |
| 24 | 11 | 25% | 1.34 / 1.40 | 214,529 |

**We guessed that patience would be the cure, and it was not.** Waiting pays only if the wait happens to end after the climb, and it makes everyone late. What costs money
is a first child that the next rise overtakes, and a higher bid avoids that for little. After the first, the steps in these markets are of up to 75%, so that figure suits them; the
cost of bidding 100% instead is small, and a market with larger steps would want it.

**What patience costs and saves.** It only delays the last child. A payout whose first child has failed, by a second rise or a pin, then waits up to ten blocks instead of one. If fees
fall in that time we save the last child, which is 650,000 sat for a small payout. In `fee-market`, `hostile-clients`, `outbid` and `year`, a patience of 3 and of 12 paid the
same fees, since hardly any first child failed. So it is insurance against recipients who pin through a passing rise. It also covers an estimate that lags, as Bitcoin Core's does: with
`--estimate-lag 3`, 347 withdrawals of one `year` took more than three blocks, and none more than twelve.

### The second design, and its rivals

Each cell is the worst of three shapes and five seeds, at `6da4127` with `--set change_outputs=… --set children_wait=…`. Every child was padded.

| | `change_outputs`, `children_wait` | 10-minute blocks | 20 s | 1 s | Overhead at 1 s, vB | Late withdrawals |
|---|---|---|---|---|---|---|
| one generous child | 1, 1 | 2.41 / 2.34 | 3.14 / 2.13 | 4.30 / 2.31 | 23 to 26 | 0 |
| always two outputs; the first child at once, a quarter above the market | 2, 0 | 1.89 / 1.93 | 1.34 / 1.46 | 1.28 / 1.65 | 31 to 34 | 0 |
| always two; the first child once fees stop climbing | 2, 1 | 1.40 / 1.41 | 1.39 / 1.60 | 1.30 / 1.97 | 31 to 34 | **41,844** |
| always two; the first child at once, at twice the market | 2, 2 | 1.48 / 1.50 | 1.39 / 1.59 | 1.29 / 1.89 | 31 to 34 | 0 |
| two where the risk is worth it; twice the market | 0, 2 | 1.48 / 1.50 | 1.49 / 1.88 | 1.31 / 2.40 | 23 to 26 | 0 |
| the same, and the last child outbids any recipient (`7937590`) | | 1.46 / 1.50 | 1.53 / 2.06 | 1.41 / 5.02 | 23 to 26 | 0 |
| the same, and two for a while after a rise (`789142a`) | | 1.46 / 1.50 | 1.39 / 1.59 | 1.32 / 2.63 | 24 to 27 | 0 |

We took the last row, to save 7 vB a withdrawal on a fast ledger. That was a mistake. A payout with one output pays the maximum at the smallest rise, a
depositor could choose an amount that left only one, and these markets, which start at 10 sat/vB and rise once, hid how often small rises come.

**Always two outputs has its price.** With a block a second it adds 43 vB to each payout of about six withdrawals. We ran the default `custody bench handover` alternately
at both commits, on an idle VM with 32 vCPUs of AMD EPYC without IFMA. Each run has a seed of its own, and a quiet seed has more overhead.

| | Overhead, vB a withdrawal | Worst 5 s p99, ms | Sweep, s |
|---|---|---|---|
| before, `a53f006` | 17.4, 18.2, 23.3 | 136, 145, 152 | 3.0, 3.0, 3.2 |
| after, `cf7df24` | 39.1, 34.4, 25.1 | 177, 156, 151 | 2.8, 3.1, 3.1 |

So the earlier target of 25 vB is now missed.
Each payout also leaves the vault one coin more, which costs 58 vB when it is spent. On ten-minute blocks the overhead stays under 2 vB.

## A payment too large for version 3

More than about 170 coins do not fit in 10,000 vB, so the recipient of such an *oversized* payout could keep any child out.

| Option | Verdict |
|---|---|
| The reserve prepays `max_fee_rate` (`7ebe2eb`) | A rich depositor took 5 to 47 million sat each time, until ten such fees were left |
| Defer the request, and merge coins for it | Not built. Such requests would wait a settlement, and a third of a vault of equal coins could no longer leave at once in a handover. A deferred request is also free, so its owner could have us merge and split for nothing |
| **Built:** with prices on, it pays the maximum and its account is charged. With flat fees it pays the usual rate | No drain in either case. With flat fees its recipient can pin it, and so delay a retirement. Only devnets have those |

That let one depositor set another's price. A whale that took the large coins and left crumbs had an honest withdrawal of 0.08 BTC quoted at 0.34 BTC, since each crumb
paid most of its value for its own input. So the second option is now built for *ordinary* amounts, those that 150 coins of a well-kept vault reach. Such a request is quoted the usual
price and deferred, and the planner merges small coins meanwhile. That gives nothing away: their makers have paid for those inputs, and no split undoes a merge.

## What we got wrong

- **Our first figures showed no difference between any of the rivals.** The benchmark moved the market just after each block, when nothing was waiting.
- **We thought that the last child need not be padded to the maximum,** since a recipient would have to overpay and then be lucky with the
  next rise. One of 600 seeds of `simulate --profile hostile-ledger` did just that.
- **A parent and its child can have different signers.** In a split between the two committees neither could submit anything, in 5 of 300 seeds. A member that cannot
  submit a child now publishes its signatures on the log (`2c774ff`).
- **We forgot orphans, twice.** A transaction that a deep reorganisation had undone got no child (`2c774ff`), and later none if the key that had signed it had retired (seed 59).
- **A move's cheap first child could stay in flight for ever,** since its key may retire before a second is due (seed 655). A move then got one child, at the maximum, which froze small ones. It now bids as a sweep does.
- **Bidding for part of a backlog leaves the rest in the reports,** where a thousand of them could hide the one payout that held back all later ones. That one is now listed first.

## Does it still stand?

Yes. These cases are not covered.

- A recipient who pins through two rises that last still makes the reserve pay for a last child.
- In a vault of less than 11 BTC a payout carries only a hundredth of the vault, or a few payouts would tie up all of it. A child then adds other coins, if there are any. With prices on, [bug 15](bugs/15-an-accepted-withdrawal-is-never-mined.md) mended that.
- A transaction that a reorganisation deeper than the confirmation depth undoes gets a child only if some of its change is unspent. Otherwise it waits for fees to
  fall, with all that descends from it. Even an unspent output does not help a payout whose recipients have spent theirs ([bug 17](bugs/17-a-stranded-withdrawal-is-never-paid.md)).
- A late deposit's move pays for its child from its own coin, or gets none. Nor does it get one if it has been evicted and its key has retired.
- None of this has run against Core, and the stand-in's version 3 is our reading of BIP 431.
