# 117. The hard case at full size, traced

*Measured from outside, at `3cf1f59e`, by testers who wrote none of the code. This is their report. Its tracer, scripts and raw results are not in this repository.*

**The hard case misses both targets on real machines.** In three runs it waited 2.0, 1.5 and 3.3 s against 0.8, and swept in 63, 68 and 65 s against 50. "The wait" is the p99 in the worst 5 s.

- **The log's gaps are split views.** A block that reaches only some voters within 250 ms costs 900 ms, and can cost that twice. In all three runs the longest wait came in key generation, though in two the provider's loss cost nearly as much.
- **Half of the sweep is one slow machine's rests.** Without the rests it took 34 s, in one run. The ledger allows 28.
- **Five providers pay 2,000 withdrawals a second at most,** with most processors idle. Beyond that, requests are not served in the order of their arrival.
- **The thin margin's wait of 34 s did not appear.** It was 2.5 and 2.4 s.

All 13 runs kept every promise and refused nothing.

## The questions

These were written before any machine was borrowed. One host cannot answer them: there 103 signers share 32 vCPUs, which alone makes the sweep take 56 s (entry 71).

1. With a machine for each node, **where do the wait and the sweep spend their time,** and how far are they from what this hardware allows? Entry 86 measured 1.9 s and 58 to 64 s, and could explain neither the gaps in the log nor what limits the sweep.
2. With a provider gone, 450 requests a second, and only about 70 of the old key's 100 signers up, one shared host waited 34 s and acknowledged nothing for ten. **Is that real on real machines, and why?**
3. At five providers, **how many withdrawals are paid a second,** what limits that, and does the federation recover from a surge whose clients retry?
4. What do **real links and disks** cost: 100 Mbit/s, 0.5% loss and 1,000 operations a second?
5. What is left with no delays, which is **the pure cost of computing?**

The smallest cluster that can answer has 117 machines: 2 vCPUs for each of 103 signers, 7 replicas and 5 gateways, and 8 each for the ledger and the load.

## The machines

The code was `3cf1f59e` with a tracer. We held the machines for 38 minutes, which was 155 core-hours.

They were AMD EPYC with IFMA. **Processors differ between such machines:** a nonce took from 5 to 13 µs. The hosts' other tenants took 0.15 of the median signer's 2 vCPUs, and over 1 of the worst one's. Which machines suffered changed within minutes.
**Traffic went through tunnels** on the same vCPUs, with an MTU of 60,000 bytes and BBR, and the delays were simulated. The one ledger was 2 ms from every node.

Each federation was funded once without delays, and every run restarted all nodes from those folders. Clocks were up to 118 ms apart, so the traces were put on the ledger's. Hops are good to about 10 ms.

## The hard case

The runs lost the west, the east and the west, 18 to 20 s after activation and for good. The third burst began within about 0.2 s of the loss. Cells list the three runs.

### How long it took, and the limit

| | Took | Limit | How the limit is counted |
|---|---|---|---|
| The wait, ms | **2,019; 1,454; 3,281** | 440 to 470 | the delays alone without that provider: two rounds of the log and one of signing (entry 70). Today's engine needs 1,030 at the loss (entry 69) |
| The median wait, ms | 899; 770; 757 | 275 before the loss, then as above | the same. Applying and syncing add about 10 |
| Key generation, s | 2.9; 2.4; 4.1 | about 1.1 | three rounds of the log from Asia at 330 ms, and one of signing. A member computes for 0.1 s |
| The sweep, s | **62.6; 68.3; 65.0** | **28** | 28.3 MvB, at a block of 1 MvB a second |
| that, if the ledger set no limit | | 5 | its 760 to 783 s of arithmetic, on the 160 vCPUs that are left. With one thread a signer, as today, it is 10 |
| The handover, s | 78; 84; 81 | about 40 | the two above, and the 11 s from the last sweep to retirement |

### When the machines finished

Each cell is half of the machines, 90%, and the last.

