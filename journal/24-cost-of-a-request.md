# The cost of a request: five thousand withdrawals a second on one host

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
  from 118 to 220 MiB (8 signers, one run each). The limit is 256. We did not try to tune it.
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

## Does it still stand?

Yes. A steady 8,000 a second was beyond it. One run at `8bf9848` kept a p99 of about 350 ms for ten seconds, and then shed load, with a p99
of 3.8 s overall. That is when every follower takes its first snapshot under load, but we have not shown it to be the cause.
