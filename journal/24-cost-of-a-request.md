# The cost of a request: how many withdrawals a second one host can pay

## The problem

Our target at 43-of-64, on one host with 32 vCPUs, is a p99 of at most 1 s at a steady 5,000 withdrawals a second. At `8cb87b4` the p99 was
13 s. Every signer checks and applies every request, so the host has 100 µs for each of 320,000 a second, and a signer alone took 106.
[Another entry](23-client-and-overload.md) covers what happens beyond capacity.

## First attempt

A profile of 8 signers put a little over half of their time in the signature check, and a quarter in the balances. We had suspected
snapshots, events and starting threads. None of them showed, and we left them alone.

The balances were a persistent vector, beside a sorted array of 2 million keys. Finding a key missed the cache a dozen times. Changing a
balance copied a path of 64-way nodes, and then dropped the old one: each copy touches 64 reference counts that lie all over memory. Now a
table of the keys' first two bytes shortens the search, the opening balances never change, and those that differ are in a small B-tree
(`bc96bd1`). The two no longer show among the leading symbols. The price is that the tree grows with the accounts that have moved.

Signatures are [checked in batches](02-curve-arithmetic.md) (`e2f18ef`). On a very busy Xeon that took one from about 64 µs to 49 in a batch
of 128, and to 33 in one of 1,024. Our first version gained far less, because a library call took a second square root to recover a point
that it had just parsed.

Both changes together took 16 signers' CPU from 59, 72 and 57 s to 50, 47 and 49, which is less than the profile had promised.

The table has three runs at `2930368`, on 32 vCPUs of AMD EPYC that ran nothing else. *Stolen* is how long the vCPUs waited for the physical host.

| `custody bench handover --steady 30 --rate 5000` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| wait p50, ms | 2,478 | 468 | 511 |
| **wait p99, ms** (target 1,000) | **9,841** | 740 | 978 |
| worst wait, ms | 22,583 | 938 | 1,958 |
| 503s, all sent again and paid | 170,778 | 0 | 3,638 |
| signers' CPU, s (1,022 before) | 658 | 604 | 609 |
| stolen, s | 172 | 30 | 18 |

That met the target in two runs of three, with no margin. The first run lost about a tenth of its processor time, fell behind after 9 s, and
never recovered.

## Second attempt

This is a profile of `bench handover --signers 8 --steady 12 --rate 5000`, in µs of CPU a request, on a Xeon with 32 vCPUs. The machine was
shared, at load averages of 100 to 400, so the figures are rough. Each is from one run.

| | Before | Cheaper checks (`4d3fd2d`) | Larger blocks and admission in batches (`bc81be4`) |
|---|---|---|---|
| a signer, less its stockpile | 44 | 26 | 22 |
| of which its follower | 41 | 22 | 20 |
| a replica | 119 | 125 | 66 |
| a gateway | 171, while shedding | 115 | 129, while shedding |
| the load generator and its recorder | 366, while shedding | 230 | 288, while shedding |

A signer's figure counts 64 times, and three quarters of it was the batch check: 22 µs of point additions and 9 of square roots. We had
suspected payouts' signing, reading the ledger's blocks and parsing addresses. A signer's main thread and its block reader together took
under 3 µs, and we left them alone. Nor was there a fault to find in the long time between a payout's planning and the ledger: it was
signers queueing for processors, and it shrank with the load.

So we made [that check cheaper](02-curve-arithmetic.md) (`4d3fd2d`), and made blocks larger under a heavy load (`bc81be4`).

- If 64 requests wait once the pace of 25 ms is over, which is 2,500 a second, the leader waits until 75 ms. A follower then checks a third
  as many certificates, and signatures in batches three times the size.
- A writer with 64 appends open sends every 12 ms, and a replica checks what has arrived as one batch. It used to wake for nearly every
  request.

At 50 a second neither rule acts, short of a stall. At 5,000 they cost a request about 30 ms on average, by arithmetic.

## What lost

