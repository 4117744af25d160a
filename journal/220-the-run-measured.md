# 220. The run, measured

**The run now has a wait and a verdict. It keeps every promise, and misses both targets:** 2,005 ms against 1,500, and a sweep of 1.28 times its limit against 1.25. One run of three met both, and one waited 13.6 s. Before today's changes it waited 3,361 ms, and its sweep took 1.71 times the limit.

The hard case misses its 900 ms too, with 1,014 and 1,035. **4,000 a second became slower:** a p99 of 2,013 ms, where [entry 205](205-the-run-at-full-size.md) had 835 in one run on quieter machines. 128 signers and 2,000 a second meet their targets by the median.

## The questions

These were written before any machine was borrowed. One host cannot answer them: 103 signers with four million coins and 20 million depositors need 180 GB, and would share 32 vCPUs.

1. **What is the run's wait, and does it keep every promise?** [Entry 205](205-the-run-at-full-size.md) has neither. Where does its time go, with the settings that `genesis assemble` gives?
2. What does each role need of processors, memory, disk and link, and how long does a signer take to restart?
3. What does passing on a lost leader's last blocks gain by itself in the hard case?
4. Once what those show has been mended: how far is each row of the targets from its figure, and what breaks first beyond them?

The smallest cluster for the first three has 143 machines and 328 vCPUs. It holds both maps of providers, which run one at a time.

## The settings

We compared the benchmark's parameters at five providers with those of `genesis assemble --network regtest --link-mbit 2000`.

| Parameter | The benchmark had | The founders get | Now |
|---|---|---|---|
| `batch_interval_ms` | 25 | 85 | 85. **This one had flattered every earlier figure across regions** |
| `seasoning_blocks`, `reorg_memory_blocks` | 4 | 64 | 64 with `--assembled`, and so on every machine here. One host's `--network providers` still has 4 |
| `sweep_patience_blocks` | 4 | 1,008 | 1,008 |
| `max_coins` | a quarter above the coins | 46,000 | as before: founders who keep four million coins must set it |
| `address_step` | half the depositors | 65,536 | as before. It stands for addresses that we have no time to open, and only adds work |
| `fee_cover_percent`, `min_deposit`, the log's budget, the replicas' timing and order | | the same | |

A devnet now calls the founders' own function, so the two cannot drift apart.

With 64 blocks the hard case's handover takes 149 s and not 42: the last deposits to the old key mature, and then their sweep is buried. [Its table](220-tables/first-east.md) shows nothing new in that time. So `--hurry` mines five more blocks a second once the sweep has settled. The load and the fault go on, and those waits count. We kept 4 on one host because every run there would otherwise take two minutes more, with a lost provider's connections held open in the relays.

## The first two loans

Each row is one run, and kept every promise unless it says otherwise. The rows with one million coins have the run's other options.

| Code | Row | Wait, ms | Median | Sweep over its limit | The log's gap at the loss | What it showed |
|---|---|---|---|---|---|---|
| `d479ecaa` | [the run](220-tables/first-run.md) | 3,361 | 1,145 | 1.71 | 451 | A tenth of honest requests were deferred, and bots kept four turns queued. One member with 32% of its time stolen stopped its sweep at the gate, on a machine that was mostly idle |
| with a leader's last blocks passed on, and a pace of 100 ms | [the hard case](220-tables/first-east.md) | 892 | 615 | 0.99 | 496 | It was 1,092 in entry 205. The slower pace and the longer batch cost 40 ms of the median, and the pace went back to 50 |
| with the gateways' first pace | [one million coins](220-tables/first-pace.md) | 18,428 | 9,107 | 1.72 | 2,570 | 620 to 840 ms until the loss. Then the pace took the longer way for a queue, and never rose again. **That gap of the log is unexplained:** the new leader's first block, of 345 kB, took 2 s |
| with the second pace, the mended gate and fewer sessions | one million coins | no verdict | | | | The benchmark took a busy ledger node's 503 for a failure. It now asks again |
| the same, with larger proposals, and no IFMA | [one million coins](220-tables/middle.md) | 1,973 | 830 | 1.37 | 586 | One window was over 1,425. One member with 27% stolen was still last for 62% of the sweeps |

After the loss exactly 67 signers and five replicas are left. So the slowest of each sets the pace, and on borrowed machines one always loses a quarter of its time.

## What we mended in the measuring