| Phase, s | Run 1 | Run 2 | Run 3 | Long tail |
|---|---|---|---|---|
| *From the last approval* | | | | |
| posted its dealing | 0.28, 0.30, 0.33 | 0.37, 0.39, 0.44 | 0.25, 0.27, 0.34 | under 0.1 |
| posted its verdict | 2.06, 2.11, 2.19 | 1.63, 1.73, 1.77 | 3.10, 3.27, 3.55 | up to 0.3 |
| proved its share | 2.67, 2.72, 2.80 | 2.19, 2.21, 2.31 | 3.97, 4.00, 4.11 | 0.1 |
| read the activation | 3.15, 3.17, 3.42 | 2.59, 2.61, 2.65 | 4.39, 4.41, 4.53 | up to 0.3 |
| *From activation* | | | | |
| its last sweep was taken, of the first 99% of coins | 61.5, 62.5, 62.7 | 67.4, 68.2, 68.5 | 64.2, 64.8, 65.2 | 0.2 to 0.4 |
| the same for the coins, and not the machines | 31.4, 57.1, 64.2 | 32.5, 61.0, 70.5 | 31.1, 58.2, 67.0 | 7 to 10 |

**The machines have hardly any tail, because every step waits for the slowest.** The last tenth of the coins would take 6 to 7 s at the pace of the rest.

### Single requests

These are means in ms, over the middle fifth of the waits and over the slowest 1%.

| Hop | Typical | Slowest 1% |
|---|---|---|
| client to a gateway | 6; 38; 10 | 22; 59; 13 |
| to the leader that proposes it | 46; 19; 40 | 54; 45; 42 |
| **until it is in a proposal that holds** | 197; 170; 150 | **928; 358; 1,914** |
| its batch waits for a free turn, or for the next block | 59; 28; 57 | 29; 421; 431 |
| notarized | 191; 188; 179 | 238; 185; 185 |
| finalized | 116; 113; 114 | 108; 102; 64 |
| delivered to the lead | 13; 12; 11 | 87; 15; 116 |
| applied | 10; 6; 6 | 36; 11; 21 |
| synced | 3; 2; 1 | 6; 3; 3 |
| earlier payouts are signed | 72; 11; 6 | 281; 61; 314 |
| sessions that stalled | 0; 0; 0 | 34; 0; 0 |
| asked, until the answers are in | 178; 175; 178 | 139; 153; 144 |
| added up, and the ledger takes it | 0; 0; 0 | 0; 0; 0 |
| **All** | **889; 761; 754** | **1,964; 1,414; 3,245** |

| Requests sent | Median, ms | p99 |
|---|---|---|
| in key generation, with its burst | 1,394; 970; 2,706 | 2,015; 1,424; 3,301 |
| in the sweep, between bursts | 635; 507; 522 | 958; 740; 737 |
| around the loss, with its burst | 1,063; 896; 807 | 1,752; 1,445; 1,363 |
| after the loss | 725; 752; 717 | 1,059; 1,149; 1,047 |

### What the machines did, until 90% of the coins were swept

Shares are of a median machine's vCPUs, and ranges are over the three runs.

| | Signer | Replica | Gateway | Ledger, of 8 vCPUs |
|---|---|---|---|---|
| the sweep's arithmetic | 7% | | | |
| our other threads | 6 to 7% | 11% | 7% | 12 to 13% |
| the rest of its load, which is mostly tunnels | 9% | 22 to 25% | 9% | 8% |
| stolen by other tenants | 7 to 9%; at worst 56 to 62% | 14 to 26% | 2 to 7% | 0% |
| **idle** | **70%** | 40 to 50% | 75 to 85% | 80% |
| threads that wait for a processor, on average | 0.09 | 0.6 | 0.05 to 0.1 | 0.15 |
| the disk was busy | under 1% | 5% | under 1% | under 1% |
| sent; received, MB/s | 1.9; 3.5 | 1.8; 0.55 | 0.23; 0.26 | 150; 6.5 |

A signer always had a sweep of its own under way. **It waited for nonces for 47 to 52% of the time, and for answers for 43 to 45%.** Trials and failed sessions took 5 to 7%, and adding up 1 to 2%.
Each such wait took 0.8 to 0.9 s, of which distance is at most 0.25. Unsigned sweeps filled 4 to 6 of the planner's 8 MvB, so neither the log nor planning held the sweep back.

### Why the last ones were last

| Phase | Why |
|---|---|
| Dealings, proofs, activation | *Distance, or a slower machine.* The last were mostly in Asia and the south, or had their processors stolen |
| Verdicts | *Waiting for others.* The dealings and the burst make blocks of 0.3 to 0.7 MB, whose views failed in all three runs |
| Every sweep | *A slower machine.* In runs 1 and 2, two members were the last to answer in 68% and 59% of all sweeps |
| The last tenth of the coins | *A fault.* 45 to 63% belonged to lost coordinators, against 15 to 18% before. Stand-bys do their own work first, so those waited 16 to 19 s at the median. It cost 1 to 2 s |
| The slowest requests | *Waiting for others:* a failed view, and then the full payouts that had piled up behind it |

