# 77. Series under earlier rules

These were the figures of [the performance page](../docs/performance.md) until [rules 3 was measured](77-rules-3-measured.md). They stand as they were written, with their own time's targets. [Entry 26](26-measuring-waits.md#earlier-series-on-one-host) has still older ones.

Syncing to disk and all of every signer's checks were on, and every run that finished kept every promise. None refused a request, apart from the deliberate overload. Each had a new seed, or each pair, unless the text says otherwise, and no table leaves out a run of its series.
"One host" is a virtual machine with 32 vCPUs (AMD EPYC) that ran nothing else. *Stolen* is the processor time that its physical host's other tenants took, over the whole of a run, which was about 40 s by default.

In these runs signers made a sweep's nonces ahead, and kept them in a *stockpile*. They [no longer do](bugs/44-restored-memory.md), so later sweeps resemble those with `--warm-up 0`.

## On one host, without IFMA

`custody bench handover` is 43-of-64, with 40,000 coins, 2 million depositors and a bursty 50 withdrawals a second. The hosts had 126 GiB of memory and **no AVX-512 IFMA**, so these runs show nothing of
what [`eightfold`](02-curve-arithmetic.md) gains. Our targets for 128 signers, for 400,000 coins and for the steady rate were set for a host that has it. Each commit was built with `cargo build --release --locked`, and two commits ran in turn.
A pair shared its `--seed`, but did not send the same number of requests. Bold figures miss a target.

### Against `7ebe2eb`

| Seeds 511 to 513, and 521 to 523 | `7ebe2eb` | `d9ec6fa` | `7ebe2eb`, `--burst 800` | `d9ec6fa`, `--burst 800` |
|---|---|---|---|---|
| wait p99 in the worst 5 s, ms | 143, 139, 142 | 173, 125, 132 | 229, 257, 227 | 167, 199, 207 |
| wait p99, ms | 137, 129, 117 | 169, 120, 124 | 224, 253, 225 | 164, 192, 203 |
| wait p50, ms | 81, 73, 74 | 84, 73, 74 | 99, 101, 101 | 82, 84, 88 |
| key generation, s | 0.33, 0.34, 0.32 | 0.35, 0.33, 0.35 | 0.36, 0.40, 0.34 | 0.33, 0.38, 0.33 |
| sweep, s | 3.0, 2.9, 3.0 | 3.3, 3.1, 3.2 | 3.6, 3.7, 3.5 | 3.8, 3.6, 3.6 |
| requests sent | 1,423, 1,257, 1,331 | 993, 1,019, 999 | 3,430, 3,266, 3,360 | 3,153, 3,876, 3,896 |
| overhead, vB a withdrawal (target 25) | 16.7, 19.3, 17.3 | **41.7, 28.2, 37.0** | 5.9, 6.4, 6.5 | 8.4, 7.3, 7.6 |
| the handover's overhead, thousands of vB | 33.7, 33.7, 33.5 | 33.1, 33.7, 33.2 | 33.4, 33.3, 33.3 | 32.8, 32.7, 33.1 |
| largest signer, MiB | 140, 140, 141 | 166, 166, 166 | 141, 138, 141 | 162, 160, 162 |
| all nodes' CPU in the run, s | 388, 359, 368 | 341, 354, 359 | 368, 386, 382 | 361, 378, 377 |
| the log's growth, kB a second | not reported | 58, 54, 53 | not reported | 75, 79, 80 |
| a signer receives, MB | not reported | 18.7, 19.0, 18.9 | not reported | 19.6, 19.8, 19.8 |
| stolen, s | 0, 1, 2 | 5, 0, 1 | 1, 8, 2 | 3, 1, 0 |

