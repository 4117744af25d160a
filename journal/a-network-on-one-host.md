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
therefore announce Ethernet's segment size and a small window.

It leaves out packet loss, slow start and unfair sharing between near and far connections. A receiver's link is charged when a piece
leaves and not when it arrives, so for up to 105 ms pieces from two regions can arrive faster than the cap. All of these flatter the system.
