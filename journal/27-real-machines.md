# Real machines and regions: measure on a machine for each node, and imitate that on one host

## The problem

Everything was first tuned on one host, where a message takes microseconds and a killed process keeps its unsynced writes. Our customers run
each node on its own machine, far from the others. So we measure on such machines. But nobody can keep mended a fault that takes 74 machines
to see, so the benchmark also imitates their network on one host.

## The machines

We used 74 virtual machines with AMD EPYC processors and 4 GiB for each vCPU. Each of 67 signers (43-of-64, and three spares), 4 replicas
and 2 gateways had its own, with 2 vCPUs. The ledger and the benchmark shared one with 8. **Traffic went through userspace tunnels** on
those same vCPUs, with an MTU of 60,000 bytes and BBR. **Delays were simulated**, in the runs below with no jitter, loss or cap on
bandwidth. Real long-distance links will be worse, above all for the sweep's large messages. We did not slow the disks.

| Round trip, ms | west | Europe | Asia |
|---|---|---|---|
| east (the ledger, the load, a gateway) | 70 | 90 | 170 |
| west (the other gateway) | | 150 | 110 |
| Europe | | | 210 |

Each region had one replica, and the signers were dealt to them in turn. Under the rule of that time, this put the new committee's lead in
Asia, the worst place. On *one site* the delays were off, and round trips took 1 to 2 ms.