| Seeds 531 to 533, and 541 to 543 | `7ebe2eb`, `--signers 128` | `d9ec6fa`, `--signers 128` | `7ebe2eb`, `--coins 400000 --warm-up 0` | `d9ec6fa`, the same |
|---|---|---|---|---|
| wait p99 in the worst 5 s, ms | 1,021, 791, 1,002 | **756, 541, 787** | 393 | 155, 173, 177 |
| wait p50, ms | 121, 101, 105 | 96, 95, 100 | 94 | 88, 81, 81 |
| key generation, s | 2.0, 1.5, 1.8 | 1.8, 1.6, 1.7 | 0.42 | 0.41, 0.43, 0.35 |
| sweep, s | 10.0, 8.8, 9.8 | 9.3, 8.5, 10.9 | 80 | 73, 69, 75 |
| requests sent | 1,140, 811, 1,124 | 834, 826, 1,385 | 3,378 | 3,031, 3,199, 4,322 |
| overhead, vB a withdrawal | 20.9, 28.1, 27.6 | 37.9, 36.4, 26.1 | 24.6 | 35.0, 31.5, 25.2 |
| largest signer, MiB (target 256) | 150, 151, 151 | 165, 164, 160 | 221 | 237, 229, 229 |
| all nodes' CPU in the run, s | 878, 734, 780 | 780, 750, 835 | 2,738 | 2,549, 2,455, 2,685 |
| the log's growth, kB a second | not reported | 107, 109, 109 | not reported | 42, 43, 45 |
| a signer receives, MB | not reported | 21.0, 21.1, 21.5 | not reported | 182, 181, 182 |
| stolen, s | 11, 1, 3 | 0, 0, 2 | 7 | 9, 1, 17 |

For lack of time the older code ran only once with 400,000 coins, so that comparison shows only a direction.

- **Bursts and large committees wait less.** The median of the worst 5 s fell from 229 ms to 199 with bursts, and from 1,002 to 756 with 128 signers, where the target is 400. In the default run the ranges overlap, and the sweep is about 0.2 s longer.
- **Withdrawals cost more in fees.** Overhead in the default run has doubled. Part of that is chance, since the newer code drew a quarter fewer requests, but it also rose by 15% to 42% with bursts. Every payout now has
  [a second change output](08-raising-a-fee.md). The handover's own fees are unchanged, at 4.6 million sat.