- **The allocator `mimalloc`** saved about a tenth in the gateways and the generator, and nothing clear in a signer, whose peak memory went
  from 118 to 220 MiB (8 signers, one run each). The limit is 256. We did not try to tune it then, and [took it later](#third-attempt).
- **Making no nonces ahead while under load** gave a p99 of 226 and 255 ms, against 336 and 240 (at `8bf9848`). That is no clear gain, and a
  federation that is always busy would begin its sweep with no nonces.
- We did not build a pace that grows smoothly with the last block, since it would also have slowed ceremonies. Nor did we build a pool of
  threads for checking signatures, since its idle threads spin, and up to 130 followers share a host.

## Results

We ran both commits alternately on the idle EPYC, and every run kept every promise. Other work landed between them, so not all of the
difference is this entry's.

| `custody bench handover --steady 30 --rate 5000` | Before (`cefe93a`) | After (`1ce9ffc`) |
|---|---|---|
| wait p50, ms | 522, 338, 304 | 149, 143, 144 |
| **wait p99, ms** (target 1,000) | 758, 575, 560 | **247, 233, 236** |
| worst wait, ms | 935, 702, 702 | 330, 269, 278 |
| 503s | none | none |
| signers' CPU, s | 671, 685, 676 | 399, 385, 387 |
| the whole host's CPU under the load, of 960 s | 893, 892, 883 | 558, 539, 543 |
| stolen under the load, s | 15, 0, 0 | 1, 0, 0 |

The host's CPU fell by 39%, and about 110 s of what is left is the stockpile of nonces, which is made once. With only the cheaper checks and
148 s stolen, two shorter runs had a p99 of 669 and 518 ms.

A federation that falls behind now also recovers. We stopped every node for 3 s in a run at 5,000 a second (`8bf9848`). All requests were
paid, and those sent from about 4 s after the nodes woke had normal waits.

## Third attempt

The next target was a steady 20,000 a second, on 32 vCPUs with IFMA. **We have not shown it.** Every idle host that we could get lacked IFMA, and the one that has it was shared, at
load averages of 70 and more. So we have processor times with IFMA, and waits only without it.

At that rate the host has 1,600 µs for each request, for 64 signers, 4 replicas, 2 gateways and the load generator. `bench handover --steady` now reports what each takes, as `cpu_us_per_request`.

We looked first for a design in which not every follower checks every signature, and found none. A signer must check what it signs, and any 43 may be asked. If followers took a replica's word, a
lying leader's junk would move their balances before anyone had looked. So each still checks, and we made that and the rest cheaper.

- **A limit that was not the processors'.** Reports tell of relayed payouts up to 1.2 s late, so the backlog seems to be over a second's requests when all is well. By arithmetic, a `max_backlog` of 15,000
  turned requests away from about 9,000 a second. It is now 60,000 (`5b8db97`). The bound of 10 s on a payout's age is unchanged.
- **Signatures** take 3.4 µs and not 5.9, in [one combination for a whole block](02-curve-arithmetic.md#fourth-step-a-random-combination-eight-buckets-at-a-time) (`2efd936`). This needs IFMA.
- **The allocator** was a fifth of a follower's time, since each state is copied on one thread and dropped on another. `mimalloc` without huge pages (`36121b9`) costs a signer 20 to 30 MiB, where it had cost 100.
- **The open batch changed its coin** for nearly every request, which we had not suspected. It now [leaves a sixteenth to spare](07-planner.md#when-a-batch-closes).
- **The benchmark's recorder** had libsecp256k1 check each entry during the load. It still does, but afterwards (`fbdcf3f`). That saves nothing for a real federation.

These are µs of CPU for each request, from one run each. The first three columns are profiles on the shared host, with IFMA, of federations that had fallen behind, and so had large batches. The last is an idle host.

| | 4 signers, only the first cheaper check | 4 signers, all of the above | 64 signers | 64 signers, **without IFMA**, at 8,000 a second |
|---|---|---|---|---|
| a signer | 17.8 | 12.4 | 13.1 | 32 |
| of which its follower | 13.2 | 9.1 | 8.8 | |
| a replica | 48 | 38 | 32 | 96 |
| a gateway | 169 | 138 | 144 | 226 |
| the load generator | 289 | 174 | 180 | 306 |
| all nodes and the generator | | | **1,440** | **3,200** |

At `7ebe2eb` a signer took 18.4, a replica 55, a gateway 100 and the generator 214, at 3,000 a second. The first column is no better, so the cheaper check alone showed no gain there. Gateways have become dearer since,
because [a client now calls both](23-client-and-overload.md).

So with IFMA 20,000 a second would take nine tenths of the host, which leaves too little slack to expect a p99 of 1 s. Without it the host is full at about 10,000. These runs had an idle host without IFMA and
all of these changes, and kept every promise. Each was run once.

| `custody bench handover` | Wait p50, ms | Wait p99, ms | Sends late by, p99, ms |
|---|---|---|---|
| `--steady 30 --rate 8000` | 187 | **598** | 10 |
| `--steady 15 --rate 14000`, on slightly older code | 5,344 | 7,877 | 7,397 |
| `--steady 20 --rate 20000`, likewise | 12,842 | 22,254 | 21,460 |
| `--signers 4 --steady 10 --rate 20000` | 157 | **719** | 318 |
| `--signers 4 --gateways 1 --steady 8 --rate 28000`, with much time stolen | 3,037 | 5,168 | 4,772 |

Beyond capacity the sends are late because the client keeps its excess requests to itself, and that time is part of the wait. In the fourth row the slow requests were those of the first 3 s, and 1,690 calls got no
answer and were repeated. Afterwards no wait was over 270 ms.

**One node on its own machine.** The fourth row is the nearest that we measured: with 32 vCPUs between ten nodes and the generator, each kind of node kept up with 20,000 a second. By its processor time at that
rate, a signer needs half a core, a replica one and a half, and a gateway five. With IFMA that would be about a quarter, three quarters and three. The state machine's one thread would be full at about 150,000, by the profile, but the
log's default budget of 8 MB a second ends at 31,000. So a federation with a machine for each node is limited by its gateways and its links, and not by its signers.

We did not build these:

- **Checking signatures in batches at the gateway.** It would save about 27 µs of 144, or 4% of the host, for 35 lines and a pause of a millisecond.
- **Balances in two layers,** so that a block copies fewer nodes of their tree. They take about 2 µs of a follower's 9, mostly in cache misses.

At Ledgerline's load we ran the code in turn with `7ebe2eb`, on the idle host without IFMA. Other work landed between them.

| | `7ebe2eb` | After |
|---|---|---|
| the default run: worst 5 s p99, ms | 135, 141 | **164, 148** |
| its overhead, vB a withdrawal (requests sent) | 19.7 (1,210), 28.1 (1,045) | 31.7 (1,021), 22.9 (1,613) |
| `--burst 800`: worst 5 s p99, ms | 272, 211, 219 | 257, 181, 233 |
| its overhead, vB a withdrawal | 6.3, 6.4, 5.2 | 7.8, 6.3, 8.0 |
| all nodes' CPU in the five runs, s | 353 to 410 | 348 to 384 |
| largest signer, MiB | 139 to 143 | **161 to 172** |

The default run was longer in both pairs, though within the 124 to 197 ms that `7ebe2eb` has given before. Two pairs do not settle that.

## Where the limit is

We measured again just before `04a4b9d`, on the idle host without IFMA. `custody bench handover --steady 30 --rate 8000` had a p99 of 730, 1,167 and 691 ms, and other tenants took 14 s from the second run. The generator was at most 12 ms late
at the 99th percentile. One run at 9,000 a second had 2,598 ms, and under overload the host accepts about 10,000. This is a profile of the whole host in that run at 9,000.

| Threads | Share of the host | µs a request |
|---|---|---|
| some 70 followers, of which over half is the batch check of signatures | 42% | 1,500 |
| the nodes' main threads and the generator | 22% | 790 |
| the gateways' calls | 9% | 310 |
| the replicas' client ports | 5% | 160 |
| nonces, snapshots and idling, which all give way | 21% | |

**So 20,000 a second is out of this host's reach.** It allows 1,600 µs a request, and about 1,900 would be left if followers checked no signature at all. They already check a whole block with one combination. The only other design that we see has
each signer check a part of the requests, and then it would sign payouts that it had not checked.

A replica and a gateway also examine each request once before it is ordered, [to tell whether it will pay](33-free-places.md). In a gateway's profile that is about 2% of its time, nearly all of it in looking up the balance and not in choosing coins.

## Does it still stand?

Yes. What a host with IFMA now sustains is still to be measured, by `custody bench handover --steady 30 --rate 20000` on an idle one.
