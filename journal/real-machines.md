# One machine for each node, on one site and in four regions

Until now every run was on one host, where a message takes microseconds and a killed process keeps its unsynced writes.
[The last section](#again-at-866a471) repeats the runs on later code.

## The machines

74 virtual machines with AMD EPYC processors and 4 GiB for each vCPU. Each of 67 signers (43-of-64, and three spares), 4 replicas
and 2 gateways had its own, with 2 vCPUs. The ledger and the benchmark shared one with 8. **Traffic went through userspace
tunnels** on those same vCPUs, with an MTU of 60,000 bytes and BBR. **Delays were simulated**, with no jitter, loss or cap on
bandwidth. Real long-distance links will be worse, above all for the sweep's large messages. We did not slow the disks.

| Round trip, ms | west | Europe | Asia |
|---|---|---|---|
| east (the ledger, the load, a gateway) | 70 | 90 | 170 |
| west (the other gateway) | | 150 | 110 |
| Europe | | | 210 |

Each region had one replica, and the signers were dealt to them in turn. That puts the new committee's lead in Asia, the worst
place. On *one site* the delays were off, and round trips took 1 to 2 ms.

[docs/testing.md](../docs/testing.md#across-hosts) has the commands. Each run was `custody bench handover --attach` with its default
load, on a new federation with empty disks, 40,000 coins and 2 million depositors. Runs shared their nodes' keys and their lists of
coins and balances, and each had a new seed. **In every run below the checker found no broken promise, and nothing was refused.**

## Results at `19718fb`

| | p50 ms | p99 ms | worst 5 s, ms | max ms | key generation, s | sweep, s |
|---|---|---|---|---|---|---|
| *target on one site* | | *250* | *300* | | | *5* |
| one site | 88 | 150 | 157 | 173 | 0.22 | 1.02 |
| | 88 | 165 | 173 | 182 | 0.20 | 1.07 |
| | 88 | 152 | 164 | 165 | 0.18 | 1.20 |
| *target in regions* | | *1,200* | | | *5* | *20* |
| four regions | 606 | 786 | 828 | 838 | 1.25 | 3.67 |
| | 605 | 792 | 812 | 836 | 1.43 | 3.56 |
| | 626 | 791 | 824 | 851 | 1.43 | 3.61 |
| *target with a region cut off* | | | | *3,000* | | |
| Asia cut off, with the lead | 509 | 1,024 | 1,127 | 1,139 | 1.43 | 5.72 |
| west cut off, with a gateway | 918 | 1,787 | 1,837 | 1,859 | 1.27 | 5.87 |
| Europe cut off | 639 | 1,123 | 1,359 | 1,382 | 1.37 | 6.25 |

Every target is met. Signers used 98 to 117 s of CPU in all (less those cut off), and at most 143 MiB each. Overhead was 10 to
22 vB a withdrawal. One signer's machine missed the last update and ran the previous build, and for the three plain runs in regions its
tunnel to one other signer was down.

A cut took effect between 0.7 and 2.9 s after activation, or for Europe between 2.4 and 3.7 s, and lasted until the old epoch had
retired. We did not cut off the east, which has the only ledger. Without the west, waits stay near 1.7 s: half of the requests try
its gateway first, and a client gives that 750 ms.

Half of a wait in regions, about 290 ms, passes before the request is in a block. The rest is that block's way to the lead, one round
trip to sign, and the way to the ledger.

## Power loss

A machine's processes were killed, its unsynced writes dropped, and its node started again within about 3 s. Each run is three
handovers under load (`--handovers 3`), of which only the first has 40,000 coins.

| Run | Lost power at once | When | Worst wait |
|---|---|---|---|
| one site, `19718fb`, 2,789 requests | all 4 replicas | just after the first activation | 2.2 s |
| | all 67 signers | just after the second | 1.9 s |
| | the signers, and straight after them the replicas | just after the third | 3.0 s |
| regions, `479e22a`, 4,223 requests | all replicas | during funding | |
| | all signers | before the first rotation | 4.7 s |
| | the replicas, and straight after them the signers | late in the first handover | 9.2 s |
| | all replicas | in the second | 4.4 s |

In the run in regions, one replica's tunnels to most other machines were down throughout, and so were some of one signer's. That
was not planned, and it is why the strikes missed the sweeps. The ledger and the gateways never lost power.

## Replicas that turned each other away

The first runs in regions met the targets, and then some did not, from their first second and before any fault had begun:

| `479e22a`, in order | p50 | p99 | max | key generation | sweep | gaps between blocks, ms |
|---|---|---|---|---|---|---|
| plain | 663 | 788 | 860 | 1.43 | 4.39 | 111, 180, 185, 135 |
| Asia cut off | 465 | 1,145 | 1,243 | 1.47 | 6.89 | 125, 155, 113, 318 |
| plain | 642 | 827 | 858 | 1.57 | 4.72 | 114, 160, 114, 272 |
| rotating leads | 583 | 809 | 939 | 1.56 | 4.42 | |
| two sessions | 649 | 826 | 884 | 1.48 | 4.81 | 117, 163, **1,177** for 5 s, then 117, 165, 115, 275 |
| 21 paused | 551 | 1,031 | 1,353 | 1.64 | 6.17 | |
| 21 paused, rotating leads | 879 | **1,744** | 1,924 | 2.61 | 9.18 | 217, 228, 389, 262 |
| 21 paused, two sessions | 578 | 1,374 | 1,549 | 1.48 | 6.60 | 114, 189, 176, 140 |
| 4 slow | 920 | **1,208** | 1,337 | 2.08 | 12.67 | 217, 228, 389, 262 |
| 4 slow, rotating leads | 845 | 1,185 | 1,246 | 2.22 | 12.18 | 218, 228, 388, 262 |
| 4 slow, two sessions | 917 | **1,273** | 1,387 | 2.17 | 12.13 | |

We suspected slow disks, and then readers that had settled on a far replica. The gaps between blocks ruled out both. They repeat
with the four leaders, to within a few milliseconds, and the pattern differs from run to run. So something about the routes between
replicas was being fixed at start-up.

The engine's network layer refuses a peer's call while its own call to that peer is under way, which takes two round trips when it fails.
We had it call again every 250 to 500 ms. From about 150 ms apart, two replicas that began calling together were never both free,
and never got a link. Consensus carried on around the gap, so nothing reported it. A little further apart, there might have
been no links at all. Our tests' relay delays bytes, but not the connection itself, and they ask only that the log grows.

`a30a256` waits `view_timeout_ms` between calls: 900 ms in regions, which should do up to round trips of about 500 ms. In the next run each
replica had its three links, and none of the 16 runs in regions that we finished since has been slow. **We read the cause from the
engine's source, and did not count the links before the fix.** It has since got [a test](lying-replicas-and-gateways.md), but no metric shows a missing link.

## Waits against fees

`--set batch_interval_ms=N` and `--steady 20`, at 50 withdrawals a second, on one site at `479e22a`, one run each. For 25, 50,
100, 200 and 400 ms the p99 was 90, 89, 165, 242 and 460 ms, and the overhead 38, 37, 18, 11 and 6 vB. The default then, 100 ms, is the shortest of the five that stays under
25 vB. Going from 50 to 25 ms gains nothing, as a batch can only close with a log block. Bursts fill batches better than this even
load, but with few of them a handover's overhead can pass 25 vB: two runs with 21 signers paused had 28.

## Other things that we saw

- **Four slow signers stretch the sweep**: on one site at `479e22a`, from 1.7 s to 9.6 s, which is about as long as they were slow. They
  answer pings, so they keep their share of the work. Waits hardly moved. In regions, on the later build, it went from 3.8 to 4.5 s.
  We did not repeat this on one site.
- **One absent member makes key generation take 21 s**, since dealing and verdicts each run to their deadline. That was a run in
  regions, just before `a30a256` and with its fix, in which one machine had failed. Its p99 was 785 ms.
- At `479e22a`, before the signers made their nonces ahead, the sweep on one site took 1.73, 1.76 and 1.62 s.

The trade-offs have their own entries: [standing or rotating leads](standing-or-rotating-lead.md), and [hedging or two
sessions](hedging-or-two-sessions.md). Their runs in regions used a second set of 70 machines, where four held two signers each.

## Again at `866a471`

Since then we had [timed a batch from its first request](timing-a-batch.md), made members take turns, and [changed how a sweep is
signed](sweeping-among-liars.md), and none of it had been measured with a machine for each node. These are 74 new machines, with the same layout
and delays. Runs shared their genesis file, and each had empty disks and a new seed. These are all the runs that we made:
**the checker found no broken promise in any, and nothing was refused.**

| | p50 ms | p99 ms | worst 5 s, ms | max ms | key generation, s | sweep, s | overhead, vB |
|---|---|---|---|---|---|---|---|
| *target on one site* | | *250* | *300* | | | *5* | |
| one site | 91 | 153 | 167 | 188 | 0.70 | 1.26 | 21.3 |
| | 95 | 190 | 195 | 199 | 0.63 | 1.25 | **26.7** |
| | 100 | 157 | 163 | 167 | 0.57 | 1.36 | **30.6** |
| *target in regions* | | *1,200* | | | *5* | *20* | |
| four regions | 600 | 724 | 749 | 760 | 1.73 | 3.90 | 16.3 |
| | 585 | 708 | 712 | 718 | 1.73 | 3.86 | 18.5 |
| | 592 | 703 | 717 | 787 | 1.62 | 3.83 | 12.2 |
| *target with a region cut off* | | | | *3,000* | | | |
| Asia cut off, with the lead | 469 | 963 | 1,241 | 1,264 | 1.74 | 6.47 | 14.9 |
| west cut off, with a gateway | 993 | 1,758 | 1,768 | 1,819 | 1.76 | 7.03 | 13.1 |
| Europe cut off | 636 | 1,168 | 1,311 | 1,354 | 1.67 | 7.05 | 17.2 |

A cut took effect between 1.0 and 1.7 s after activation, or for Europe by 2.5 s, and lasted until the old epoch had retired.

- **Every target for separate machines is met.** In regions the p99 fell by about 80 ms. On one site it did not fall.
- **Two runs on one site pass the 25 vB** that we aim at on one host. Their handovers drew 37 and 31 requests a second, which is too few
  to fill a batch.
- **Key generation takes about 0.4 s longer on one site, and 0.3 s in regions.** That fits members' turns, which spread each of
  three phases over 128 ms. They are there for members that share a host, and we saw no gain from them here.
- Sweeps are a little slower, by up to 1.2 s with a region cut off, and signers used 123 to 179 s of CPU where they had used 98 to 117.
  We cannot split that between the code and the machines, which were not the same. No signer passed 140 MiB.

**Power loss**, on one site, in three handovers with 2,288 requests. Nodes were started again within 3 s.

| Lost power at once | When | Worst wait |
|---|---|---|
| all 67 signers, and a second later all 4 replicas, so that all were down together | in the sweep of 40,000 coins, which then took 6.2 s | 3.2 s |
| all replicas | within 1.5 s of the second activation | 3.0 s |
| all signers | within 1.1 s of the third | 2.2 s |

We did not repeat it in regions, and the ledger and the gateways again kept their power.

**Waits against fees**, on one site with `--steady 20`, one run each, are in [batch-interval.csv](../docs/data/batch-interval.csv).
The default of 85 ms is the shortest of the five under 25 vB. But **its batches closed 120 to 140 ms apart**, where this even load should
give 100, so its p99 of 170 ms is near that of 150 ms (187), and no better than the old default's. We suspect that the replicas' clocks
differed, since each leader times the closing block by its own. We did not measure them. (Later, the clocks of six other such machines
lay within 12 ms of each other, which would explain only part of it.)

### Before that, a look for regressions

On a third set of 74 machines, while the code was still changing. These too kept every promise and refused nothing. We changed nothing
because of them.

| | | p99 ms | worst 5 s, ms | max ms | key generation, s | sweep, s | overhead, vB |
|---|---|---|---|---|---|---|---|
| `f779fcb`, before those changes | one site | 210 | 233 | 241 | 0.31 | 2.38 | 28.5 |
| `e3fe5ab` | one site | 167 | 188 | 201 | 0.62 | 1.65 | 17.3 |
| | one site | 154 | 176 | 178 | 0.57 | 1.16 | 18.2 |
| | one site, 4 signers slow for 10 s | 202 | 256 | 302 | 0.62 | 6.72 | 28.0 |
| | one site, a batch interval of 86 ms, and a power loss just after each of three approvals | 3,089 | 3,237 | 3,264 | 4.68 | 6.06 | 21.4 |
| | four regions | 706 | 737 | 748 | 1.63 | 3.64 | 15.4 |
| | Asia cut off | 952 | 1,174 | 1,196 | 1.50 | 6.10 | 13.4 |
| `9d2f7ea` | four regions | 742 | 754 | 774 | 1.66 | 3.66 | 16.6 |
| | west cut off | 1,679 | 1,790 | 1,822 | 1.92 | 7.62 | 12.2 |

We took the first sweep of 1.65 s for a regression, until the old code needed 2.38 s on the same machines. We also feared that hedging
a payout early would double every session in regions, and the run at `9d2f7ea` had no hedge at all. Four slow signers still stretch a
sweep about fivefold.