- **A signer needs 21 to 26 MiB more** at 64 members, which fits [the price of its allocator](24-cost-of-a-request.md#third-attempt).
- **No more work is done ahead.** All nodes' CPU counts from their starts, and did not rise.
- **The log has not shrunk by the third that we wanted.** It used to grow by 41 kB a second at rest, which we did not measure again. In the long runs with 400,000 coins it grew by 37 to 40 besides the ceremony, and reports were still 15.5 of those.
  Of what a signer receives in the default run, 8.8 MB come from the ledger.

### Against the baseline

The [baseline](26-measuring-waits.md#the-baseline) is the first commit at which the benchmark passed. These pairs had seeds 551 to 553, and a host from which more was stolen.

| | Target | `0d1fd4a` | `d9ec6fa` |
|---|---|---|---|
| wait p99 in the worst 5 s, ms | 300 | 393, 416, 307 | 136, 246, 176 |
| wait p99, ms | 250 | 347, 373, 261 | 131, 209, 162 |
| wait p50, ms | | 107, 136, 112 | 81, 86, 84 |
| worst wait, ms | | 395, 422, 331 | 149, 272, 190 |
| key generation, s | 1.5 | 0.43, 0.39, 0.41 | 0.35, 0.45, 0.39 |
| sweep, s | 7.8 | 10.0, 10.9, 10.0 | 4.0, 5.4, 4.3 |
| requests sent | | 1,093, 1,505, 1,069 | 925, 1,509, 1,067 |
| overhead, vB a withdrawal | 25 | 22.7, 14.0, 21.5 | **37.6**, 20.7, **38.7** |
| signers' CPU in the handover, s | | 315, 313, 301 | 131, 148, 135 |
| all nodes' CPU in the run, s | | not reported | 403, 448, 413 |
| largest signer, MiB | 256 | 136, 135, 138 | 172, 160, 171 |
| stolen, s | | 15, 34, 17 | 8, 109, 39 |

The median of the worst 5 s fell from 393 ms to 176, and the sweep from 10.0 s to 4.3. The sweep gained mostly by [making nonces ahead](21-nonces-and-priorities.md), which moves CPU out of the handover
and does not save it. The price is 48% to 80% more overhead for each withdrawal, and 26 to 36 MiB. The sweep's target is twice its arithmetic: 2 × 3.12 ms × 40,000 ÷ 32 on this kind of host.

### Among greedy parties

These are [`custody chaos --profile greedy --seed N`](../docs/testing.md#fault-tests) at `d9ec6fa`, for seeds 1 to 3. Each ran beside its control, with 16 vCPUs for each. Every run passed, and every honest withdrawal was accepted.

| | Five greedy parties | `--control` |
|---|---|---|
| wait p99 in the worst 5 s, ms | **1,784, 2,541, 1,797** | 395, 395, 424 |
| wait p50, ms | 895, 836, 877 | 324, 325, 331 |
| longest key generation, s | 6.3, 8.1, 8.6 | 1.1, 1.1, 1.1 |

That is 4.2 to 6.4 times the control, where the target is twice.

### Not measured again at `d9ec6fa`

These two are from just before `04a4b9d`, on the same kind of host.

| Options | Target | Measured |
|---|---|---|
| [`--steady 30 --rate 8000`](24-cost-of-a-request.md#where-the-limit-is) | a p99 of 1 s at 20,000 a second | 730, **1,167** and 691 ms at **8,000** a second |
| [`--steady 60 --rate 1000 --surge 16000 --on-503 retry`](23-client-and-overload.md#why-the-seconds-are-uneven) | the worst second accepts 80% of the best rate | **59%**, 82%, **78%**. The means were 9,710 to 10,398 a second, every request was paid, and waits were normal within 2 s of the backlog's end |

[The journal](26-measuring-waits.md#earlier-series-on-one-host) has the older runs, which include absent members, floods, failures in mid-sweep and smaller committees. The two charts are from those, at `866a471`.

![Waits through a handover](../docs/waits.svg)

That is the median of five runs, whose worst 5 s was 152 ms. At rest the slowest wait is about 105 ms, of which 85 are the batch interval. It is a little
higher before the rotation, while the signers, just funded, are making their nonces.

![Growth](../docs/growth.svg)

## A machine for each node

Each of 67 signers, 4 replicas and 2 gateways had a virtual machine with 2 vCPUs (AMD EPYC), in
[four regions](27-real-machines.md#the-machines). The ledger had one with 8 and the benchmark one with 4, both in the east. Traffic went through tunnels on those vCPUs, and the round trips of 70 to 210 ms were simulated.
The MTU was 60,000 bytes unless a row says 1,500. Congestion control was BBR, which is that kernel's default. Caps applied to every machine but the ledger's and the benchmark's. Machines' speeds vary, and their clocks differ by some tens of milliseconds.

Each run is `custody bench handover --attach DIR` on [a new federation](../docs/testing.md#across-hosts), made with `--regions --link-mbit 100`, or 20 under that cap. That gives the log the budget that `genesis assemble` derives, and sets
`batch_interval_ms` to 25, as [the guide](../docs/operating.md) advises. **The checker found no broken promise, and nothing was refused.** Targets are in brackets, and bold figures miss them.

| Conditions | Commit | Worst 5 s p99, ms | Worst wait, ms | Key generation, s | Sweep, s | Overhead, vB |
|---|---|---|---|---|---|---|
| delays only, MTU 1,500 | `d9ec6fa` | **801**, **593**, **736** (480) | 808, 619, 760 | 2.1, 2.2, 2.6 | 5.4, 3.8, 4.0 | 29, 44, 23 |
| delays only | `8f01fc1` | **491**, 464, 453 (480) | 495, 469, 460 | 2.2, 2.3, 2.1 | 3.1, 3.2, 3.1 | 28, 32, 28 |
| the replicas within 20 ms of one another and of the east | `8f01fc1` | 283, 322, 297 (330) | 300, 329, 300 | 1.8, 1.8, 1.8 | 2.4, 2.5, 2.4 | 42, 33, 41 |
| the same, with `batch_interval_ms` at 85 | `8f01fc1` | 329 | 330 | 1.7 | 2.5 | 33 |
| 86-of-128 | `8f01fc1` | 510, 508, 473 (700) | 517, 530, 475 | 8.6, 8.6, 8.7 | 3.3, 3.3, 3.2 | 37, 21, 31 |
| the eastern replica, a leader, paused | `8f01fc1` | **920**, **861**, **817** (750) | 953, 947, 847 | 2.1, 2.1, 2.1 | 6.3, 6.3, 6.4 | 15, 13, 14 |
| the eastern replica killed | `8f01fc1` | **891**, **939**, **943** (750) | 895, 949, 943 | 2.2, 2.1, 2.1 | 6.5, 6.2, 6.4 | 11, 11, 10 |
| the western replica, the other leader, paused | `8f01fc1` | **962** (750) | 977 | 2.2 | 6.2 | 16 |
| near replicas, with a leader paused | `8f01fc1` | **1,022** (750) | 1,092 | 1.8 | 3.7 | 41 |
| both keys' eastern payout leads paused | `8f01fc1` | 692, 702, 696 (750) | 712, 723, 724 | 2.2, 2.1, 2.2 | 6.3, 6.2, 6.1 | 30, 21, 28 |
| both killed | `8f01fc1` | 532, 462, 460 (750) | 553, 479, 476 | 2.2, 2.0, 2.0 | 6.5, 5.4, 4.6 | 39, 28, 23 |
| the eastern gateway paused | `8f01fc1` | 502, 473, 469 (750) | 517, 490, 479 | 2.2, 2.2, 2.2 | 3.2, 3.0, 3.1 | 25, 19, 37 |
| the eastern gateway killed | `8f01fc1` | 558, 456, 497 (750) | 561, 464, 503 | 2.2, 2.2, 2.2 | 3.1, 3.1, 3.1 | 30, 29, 25 |
| 100 Mbit/s, with `--deposit-burst 40000` | `d9ec6fa` | 662†, 637 (700) | 679, 684 | 5.5, 2.1 | 7.5, 6.0 | 29, 32 |
| | `71b9805` | 633 (700) | 646 | 2.1 | 6.2 | 20 |
| | `43bae23` | **728** (700) | 729 | 2.1 | 6.5 | 30 |
| 100 Mbit/s | `d9ec6fa` | 561† | 582 | 5.3 | 5.8 | 33 |
| 20 Mbit/s | `71b9805` | **2,118**, 1,971, 1,566 (2,000) | 2,119, 2,104, 1,570 | 6.5, 6.4, 6.3 | 15.0, 15.3, 13.6 | 28, 32, 41 |
| | `43bae23` | 1,645, 1,916 (2,000) | 1,684, 1,919 | 6.2, 6.0 | 16.5, 15.5 | 44, 26 |
| 20 Mbit/s, MTU 1,500 | `d9ec6fa` | 1,205, 1,350 (2,000) | 1,223, 1,399 | 7.0, 6.9 | 12.1, 12.9 | 20, 37 |
| `--flood 21` | `8f01fc1` | 642 | 750 | 2.1 | 7.7 | 36 |
| one member paused from before the proposal until activation | `8f01fc1` | 445 | 452 | 5.1 | 5.8 | 33 |
| 15 members paused in that way | `8f01fc1` | 550 | 558 | 6.7 | 6.8 | 23 |
| the west cut off, MTU 1,500 | `d9ec6fa` | 1,014 (1,200) | 1,027 | 2.1 | 9.9 | 8 |
| 1% loss and 5 ms of jitter, MTU 1,500 | `d9ec6fa` | **986** (850) | 995 | 2.9 | 7.4 | 32 |
| disks at 500 operations a second | `d9ec6fa` | **766**† (600) | 804 | 6.8 | 6.4 | 17 |
| | `71b9805` | **711** (600) | 715 | 2.7 | 4.6 | 21 |
| the same, before early proposals | `bc88275` | 588 (600) | 601 | 2.5 | 4.6 | 23 |

† One to five signers' machines had been lost, so the ceremony waited for them. In the first such run a gateway's had been lost too.

- [The journal](35-four-regions.md#where-the-misses-come-from) traces the misses. With an MTU of 1,500 bytes, the one ledger's link overflows in the sweep, though the third run's peak was in the ceremony; at rest the slowest waits are 400 to 445 ms. Without a leader of the log they stay near 700 ms.
  Each fault struck within a second of activation. The cut lasted until the old epoch had retired, and the other faults for good.
- **Key generation takes about 2.2 s, where it took 1.2 at `fe0fad2`.** Those runs had a budget of 8 MB a second; on this budget it took 2.3 s then too. The sweep took 4.2 to 4.4 s then.
- **Overhead is over its target of 25 vB in most runs.** [Early proposals](15-leading-the-log.md#again-on-the-byte-budget) make about half as many payouts again, and it was 20 to 25 vB before them.
- **Slow disks and loss are worse than in the older runs below.** The loss is not comparable, since small packets are many more. The replicas' disks are at their limit, and [early proposals seem to make that worse](35-four-regions.md#where-the-misses-come-from).
- With delays only the log grew by 43 to 49 kB a second, ceremony included, of which reports were 15. A signer received 17.6 MB: 8.8 from the ledger, 7.6 from its peers and 1.2 from the log.
- **Four runs gave no figures:** [three when machines were lost](35-four-regions.md#what-failed), and a third at 20 Mbit/s that had finished its handover when our time on the machines ran out.
- On a machine of its own, [a gateway takes](35-four-regions.md#what-one-machine-can-follow) 7,000 requests a second with 2 vCPUs, and 10,000 with 8. A request costs it 190 µs, a replica about 55, and a signer 17.

There was one ledger, in the east. That hides ledger nodes that disagree about the mempool or the tip, and the time that a transaction needs to spread among them.

**These rows are from the older `a2cc236`,** before the log had its budget, with that time's client and targets. The benchmark then shared the ledger's machine.

| Conditions | Worst 5 s p99, ms | Worst wait, ms | Key generation, s | Sweep, s | Longest gap in the log, s |
|---|---|---|---|---|---|
| 100 Mbit/s | 659, 590, **820** (700) | 660, 633, 841 | 2.1, 2.1, 2.3 (3) | 5.8, 6.5, 5.7 (8) | 0.2, 0.2, 0.2 |
| 1% loss, and 5 ms of jitter | 754 (850) | 807 | 2.3 | 5.7 | 0.4 |
| disks at 500 operations a second | 588 (600) | 588 | 1.6 | 4.3 | 0.3 |
| the west cut off, with a gateway and one of the log's two leaders | 1,096 (1,200) | 1,116 | 1.4 | 9.0 | 1.1 |
| Asia cut off | 479 (1,200) | 516 | 1.4 | 5.9 | 0.2 |
| Europe cut off | 646 (1,200) | 658 | 1.4 | 8.3 | 0.3 |
| all four replicas lose power, and their unsynced writes | 5,764 | 5,951 | 1.3 | 11.0 | 4.7 |
| one member paused from before the proposal until after activation | 480 | 486 | 3.3 | 5.2 | 0.2 |

- A cut began within about a second of activation, and lasted until the old epoch had retired. As a leader of the log came back,
  which is after the span that the table covers, requests waited up to 1.5 s.
- The replicas lost power one after another, in the two seconds after activation, and were running again within two more.
- The paused member had its share within a second of waking. In that run the rotation was approved 11 s later than in the others, and we did not look into why.

**On one site**, with no delays, the last runs are those of [the older `866a471`](27-real-machines.md#results).

| | Wait p99, ms | Worst 5 s p99, ms | Worst wait, ms | Key generation, s | Sweep, s |
|---|---|---|---|---|---|
| one site, at `866a471` | 153, 190, 157 (250) | 167, 195, 163 (300) | 188, 199, 167 | 0.70, 0.63, 0.57 | 1.3, 1.3, 1.4 (5) |

Overhead there was 21, **27 and 31** vB a withdrawal, the last two in handovers with few bursts. When all signers and all replicas lost power in
mid-sweep, and their unsynced writes with it, no promise was broken and the worst wait was 3.2 s.

## Slow ledgers, and runs on the bridge

`custody bench vault`, five seeds, in virtual time with ideal signers and a reserve of 800 BTC, from before the fixes of the numbered bugs. Each figure is the worst, and nothing was refused.
[testing.md](../docs/testing.md#other-benchmarks) describes the scenarios, and [the journal](07-planner.md) the designs that lost.

| Scenario | Requests | Batch interval | Wait p99 | Overhead, vB | Also |
|---|---|---|---|---|---|
| `slow-blocks` | 12.6 million | 10 s | 6.0 s | 0.64 | 1.9 vB with deposits, whose merges count |
| `full-blocks` | 2.5 million | 10 s | 10.0 s | 1.55 | 99% of the coins swept in 7 blocks |
| runs, a block a second | 0.6 million | 85 ms | 106 ms | 14, or 118 on equal coins | |
| runs, 20 s | 3.6 million | 333 ms | 353 ms | 9, or 25 | |
| runs, 10 minutes | 19.6 million | 10 s | 10.0 s | 1.9, or 5.0 | |
| `quarter` | 1.9 million | 10 s | 10.0 s | 2,504, nearly all of it 40 deposits' merging | 40,623 coins become 58,203, besides 92,245 young ones |

A handover of 40,000 coins takes 2.3 million vB, so 0.023 BTC for each sat/vB. About 34,000 vB of that are not inputs, or 80,000 to 100,000 with ten-minute blocks.

## Where a sweep's processor time went

In the first 2.6 s of one sweep, on older code, the nodes kept 26 of the 32 vCPUs busy, by their threads' counters in `/proc`. That run's worst 5 s
was 159 ms, and its sweep 3.8 s.

| Signers' background threads | Their main threads | Their followers | Their other threads | Replicas | Ledger | Gateways and load |
|---|---|---|---|---|---|---|
| 64% | 17% | 5% | 4% | 6% | 3% | 1% |

## Targets that we missed

At `d9ec6fa` where the row says so, and otherwise at `a2cc236` or later:

| Target | Measured | Cause |
|---|---|---|
| five greedy parties at most double the worst 5 s | **1,784 to 2,541 ms** against about 400, at `d9ec6fa` | [mostly the lying leader](30-greedy-parties.md#with-the-smaller-budget) |
| 21 flooders at most double the worst 5 s | **16 times** on one host without IFMA; met with a machine for each node | probably that [all their victims share the processors](18-what-a-peer-may-ask.md#measurements) |
| overhead of at most 25 vB | **28 to 42** in 5 of 6 default runs on one host, at `d9ec6fa` | small batches, as in the next table, and [a second change output](08-raising-a-fee.md) in each |
| 400 ms with 128 signers on one host with IFMA | **541 to 787 ms** without IFMA, at `d9ec6fa` | all the signers share the processors |
| a third fewer bytes on the log, so 27 kB a second | **37 to 40** besides the ceremony, at `d9ec6fa` | reports are still 15.5 kB a second |
| the waits with a machine for each node | [the bold figures there](#a-machine-for-each-node) | |
| overload by clients that retry | the worst second accepts **59% to 82%** of the best rate, without IFMA; waits recover in under 2 s | [a devnet's budget is more than its host can bear](23-client-and-overload.md#why-the-seconds-are-uneven) |
| 20,000 a second on one host | **about 8,000** without IFMA, with a p99 of 691 to 1,167 ms | [70 followers share the processors](24-cost-of-a-request.md#where-the-limit-is) |
| with IFMA on one host: a sweep of 3 s with `--warm-up 0`, and 200 s of CPU in a run | not measured on an idle host. Without IFMA, 7.4 to 7.7 s and 369 to 383 s | |

On older code, and not measured again unless the row says so:

| Target | Measured | Cause |
|---|---|---|
| ten times the coins in at most 11 times as long | **22 times**; 9.6 with `--warm-up 60` | by arithmetic, nonces for 400,000 coins take this host half a minute, and the default warm-up is 5 s. The rest are made during the sweep |
| at most 256 MiB a signer | met with 40,000 coins; **288 to 294** with 400,000 and `--warm-up 60` | a full stockpile is then 69 MiB, at 240 bytes a nonce. So at that size either this target or the one above is missed |
| overhead of at most 25 vB | **26 to 31** in 9 of the 49 handovers on one host (the baseline's aside), and in 2 of 3 on one site | [a batch closes after 85 ms](07-planner.md#when-a-batch-closes) however few requests came. Those nine drew 30 to 38 a second, where 50 is the average. Of the 32 runs since, 6 had 26 to 32 |
| the sweep in 7.8 s, a p99 of 250 ms and 300 in the worst 5 s, on a host that others take from | up to **10.0 s**, **417** and **445 ms**, a paused gateway aside | seen in the runs with faults, when 66 to 267 s were stolen. A sweep has only the processor time that is left over. Without a fault, 52 s stolen gave 253 ms and 4.6 s |
| the sweep in 7.8 s, by signers that have just started | **10.2 to 13.3 s** at `2e3b549`; met at `a2cc236`, with 7.4 and 7.7 s | no nonces made ahead |

The targets are for 64 signers. With 128 on one host the worst 5 s is four to six times as long, and key generation takes 1.7 s. On older code the
slowest request of each run came as the ceremony ended; its work grows at least with the square of the committee. [Under liars](20-scheduling-sweeps.md#among-liars)
a sweep makes more partial signatures than it needs, and on a saturated host it [can take minutes](20-scheduling-sweeps.md#on-a-starved-host). With all
74 nodes on 8 vCPUs the worst 5 s is about a second, and the sweep takes 25 to 32 s.

## Drawing the charts

```sh
custody bench handover --waits /tmp/waits.csv
docs/data/draw.py --summarise /tmp/waits.csv > docs/data/waits.csv    # and enter its phases in waits-phases.csv
docs/data/draw.py
```
