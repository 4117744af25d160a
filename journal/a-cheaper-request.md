# A cheaper request

[The first attempt](headroom.md) at 5,000 withdrawals a second left a host of 64 signers all but full: the p99 was 740, 978 and
9,841 ms, and a run that fell behind stayed behind. This entry is about the margin.

## Where the time went

`perf record` of `bench handover --signers 8 --steady 12 --rate 5000`, in µs of CPU a request, on a Xeon with 32 vCPUs. The
machine was shared, at load averages of 100 to 400, so the figures are rough. Each is from one run.

| | Before | Cheaper checks (`4d3fd2d`) | Larger blocks and admission in batches (`bc81be4`) |
|---|---|---|---|
| a signer, less its stockpile | 44 | 26 | 22 |
| of which its follower | 41 | 22 | 20 |
| a replica | 119 | 125 | 66 |
| a gateway | 171, while shedding | 115 | 129, while shedding |
| the load generator and its recorder | 366, while shedding | 230 | 288, while shedding |

A signer's figure counts 64 times, and three quarters of it was the batch check: 22 µs of point additions and 9 of square
roots. We had suspected payouts' signing, reading the ledger's blocks and parsing addresses. A signer's main thread and its
block reader together took under 3 µs, and we left them alone. Nor was there a fault to find in the long time between a
payout's planning and the ledger: it was signers queueing for processors, and it shrank with the load.

## The batch check

**The square roots are taken once** (`4d3fd2d`). BIP 340 leaves out the y coordinates of the key and the nonce, and 70
followers each worked out both. Now the gateway does, and the entry carries them: 64 bytes on top of about 145. A follower checks
that each is even and on the curve, which only the right one is.

At first the hints were advice: a follower took the root itself if one was wrong. A test that no changed byte opens an entry
failed, and it was right to. Anyone could have altered an entry, and an account could have made every follower do the slow
work. Since `b507df7` an entry with wrong hints is junk.

**Points are added in affine coordinates** (`4d3fd2d`). That takes a division, but 256 of them share one inversion. Points wait
in their buckets until they have a partner, so nothing is sorted. We expected this to halve the cost of the sum. The first version
gained a fifth at 128 signatures and nothing at 1,024, because of how it added up the buckets. Halving them round by round,
narrower digits, and the one form of `k256`'s multiplication that is inlined brought the gain to about a third.

`cargo run --release -p threshold --example batch`, in µs a signature, on the same Xeon in its quieter moments:

| At once | 1 (libsecp256k1) | 16 | 32 | 64 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|---|---|
| before | 38 | 48 | 41 | 33 | 28 | 24 | 22 | 20 |
| affine additions, first version | 38 | 38 | 31 | 27 | 24 | 22 | 21 | 20 |
| as landed, with hints | 38 | 27 | 21 | 17 | 14 | 11 | 9.7 | 8.7 |

Batches now start at 16. The price is that the chord and tangent rule is now ours: about 100 lines, on public values only, with
`k256`'s field arithmetic. Tests compare it with `k256`'s own, on points made to coincide and cancel too, and once more with
that library's checks of its lazy reduction turned on. The benchmark's recorder still checks each entry alone with
libsecp256k1. That is a few percent of the host, and we keep it because it is a second opinion on every request.

## Larger blocks, but only in a crowd (`bc81be4`)

- If 64 requests wait once the pace of 25 ms is over, which is 2,500 a second, the leader waits until 75 ms. A follower then
  checks a third as many certificates, and signatures in batches three times the size.
- A writer with 64 appends open sends every 12 ms, and a replica checks what has arrived as one batch. It used to wake for
  nearly every request.

At 50 a second neither rule acts, short of a stall. At 5,000 they cost a request about 30 ms on average, by arithmetic.

## What lost

- **mimalloc.** It saved about a tenth in the gateways and the generator, and nothing clear in a signer, whose peak memory went from
  118 to 220 MiB (8 signers, one run each). The limit is 256. We did not try to tune it.
- **No stockpiling under load.** Signers that have just been funded make their nonces during the run, which is a quarter of their
  CPU in it. One more condition, a backlog under 1,000, gave a p99 of 226 and 255 ms against 336 and 240 without it (at `8bf9848`, in
  turn, on the EPYC below). That is no clear gain, and a federation that is always busy would begin its sweep with no nonces.
- Not built: the endomorphism, which by our count of additions would save a sixth of the sum at most, for more code in the
  place where we want least; and a pace that grows smoothly with the last block, which would also have slowed ceremonies.

## Results

On 32 vCPUs (hyperthreads) of an AMD EPYC in a virtual machine that ran nothing else, alternately, three runs each. Every run
kept every promise. Other work landed between the two commits, among it a smaller stockpile and another timing of batches, so
not all of the difference is this entry's. "Stolen" is how long the vCPUs waited for the physical host.

| `custody bench handover --steady 30 --rate 5000` | Before (`cefe93a`) | After (`1ce9ffc`) |
|---|---|---|
| wait p50, ms | 522, 338, 304 | 149, 143, 144 |
| **wait p99, ms** (target 1,000) | 758, 575, 560 | **247, 233, 236** |
| worst wait, ms | 935, 702, 702 | 330, 269, 278 |
| 503s | none | none |
| signers' CPU, s | 671, 685, 676 | 399, 385, 387 |
| the whole host's CPU under the load, of 960 s | 893, 892, 883 | 558, 539, 543 |
| stolen under the load, s | 15, 0, 0 | 1, 0, 0 |

That is 39% less, and about 110 s of what is left is the stockpile, which is made once. These were quiet runs. Earlier, with only
the cheaper checks and 148 s stolen, two runs of 20 s had a p99 of 669 and 518 ms, and no 503.

| `custody bench handover --steady 36 --rate 1000 --surge 15000`, at `1ce9ffc` | |
|---|---|
| turned away, of 180,000 | 58,607, 52,094, 49,651 |
| accepted a second (2,500 to 3,600 in the first attempt, not alternated) | 10,115, 10,657, 10,861 |
| accepted and not paid | 0, 0, 0 |
| p99 of the accepted, ms | 644, 574, 760 |
| seconds until waits are normal (target 10) | 0.07, 0, 0 |

**The collapse is gone, although we did not touch the shedding.** The federation used to accept less while it shed than the
steady load, so clients that retried kept it there. Now it accepts twice that load. To see it, we stopped every node for 3 s
in a run at 5,000 a second (`kill -STOP`, at `8bf9848`). All requests were paid, and those sent from about 4 s after the nodes woke had
normal waits. In the variant without stockpiling, with 85 s stolen, it took about 9 s.

Still open:

- A steady 8,000 a second is beyond it. One run (`8bf9848`, 43 s stolen) kept a p99 of about 350 ms for ten seconds, and then shed
  load, with a p99 of 3.8 s overall. The variant faltered at about the same moment. That is when every follower takes its first
  snapshot under load, but we have not shown that to be the cause.
- The gateway's index still syncs under its write lock. At 5,000 a second it did not show: in the three runs above, no request
  waited over 330 ms.