[docs/testing.md](../docs/testing.md#across-hosts) has the commands. Each run was `custody bench handover --attach` with its default load,
on a new federation with empty disks, 40,000 coins and 2 million depositors. Runs shared their nodes' keys and their lists of coins and
balances, and each had a new seed. **In every run below the checker found no broken promise, and nothing was refused.**

## Results

A cell lists every run. *Cut off* means that the region lost its links between 0.7 and 3.7 s after activation, until the old epoch had
retired. We did not cut off the east, which has the only ledger.

| | Commit | p50, ms | p99, ms | Worst 5 s, ms | Longest, ms | Key generation, s | Sweep, s |
|---|---|---|---|---|---|---|---|
| *target on one site* | | | *250* | *300* | | | *5* |
| one site | `19718fb` | 88, 88, 88 | 150, 165, 152 | 157, 173, 164 | 173, 182, 165 | 0.22, 0.20, 0.18 | 1.02, 1.07, 1.20 |
| | `866a471` | 91, 95, 100 | 153, 190, 157 | 167, 195, 163 | 188, 199, 167 | 0.70, 0.63, 0.57 | 1.26, 1.25, 1.36 |
| *target in regions* | | | *1,200* | | | *5* | *20* |
| four regions | `19718fb` | 606, 605, 626 | 786, 792, 791 | 828, 812, 824 | 838, 836, 851 | 1.25, 1.43, 1.43 | 3.67, 3.56, 3.61 |
| | `866a471` | 600, 585, 592 | 724, 708, 703 | 749, 712, 717 | 760, 718, 787 | 1.73, 1.73, 1.62 | 3.90, 3.86, 3.83 |
| *target with a region cut off* | | | | | *3,000* | | |
| Asia cut off, with the lead | `19718fb` | 509 | 1,024 | 1,127 | 1,139 | 1.43 | 5.72 |
| | `866a471` | 469 | 963 | 1,241 | 1,264 | 1.74 | 6.47 |
| west cut off, with a gateway | `19718fb` | 918 | 1,787 | 1,837 | 1,859 | 1.27 | 5.87 |
| | `866a471` | 993 | 1,758 | 1,768 | 1,819 | 1.76 | 7.03 |
| Europe cut off | `19718fb` | 639 | 1,123 | 1,359 | 1,382 | 1.37 | 6.25 |
| | `866a471` | 636 | 1,168 | 1,311 | 1,354 | 1.67 | 7.05 |

Every one of those targets was met. The overhead was 10 to 22 vB a withdrawal, but for two runs on one site at `866a471`. Those had 26.7 and
30.6 vB, since 37 and 31 requests a second are too few to fill a batch. Signers used 98 to 117 s of CPU in all at the first commit, and 123
to 179 s at the second, on other machines. None used more than 143 MiB. In the first series, one signer ran the previous build, and for
three runs one of its tunnels was down.

These runs led to most of the later work on speed, whose own runs on 74 machines are in
[the log's entry](15-leading-the-log.md#on-74-machines) and in [a later one](77-earlier-series.md#a-machine-for-each-node).

- About 290 ms of a wait in regions passed before the request was in a block. So we changed [who leads the log](15-leading-the-log.md), and
  [who leads payouts](19-coordinating-payouts.md).
- Without the west, waits stayed near 1.7 s, because half of the requests tried its gateway first and gave it 750 ms. So we changed
  [the client](23-client-and-overload.md).
- One failed machine made key generation take 21 s, so ceremonies [no longer wait for the absent](03-key-generation.md).
- Key generation was 0.3 to 0.4 s slower at `866a471`, when members spoke one after another to spare a shared host. We
  [deleted that](21-nonces-and-priorities.md).
- Four slow signers stretched the sweep on one site from 1.7 to 9.6 s at `479e22a`, and to 6.7 s at `e3fe5ab`. In regions it went from 3.8
  to 4.5 s. Waits hardly moved.

We had two false alarms. We took a sweep of 1.65 s at `e3fe5ab` for a regression, until the older `f779fcb` needed 2.38 s on the same
machines. And we feared that an early hedge would double every session in regions, but a run at `9d2f7ea` had no hedge at all.

### Waits against fees

We ran `--steady 20` on one site at `479e22a`, once for each `batch_interval_ms`. For 25, 50, 100, 200 and 400 ms the p99 was 90, 89, 165,
242 and 460 ms, and the overhead was 38, 37, 18, 11 and 6 vB. Going from 50 to 25 ms gains nothing, as a batch can only close with a block
of the log.

[batch-interval.csv](../docs/data/batch-interval.csv) has the same at `866a471`, where the default of 85 ms is the shortest interval that
stays under 25 vB. But its batches closed 120 to 140 ms apart, where this load should give 100, so its p99 of 170 ms was no better than the
old default's. We suspect that the replicas' clocks differed. Six other such machines had clocks within 12 ms of each other, which would
explain only part of it.

### Power loss

We killed a machine's processes, dropped its unsynced writes, and started its node again within about 3 s. Each run is three handovers under
load, of which only the first has 40,000 coins. The ledger and the gateways never lost power.

| Run | Lost power at once | When | Worst wait |
|---|---|---|---|
| one site, `19718fb`, 2,789 requests | all 4 replicas | just after the first activation | 2.2 s |
| | all 67 signers | just after the second | 1.9 s |
| | the signers, and straight after them the replicas | just after the third | 3.0 s |
| regions, `479e22a`, 4,223 requests | all replicas | during funding | |
| | all signers | before the first rotation | 4.7 s |
| | the replicas, and straight after them the signers | late in the first handover | 9.2 s |
| | all replicas | in the second | 4.4 s |
| one site, `866a471`, 2,288 requests | all signers, and a second later all replicas | in the sweep of 40,000 coins, which then took 6.2 s | 3.2 s |
| | all replicas | within 1.5 s of the second activation | 3.0 s |
| | all signers | within 1.1 s of the third | 2.2 s |

In the run in regions, most tunnels of one replica and some of one signer were down throughout. That was not planned, and it is why those
power cuts missed the sweeps.

## On the byte budget

We measured again at `fe0fad2`, after the log had been given [a budget and paced feeds](14-log-flow-control.md#pacing-on-real-machines), and the client had begun to
[call every gateway at once](23-client-and-overload.md). The benchmark now had a machine of its own. [Later runs](35-four-regions.md) have replaced these in the documents.
The two series ran on different machines and not in turn, so small differences mean little.

| | Target | `a2cc236` | `fe0fad2` |
|---|---|---|---|
| delays only: the worst 5 s p99, ms | 480 | 465, 475, 454 | 474, **495**, **496** |
| its sweep, s | no longer | 3.8, 3.8, 3.8 | **4.3, 4.4, 4.2** |
| the sweep with 21 flooders, s | three times that | 21.1, 23.2, 22.0 | 8.8, 7.3, 7.5 |
| near replicas: the worst 5 s p99, ms | 330 | not run | 248, 248, 251 |
| 100 Mbit/s and 40,000 deposits | 700 | 1,145 | 626, 667, 662 |
| 20 Mbit/s | 2,000 | 5,460, 2,115, 4,908 | **2,169**; a second run timed out in funding, with a signer absent |
| the eastern replica paused; killed | 750 | 1,009; not run | **979; 1,024** |
| the payout leads paused; killed | 750 | not run | **923**; 474 |
| the eastern gateway paused; killed | 750 | not run | 489; 509 |

The record of each request's wait says when it was planned, which places each miss.

- **Delays only.** The slowest waits are 450 to 485 ms even before the rotation, and about 330 of them pass before planning. So the miss is the log's own round trips, and the handover adds
  only about 20 ms. [Nearer replicas](../docs/operating.md) are the cure that we have. We do not know why the sweep is half a second longer.
- **A failed leader of the log.** The log stood still for 0.6 s, and the slowest requests were planned after 0.8 s. Killing the leader costs as much as pausing it, so a closed connection
  saves no timeout. Afterwards every quorum spans the longest links, which by itself uses nearly all of the target.
- **A paused payout lead.** The slowest request was planned after 268 ms, and waited 720 more for a stand-by to take over and pay. Waits were normal within two seconds. A killed lead cost nothing that we could see.
- **20 Mbit/s.** The log's longest gap was 0.2 s, where it used to be over 2 s. The peak is in the sweep, and comes after planning. We suspect
  [the ledger's blocks](21-nonces-and-priorities.md#pacing-the-sweep-on-thin-links), which are nearly half of what a signer receives.

Near replicas had a cost that we had not looked for. With `batch_interval_ms` at 25 each block is still a batch, but blocks come more than twice as often, and the overhead
was 41 to 75 vB a withdrawal against 20 to 25. The default of 85 ms should win most of that back for up to 60 ms of waiting. We have not run it.

## What failed: replicas that turned each other away

The first runs in regions met the targets. Then some did not, from their first second and before any fault had begun. Of eleven runs at
`479e22a`, four missed the target, with a p99 of 1,744, 1,374, 1,208 and 1,273 ms. The worst sweep took 12.7 s.

We suspected slow disks, and then readers that had settled on a far replica. The gaps between blocks ruled out both. They repeated with the
four leaders to within a few milliseconds, such as 217, 228, 389 and 262 ms in a slow run against 111, 180, 185 and 135 in a good one. So
something about the routes between replicas was being fixed at start-up.

The engine's network layer refuses a peer's call while its own call to that peer is under way, which takes two round trips when it fails. We
had it call again every 250 to 500 ms. From about 150 ms apart, two replicas that began calling together were never both free, and never got
a link. Consensus carried on around the gap, so nothing reported it. A little further apart, there might have been no links at all. Our
tests' relay delayed bytes, but not the connection itself, and they asked only that the log grows.

Since `a30a256` a replica waits `view_timeout_ms` between calls. That is 900 ms in regions, and should do up to round trips of about 500 ms.
None of the next 16 runs in regions was slow. We had read the cause from the engine's source, and saw it directly only later: with the old
pause, the test in `dialling.rs` had over 20 failed calls and no link in 5 runs of 5. No metric shows a missing link.

## The same network on one host

The first run with every link at 100 Mbit/s [stopped the log for seven minutes](14-log-flow-control.md). To keep that mended, we needed
distances and thin links on one host, without privileges, and cheap enough that the nodes keep the processors.

| Option | Verdict |
|---|---|
| The kernel's `netem` and `tbf`, in a namespace for each node | the most faithful, but it needs privileges that CI and laptops do not give |
| Delay and caps inside our own transports | four kinds of connection, one of them the consensus engine's, and test code in every node |
| Chaos's TCP relays, with a cap on each connection | not a link: 67 senders could each fill one replica's link |
| One relay process for each node, which owns that node's link | every byte would cross two relays |
| **Chaos's relays, with each node's link in memory that they share** | chosen (`9f9f96e`) |

One process cannot hold all connections: 67 signers have about 9,000, each takes two descriptors, and our hosts' hard limit is 20,000. That
is why the relays share memory, which costs the lab one `unsafe` line.

A direction of a link is one number, the time at which its queue will be empty. A connection queues one piece at its sender's and its
receiver's link, and reads no more until the piece has left both. Pieces shrink as a queue fills, which bounds it near 50 ms. The model
leaves out packet loss, slow start and unfair sharing between connections, and the kernel can still grow a sender's buffer to 2 MB. All of
that flatters the system, and lost packets later proved to be the largest cost on real links.

To see whether it is true to life, we ran the nodes of `c780bb3` on 32 shared vCPUs of AMD EPYC, once for each row.

| `custody bench handover --network regions` | On one host | On 74 machines |
|---|---|---|
| worst 5 s p99, ms | 689 | 712 to 749 |
| median wait, ms | 575 | 585 to 600 |
| key generation; sweep, s | 1.5; 3.5 | 1.7; 3.8 |
| the most that a replica received, over the log's bytes | 4.5 | not counted |
| with `--link-mbit 100` | the funding never settles. Each replica receives 2.07 GB in 180 s, which is all that its link carries | the same, with 5.3 GB in seven minutes |
| with `--link-mbit 20 --signers 16 --coins 10000` | the same, with 417 MB | not tried |

CI plays the last row with 10,000 deposits at once, and allows a replica to receive five times the log's bytes. It received 2.55 times after
the log's fix, and 3.38 at `cbde1d9`.

The simulator has thin links too (`bb73293`), and checks that no honest member's queue passes 10 s. In 800 seeds the median of the longest
queue was 0.6 s, and the worst 6.0 s. At first it checked liars' own links too, and failed in 2 of 400 seeds. Nothing is promised to a liar,
so we exempted them. The simulator has no replicas, so it would not have found the log's collapse.

## Does it still stand?

Yes, but both kinds of run have one ledger, in the east, where a real signer has a Bitcoin node of its own. A read replica in each region
would change no wait, and a faithful one would be a second ledger model, so we built neither. That hides the following.

- **Waits are too long, by the way from the lead to the east:** up to 85 ms. A real lead submits to its own node at once. For the same
  reason there is no place "beside the ledger" in the field, and a real payout then needs seconds to reach the miners, which no figure here
  counts.
- **Order looks easier than it is.** Here, what one member has submitted is in every member's mempool at once. In the field a stand-by's
  node may not have heard of a payout yet, so it submits it again, and strangers may see two payouts in either order.
- **Members never disagree** about the tip, the mempool or fees. Only the simulator's stale nodes and the scenario with a halted node test
  that.
- **Far members are charged too much.** Every block comes to them over their capped link, as hex, with a round trip for each call. With four
  blocks a second and one region cut off, a small handover took 35 s. We suspect those round trips, and did not confirm it.