## The gaps in the log

A voter gives a leader 250 ms. Suppose that three or four of seven give up, and the others have voted for the block. With two replicas lost, one is enough. **Neither side then has a quorum, and all wait for the view's timeout of 900 ms.**

The eleven runs with delays and today's timeouts had 27 such slow views, and every gap of over 700 ms was one or two of them. Entry 86's gaps had the same lengths.

| Views | Cause |
|---|---|
| 11 | The block had 100 to 710 kB. In two that we looked at, far voters heard other replicas' votes for it in time, and the leader's own only after 300 to 700 ms. We take it that this queues behind the block |
| 11 | The block was small, and its leader proposed 110 to 190 ms after the view had begun elsewhere |
| 2 | The leader was cut off with its block half sent |
| 3 | The next leader had proposed early, on top of the split block. Nobody gave up after 250 ms, so **the gap grew to over 2 s** |

Europe led 18 of the first 24. Its blocks usually have about 160 ms to spare, and 100 at 1,500 requests a second.

A slow leader also fails without a split. The west's lost up to 1.4 of its vCPUs to other tenants, and 27 of its 49 views failed before the loss in run 1, and 14 of 65 in run 2. Each failure stops early proposals for 64 views.

## What limits the sweep

A coordinator signs one sweep at a time, with a fixed quorum. So each member is in 67% of all sessions, and in 84% after the loss, and **the slowest member sets everyone's pace.** It is left out only once it is a second, and four times the others' time, late.

The sweep's thread rests for four times as long as it was kept off its processor, up to three times its work. That was meant for a shared host, but stolen time counts too.
In each 2 s the busiest such thread computed for 20% of the time, was kept waiting for 22%, and **rested for 37%,** not counting late wake-ups. The median one computed for 13%.

Two trials had run 3's seed and fault, one run each, with these switches.

| | Sweep, s | Coins a second before the loss; in its first 5 s; after | Median wait between bursts, ms | Wait, ms |
|---|---|---|---|---|
| today, three runs | 63 to 68 | 9,200 to 9,800; 3,100 to 4,800; 6,800 to 7,600 | 507 to 635 | 1,454 to 3,281 |
| **no rests** | **34.1** | 16,400; 7,700; 15,200 | 700 | 2,808 |
| that, two sweeps at once, members 250 ms behind left out, and 500 ms for a leader of the log | 33.2 | 16,700; 6,900; 16,500 | 686 | 1,387 |

Without rests the sweep runs at nearly the ledger's pace, so the other changes had little to gain. The faster sweep cost the median wait 50 to 190 ms before the loss, and nothing after it. We did not try it on one host, for which the rests were made.

With 500 ms for a leader no view split, and key generation took 1.9 s. The loss then left a gap of 854 ms, against 550 to 625 when no view splits. Three of the eleven other runs had no split either, so one run proves little.

## The limits

These are **one run each,** at 67-of-100 with 60,000 coins and 2 million depositors.

### The thin margin

The load averaged 450 a second, with bursts of about 2,000. The west was cut off, and about 20 s later a handover replaced its 20 signers. Eighteen newcomers shared machines with old members. Nine more old members were killed 4 to 5 s after activation, for 18 s.

| | Old members that sign | Wait, ms | Median | Key, s | Sweep, s | Longest time without an acknowledgement, s |
|---|---|---|---|---|---|---|
| as above | 71 | 2,529 | 1,031 | 2.5 | 11.6 | 1.4 |
| also three that withhold their answers, two absent newcomers and 100 Mbit/s | 68 | 2,400 | 901 | 7.1 | 17.0 | 1.3 |

**Neither the 34 s nor the ten silent seconds came.** In both runs the longest wait was a split view under a burst, before the nine were killed or just after their restart. While they were down, no request waited over 1.7 s.
In the second run, trials and failed sessions took 43% of the coordinators' time.

We did not trace the shared host. We suppose that so thin a margin makes every poll and session wait for nearly the slowest signer, which there is starved. Here payouts also went over to the new key about 10 s after activation, which a slow sweep would put off.

### A steady load