| Trouble | Mend | Gain |
|---|---|---|
| The waits came after the gateways' lists | They and the table come first | The lists no longer delay anything: they had arrived before the table was written |
| One thread parsed ten million deposits, and ran all checks | A task for each page, and a thread for each check | 20 s to check 1.1 million withdrawals, 4.8 million calls of bots and four million coins |
| Stamps, the chain and the record were read in turn, and decoded on one thread | Side by side | From the end of the load to the verdict: 156 to 183 s, where it was 223 with half as many withdrawals again. **That is no clear gain, and misses our aim of two minutes.** Reading takes 55 s and not 141, but the table 60 and not 32, perhaps since stamps are now found by halving |
| 2,000 outputs were posted in each round of the log | The window follows the log's budget: 8,000 by default | In virtual time a full block takes at most 6 rounds, not 11. **Funding is hardly shorter:** 321 s with the delays, against 240 without them before and about 450 with |
| Each instalment of the funding waited for the last | One is mined ahead | 289 s, against 321 beside another funding. That is one run each |

Our wrong guess was that the window alone held the funding back. Each signer also fetches and scans 174 full blocks, which by arithmetic takes 100 s.

## The series, at `87db655c`

We used 736 core-hours in three loans. The last had 273 machines, since the run and the other rows ran side by side on machines of their own. Each run restarted all nodes from funded folders, with a new seed. All but the run had 500,000 coins and 10 million depositors. For the west, an amendment first made its replica the leader.

**Every run kept every promise and refused nothing,** and its stages add up to the waits within 2%. Bold is the median of three. Stolen time is in percent, for the median machine and the worst. No run is left out.

| | Wait, ms | Median | Key, s | Sweep, s | Longest gap | Stolen: signers | replicas | gateways | ledgers | load |
|---|---|---|---|---|---|---|---|---|---|---|
| *the run:* target | 1,500 |  |  | 1.25 of its limit | | | | | | |
| [first](220-tables/run-1.md) | **2,005** | 777 | 1.79 | 341, or 1.33 | 807 | 2; 35 | 3; 9 | 3; 3 | 2; 5 | 6 |
| [second](220-tables/run-2.md) | 13,609 | 820 | 1.77 | 324, or **1.28** | 482 | 3; 18 | 7; 11 | 4; 9 | 2; 8 | 7 |
| [third†](220-tables/run-3.md) | 1,392 | 765 | 1.53 | 299, or 1.19 | 489 | 3; 18 | 5; 13 | 4; 5 | 2; 6 | 8 |
| *the hard case:* target | 900 | 550 | 1.6 | 33 | | | | | | |
| [east](220-tables/east-1.md) | 925 | 594 | 1.7 | 28.5 | 416 | 2; 52 | 1; 7 | 1; 3 | 1; 34 | 10 |
| [east](220-tables/east-2.md) | **1,014** | 574 | 1.35 | 28.8 | 444 | 2; 57 | 1; 5 | 0; 5 | 1; 46 | 2 |
| [east](220-tables/east-3.md) | 1,663 | 577 | 1.51 | 28.2 | 294 | 1; 54 | 1; 5 | 1; 2 | 0; 43 | 4 |
| [west](220-tables/west-1.md) | 1,092 | 514 | 1.3 | 28.3 | 583 | 1; 55 | 3; 18 | 0; 5 | 2; 44 | 16 |
| [west](220-tables/west-2.md) | 915 | 538 | 1.24 | 28.6 | 442 | 1; 42 | 1; 12 | 0; 3 | 1; 54 | 1 |
| [west](220-tables/west-3.md) | **1,035** | 531 | 1.45 | 28.8 | 378 | 1; 49 | 6; 32 | 0; 1 | 1; 53 | 1 |
| *2,000 a second, east lost:* target | 1,200 |  |  |  | | | | | | |
| [first](220-tables/rate-east-1.md) | 980 | 664 | 1.42 | 29.6 | 335 | 1; 46 | 2; 4 | 0; 26 | 1; 35 | 2 |
| [second](220-tables/rate-east-2.md) | **1,022** | 678 | 1.52 | 29.7 | 543 | 2; 43 | 2; 24 | 13; 31 | 9; 13 | 4 |
| [third](220-tables/rate-east-3.md) | 16,687 | 5,302 | 4.41 | 31.6 | 2,509 | 1; 25 | 3; 60 | 6; 22 | 0; 2 | 10 |
| *4,000 a second:* target | 900 for the p99 |  |  |  | | | | | | |
| [p99 1,396](220-tables/rate-1.md) | 2,038 | 484 |  |  | 125 | 2; 38 | 12; 18 | 0; 2 | 0; 4 | 3 |
| [p99 **2,013**](220-tables/rate-2.md) | 3,067 | 552 |  |  | 139 | 1; 33 | 8; 49 | 2; 10 | 1; 14 | 20 |
| [p99 16,747](220-tables/rate-3.md) | 22,164 | 5,537 |  |  | 217 | 1; 36 | 14; 62 | 3; 40 | 1; 29 | 3 |
| *128 signers:* target | 1,000 |  |  |  | | | | | | |
| [first](220-tables/most-1.md) | 968 | 585 | 1.51 | 27.9 | 488 | 1; 45 | 2; 3 | 1; 6 | 1; 3 | 2 |
| [second†](220-tables/most-2.md) | 855 | 565 | 1.66 | 28.6 | 201 | 2; 52 | 4; 36 | 1; 4 | 1; 46 | 2 |
| [third](220-tables/most-3.md) | **901** | 591 | 1.94 | 28.4 | 479 | 1; 52 | 5; 20 | 4; 12 | 2; 30 | 2 |
| *the hard case, made harder* |  |  |  |  | | | | | | |
| [ten signers at a quarter of their speed](220-tables/slow-1.md) | 1,138 | 629 | 1.86 | 28.9 | 616 | 1; 47 | 6; 43 | 0; 1 | 0; 26 | 3 |
| [the same†](220-tables/slow-2.md) | 912 | 547 | 1.42 | 27.4 | 302 | 2; 50 | 6; 43 | 4; 43 | 2; 5 | 2 |
| [1% of packets lost](220-tables/lossy.md) | 2,172 | 885 | 1.83 | 31.8 | 641 | 3; 41 | 1; 2 | 1; 36 | 2; 3 | 2 |
| [twice the distances](220-tables/far.md) | 1,984 | 1,079 | 2.25 | 33.2 | 899 | 3; 55 | 2; 6 | 4; 21 | 1; 8 | 14 |

