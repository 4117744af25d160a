# Distances and thin links on one host

## The problem

Everything had been tuned on one host, or on [74 machines](real-machines.md) whose links had no cap. The first run with every
link at 100 Mbit/s stopped the log for seven minutes. Nobody can mend, or keep mended, a fault that takes 74 machines to see. So the
benchmark needs such a network on one host, without privileges, and cheap enough that the nodes keep the processors.

## Options

| Option | Verdict |
|---|---|
| The kernel's `netem` and `tbf`, in a namespace for each node | the most faithful, but it needs privileges that CI and laptops do not give |
| Delay and caps inside our own transports | four kinds of connection, one of them the consensus engine's, and test code in every node |
| Chaos's TCP relays, with a cap on each connection | not a link: 67 senders could each fill one replica's link |
| One relay process for each node, which owns that node's link | every byte would cross two relays |
| **Chaos's relays, with each node's link in memory that they share** | chosen |

One process cannot hold all connections: 67 signers have about 9,000, each takes two descriptors, and the usual hard limit here is
20,000. That is why the relays share memory, which costs the lab one `unsafe` line.

## The model

A direction of a link is one number, the time at which its queue will be empty. A connection queues one piece at its sender's and its
receiver's link, and reads no more until the piece has left both. Pieces shrink as a queue fills, which bounds it near 50 ms however many
connections are busy. Delay is added afterwards, to many pieces at once. (Chaos's older `lag` sleeps before each read, so it also limits
throughput. We left it alone, so that old seeds mean what they meant.)

Loopback hides a thin link from a sender, since its packets are 64 kB and its buffers grow to megabytes. On capped links the relays
therefore announce Ethernet's segment size and a small window. That helps only in part: under a long transfer the kernel still grew
a sender's own buffer to 2 MB, which only the sender can prevent.

It leaves out packet loss, slow start and unfair sharing between near and far connections. A receiver's link is charged when a piece
leaves and not when it arrives, so for up to 105 ms pieces from two regions can arrive faster than the cap. All of these flatter the system.

## Is it true to life?

The nodes of `c780bb3`, with these relays (`9f9f96e`), on 32 vCPUs of AMD EPYC that were shared with builds and other tests. One run each.
These are also the baseline for the work on real networks.

| `custody bench handover --network regions` | On one host | On 74 machines |
|---|---|---|
| worst 5 s p99, ms | 689 | 712 to 749 |
| median wait, ms | 575 | 585 to 600 |
| key generation; sweep, s | 1.5; 3.5 | 1.7; 3.8 |
| the most that a replica received, over the log's bytes | 4.5 | not counted |
| with `--link-mbit 100` | the funding never settles. Each replica receives 2.07 GB in 180 s, which is all that its link carries | the same, with 5.3 GB in seven minutes |
| with `--link-mbit 20 --signers 16 --coins 10000` | the same, with 417 MB | not tried |

The relays, the load and the checker together used about 60 s of CPU in the first of those runs, beside the nodes' 290.

## In chaos, the simulator and CI

Each has a profile of its own, so that old seeds keep their runs; the simulator's fingerprint for its first 60 seeds did not change.
CI plays the last row above with 10,000 deposits at once, and allows a replica five times the log's bytes. It was 2.55 after the log's fix, and 3.38 at `cbde1d9`.

The simulator's links are far thinner than real ones, because its scenarios have tens of coins. Its check is that no honest member's
queue passes 10 s. In 800 seeds the median of the longest queue was 0.6 s, and the worst 6.0 s. At first the check covered liars too, and failed in
2 of 400 seeds (93 and 356). Both links were liars' own, and the one that we traced had ordered nonces from everyone. Nothing is promised to
a liar, so we exempted them. The simulator has no replicas, and so would not have found the log's collapse. Chaos and CI can.

## What one ledger hides

In the field every signer has a Bitcoin node of its own, and here all share one, in the east. We looked at giving the stand-in a read replica in
each region, and did not. A replica that serves only reads must still send each submission east, so it would change no wait. A faithful one needs its own mempool,
relay between mempools and a merged record of submissions, which is a second ledger model. So keep in mind:

- **Waits are too long, by the way from the lead to the east:** up to 85 ms. A real lead submits to its own node at once. For the same reason
  there is no place "beside the ledger" in the field, and a real payout then needs seconds to reach the miners, which no figure here counts.
- **Order looks easier than it is.** Here, what one member has submitted is in every member's mempool at once. In the field a stand-by's node may not have heard of a payout yet, so it
  submits it again, and strangers may see two payouts in either order.
- **Members never disagree** about the tip, the mempool or fees. Only the simulator's stale nodes and the scenario with a halted node test that.
- **Far members are charged too much.** Every block comes to them over their capped link, as hex, with a round trip for each call. With four
  blocks a second and one region cut off, a small handover took 35 s. We suspect those round trips, and did not confirm it.