| Requests a second | Paid a second | Median wait, ms | Worst 5 s, ms | vCPUs of our threads: signer; replica; gateway |
|---|---|---|---|---|
| 500 for 30 s | 500 | 552 | **2,981,** from one gap of 2.2 s; otherwise under 790 | 0.07; 0.29; 0.31 |
| 1,500 | 1,500 | 630 | 998 | 0.09; 0.33; 0.48 |
| 3,000 | **2,000,** and less during gaps | 9,399 | 39,652 | 0.15; 0.38; 0.63 |
| 500, with 8,000 for 10 s | 1,740 to 2,020 | 15,557 | 49,684 | 0.17; 0.40; 0.62 |

**The limit is 282 withdrawals in a payout, and one payout in each turn of 140 ms.** The round trip to a quorum is 120 of those. Without the west a turn takes 180 ms, which would allow under 1,600.
The log had a devnet's budget of 8 MB a second, and a request takes about 250 bytes of it. A budget for links of 100 Mbit/s would, by arithmetic, end near 1,300 a second.

**It recovers.** The surge's backlog was served at the full rate, 42 s after the surge ended, and the median was then 548 ms again. The load kept at most 3,000 calls open to each gateway, so much of the backlog waited in the client.

### Real links and disks, and no delays

Both had the three bursts, and lost no provider.

| | Wait, ms | Median | Key, s | Sweep, s |
|---|---|---|---|---|
| 100 Mbit/s for each signer, 0.5% loss between providers, 1,000 operations a second on every disk | 1,303 | 804 | 1.8 | 9.5 |
| no delays, with the timing for regions | 409 | 184 | 0.74 | **12.0** |

**Lost packets seem to cost the most,** though we changed all three at once. A payout needs all 67 answers, and they took 239 ms against about 145. Signers used a quarter of their links. Replicas wrote 530 times a second, and no view failed.
Packets of 60,000 bytes flatter this, and the replicas' links had no cap.

**With no delays the sweep is no faster.** A near quorum makes the sweep give way to payouts, and the median signer's thread stood at that gate for 38% of the time while it computed for 8%.
Between bursts a wait was 130 ms: 49 for a block, 14 of consensus, 15 to deliver, apply and sync, 33 to sign and 13 at the ledger. Replicas then wrote 1,070 times a second.

## Ranked

| The slowest 1% of waits, 2,208 ms on average | Share | Of a typical wait, 801 ms |
|---|---|---|
| 1. Waiting for a proposal that holds: split and failed views, and a lost leader's turns | **48%** | 21% |
| 2. Waiting for a free turn, and for earlier payouts | **23%** | 10% |
| 3. The log's two rounds of votes | 13% | **37%** |
| 4. The round trip that signs | 7% | 22% |
| 5. Delivering, applying and syncing | 4% | 3% |
| 6. Reaching the leader | 4% | 7% |

| The sweep, 65 s on average | s | Share |
|---|---|---|
| 1. Rests on the slowest machines, which every quorum waits for. This is by the one trial | 31 | **48%** |
| 2. The ledger's blocks | 28 | 43% |
| 3. Sessions that the loss spoilt | 2 to 3 | 4% |
| 4. The start, the end, and the planner's window: 8 MvB that take 9 s to settle | 3 to 4 | 5% |

| The rate, 2,000 a second | Share of the limit in use |
|---|---|
| 1. One payout of 282 in each turn | **100%** |
| 2. A gateway's 2 vCPUs, with its tunnels | 49% |
| 3. A replica's, which sends 14 MB/s. That is more than 100 Mbit/s | 46% |
| 4. A signer's | 20% |

## Bugs

None broke a promise.

1. **A split view waits 900 ms, though its votes already show that it cannot succeed.** An early proposal on top of it waits as long again. That needs no fault: it came at an even 500 requests a second.
2. **The sweep's rests mistake stolen time for competition.** They halved the sweep's pace while the median signer was 70% idle, and a member that takes four times as long as the rest stays in every quorum.
3. **Under overload, an early request can wait the longest.** At 3,000 a second, one from the first 5 s waited 50 s, while all from the last 5 s were paid within 24. It is deferred, backs off, and has no claim to its place.
   Clients were told `awaiting_signatures` 251,000 times for 90,000 requests, and 55,000 deferrals went through the log.
4. **A queue of payouts raises the sessions for each from 5 to 12,** though the first lead is at work. We take those for stand-bys'.
5. **`bench handover --attach` subtracts the load's clock from the ledger's.** That was up to 11 ms of each wait here, but other machines' clocks were off by up to 83.