† **These are flattered.** The third run's loss came 110 s into the sweep, and not 85. With 128 signers the west already led. The second run with slow signers lost the east only after its sweep.

With over 256 machines, the tunnels may delay a packet to a peer that has not been spoken to for 30 s. A cut took 3 to 7 s to put in force, and each one also reconfigured the other rows' machines. We cannot tell what that cost. The old code did not run beside it.

**Not measured:** `256bb725`, `55f34c23` and `123fc162`, which came later; a third run with slow signers; and more load than 4,000 a second, which already broke.

## Where the time goes

These are means in ms, from [the median run](220-tables/run-1.md), whose table has each phase's half, 90% and last, what the machines did, and why the last were last.

| | Typical | Slowest 1% |
|---|---|---|
| to a gateway | 39 | 67 |
| **in the gateway** | 7 | **477** |
| to the leader, and into a proposal that holds | 44 | 147 |
| its batch waits for a block | 62 | 60 |
| two rounds of votes | 278 | 331 |
| delivered, applied and synced | 26 | 53 |
| **earlier payouts** | **218** | **580** |
| the answers that sign | 89 | 96 |
| submitted and taken | 21 | 24 |
| unexplained | −4 | −5 |
| **the wait** | 779 | 1,831 |

## What stands in the way

1. **The run has no slack after its loss.** All 67 signers are needed, so a turn takes as long as the most robbed machine needs. In the second run, payouts fell to 5.6 to 8.6 a second for 45 s, which is barely the honest 2,040 withdrawals, and one member was last for a third of all sweeps. Clients were told `catching_up` 29,454 times. In the first, only the 10 s at the loss were over 1,380 ms. The levers left are to give bots nothing while honest requests wait, and `payouts_per_turn`, which we did not run.
2. **A backlog at the gateways drains slowly.** Both runs over 16 s had a replica with 60% of its time stolen. In one, 4,000 a second were paid at 2,860, with signers 80% idle and the log's longest gap at 217 ms. So the gateways' pace seems to fall further than it need. The load then also meets its own bound of 3,000 open calls for each gateway.
3. **The pace starts too low for 4,000 a second.** The first 5 s pay 3,230 to 3,400, and the slowest 1% spend 1.7 s in the gateway.
4. **The hard case.** The log's gap is 290 to 580 ms, and the median after the loss is 620 to 700. The run of 1,663 had 380 requests of its burst deferred, which `256bb725` is meant to mend. In most runs a gateway also answered `catching_up` some hundreds of times, **which is unexplained.**
5. **Lost packets break it first.** With 1%, the slowest requests' batches wait 700 ms longer for a block.
