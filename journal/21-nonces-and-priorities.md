# Keeping a sweep out of the payouts' way: nonces made ahead, and threads that yield at once

*The stockpile of nonces that this entry describes has since been removed, because of [bug 44](bugs/44-restored-memory.md).*

## The problem

At `8cb87b4`, `custody bench handover` only just met its targets. The p99 of the worst 5 s was 238 ms, against 130 at rest, and the sweep
took 8.0 to 8.4 s against a limit of 8.4. `--waits` showed where the wait grew. From a payout's planning to the ledger took 10 ms at rest,
and about 100 during the sweep. And nonces were 2.13 of a signature's 3.35 ms.

All runs below are of that benchmark, on 32 vCPUs of AMD EPYC in a virtual machine that ran nothing else. Every run was correct, and refused
nothing. The physical host had other tenants, so compare only within a table.

## Nonces ahead, or on demand

Up to `c57483b` a sweep's coordinator ordered nonces and waited while they were made. We weighed two ways to make them earlier.

- **Send them ahead**, as for payouts. But a link's nonces end with it, new members dial in only at the ceremony, and nobody knows who will
  coordinate what. The public halves would also take 130 bytes at each coordinator. Not built.
- **Make them ahead, and send them on demand** (`22ef269`). They lie in a stockpile that belongs to no link. No message changes, and a sweep
  still takes one round trip for its nonces.

Both rows below are `2e3b549`, with seeds 1, 2 and 3. The first has `MAX_NONCES = 0`.

| | worst 5 s p99, ms | p99, ms | sweep, s | signers' CPU in the span, s | peak memory, MiB |
|---|---|---|---|---|---|
| cold: on demand | 309, 294, 208 | 293, 249, 181 | 13.3, 10.2, 11.1 | 321, 284, 300 | 130, 132, 131 |
| **warm: made ahead** | 198, 182, 189 | 151, 152, 154 | 5.1, 4.7, 4.7 | 173, 163, 166 | 140, 140, 141 |

**This moves CPU out of the measured span, and saves none.** A signer that has just started still pays the full price, and such a cold sweep
missed its target. It was even slower than the 8.0 to 8.4 s that we began with, perhaps because a member by then coordinated one sweep at a
time. There is a cost in safety too: a restored memory image would now offer the same nonces on any new link.

We first had a member rest between batches, for three times as long as each had taken, to spare payouts. The sweep gained far less than the
arithmetic promised, probably because the stockpile was only a third full by the rotation. With the idle class, resting protected nobody,
and it went (`2e3b549`).

## Nice 19, or the idle class

At nice 19 a thread gets little time, but may finish its slice, and the kernel does not count its processor as free. A payout wakes 43
signers and waits for the last. Under `SCHED_IDLE` the waking thread takes the processor at once.

| | worst 5 s p99, ms | p99, ms | sweep, s |
|---|---|---|---|
| nice 19 (`22ef269`) | 397, 220, 264 | 302, 198, 246 | 6.1, 5.5, 5.6 |
| **idle class** (`896f939`) | 195, 227, 170 | 179, 153, 162 | 6.8, 5.6, 6.4 |

The sweep was a little slower in each pair. We accept that, since the wait matters more. The price falls on a host that is overloaded by
other work, where such a thread gets next to nothing, and even [dies slowly](16-anchor-and-restarts.md#a-dying-predecessor) when its process
is killed.

A profile then gave background threads 71% of the host, the duties' threads 14%, and the followers 4%. We had expected encryption and
decoding to lead the 14%, but it was walks through all 200 transactions in every step. So open payouts are kept apart from the sweep
(`cc76267`), a member of a large committee coordinates one sweep at a time (`070131d`), and ledger blocks are read on a thread of their own
(`9c8d0c8`). We measured those only together.

| `--seed` 1, 2, 3, on a noisy host | worst 5 s p99, ms | sweep, s | signers' CPU, s |
|---|---|---|---|
| before (`896f939`) | 256, 243, 233 | 8.3, 8.3, 7.5 | 269, 257, 252 |
| **after** (`9c8d0c8`) | 239, 215, 176 | 8.2, 8.1, 6.7 | 239, 244, 223 |

In single runs at `9c8d0c8`, the worst wait was 283 ms with signers paused, 411 with slow ones, and 1,085 with 128 signers. Their sweeps
took 10.2, 11.4 and 25.5 s. With 128 signers on a host at a load average over 200, the ceremony missed its deadline and aborted.

## Ten times the coins

A vault of 400,000 coins took 106.6 s to sweep, or 18 times as long as 40,000, where our target allows 11 times. Nothing in a sweep is worse
than linear, but the large vault's nonces were mostly not made ahead. So we let the stockpile follow the vault, up to 524,288 nonces where it
had been 131,072 (`a038223`). A member makes t for every n coins and an eighth more, where it made one for each coin. The window of unsettled
sweeps also grew from six ledger blocks to six more than the depth (`90a1704`).

| | Sweep, s | Signers' CPU in the handover, s | Largest signer, MiB |
|---|---|---|---|
| 40,000 coins, `f779fcb` | 4.1, 4.9, 4.3 | 173, 181, 161 | 139, 137, 141 |
| 40,000 coins, `2dc2e86` | 3.4, 4.9, 2.9 | 136, 164, 123 | 138, 135, 138 |
| 400,000 coins, `2dc2e86` | 77.0, 74.8, 66.6 | 2,023, 1,951, 1,805 | 222, 232, 233 |

**Both got faster, and the ratio got worse.** We had expected the larger stockpile to be full by the rotation. But 64 signers need about a
thousand core-seconds for it, and the benchmark rotates 5 s after the coins have settled. A federation that has held its coins for a minute
is ready, and `--warm-up` measures that case. We did not change the default, which would have hidden the miss.

The larger stockpile [has since gone](#128-signers-and-400000-coins-again), because it did not fit a signer's memory.

## Smoothing a ceremony

With the sweep out of the way, the ceremony was often the worst second. A payout took 16 to 24 ms from its block to the ledger at rest, and
up to 213 in a ceremony. A profile showed 7 core-seconds within 0.4 s, in lumps of about 8 ms at each of 73 followers. We made the lumps
smaller (`27afa79`, `e3fe5ab`), and those changes remain. We also tried two things that lost.

**Members spoke one after another,** in index order over 128 ms, in each phase and for each ledger block (`3c35c1a`). The third row below
adds [an early hedge](19-coordinating-payouts.md), and ran later, on a quieter host. *Lost* is the time for which the physical host kept the
vCPUs waiting.

| | Worst 5 s p99, ms | Lost, s | Key generation, s | Sweep, s | Overhead, vB |
|---|---|---|---|---|---|
| before (`2dc2e86`) | 168, 214, 219 | 19, 54, 20 | 0.44, 0.66, 0.48 | 3.1, 4.7, 4.2 | 22.9, 23.8, 22.3 |
| all but the hedge (`e3fe5ab`) | 213, 130, 234 | 42, 3, 47 | 0.69, 0.58, 0.73 | 4.5, 3.1, 4.8 | 32.8, 18.2, 23.9 |
| all (`622c18b`) | 150, 185, 168, 155, 153, 129 | 3, 2, 10, 18, 0, 0 | 0.56 to 0.76 | 2.8 to 4.1 | 23.1, 19.3, 21.5, 13.2, 28.5, 25.2 |

The first two rows ran alternately, and show no gain in the worst 5 s. At rest, each second's longest wait did fall from about 135 to 110
ms. But with a machine for each node, key generation went from 0.2 to 0.6 s and nothing was gained. So `f42e6cc` deleted it.

**We left some processors free of the sweep.** Waits followed the time lost, so we guessed that a sweep on every vCPU invites the host to
take them away. At `622c18b` we confined the background threads from outside, with `sched_setaffinity`.

| vCPUs for sweeps | Worst 5 s p99, ms (the run before) | Sweep, s (the run before) |
|---|---|---|
| 24 | 141 (150), 161 (168), 130 (153) | 3.9 (3.4), 4.4 (3.6), 3.4 (2.8) |
| 16 | 130 (185), 150 (155), 130 (129) | 5.8 (3.2), 6.9 (4.1), 6.6 (2.9) |

That won five pairs of six, but three of them by under 10 ms, and every figure is inside the range without it. It does not pay for a sweep
that is a fifth slower, or twice as slow.

## Pacing the sweep on thin links

Priorities do nothing for a link. A session's nonces and requests are half a megabyte each, sent at once, and on thin links payouts were slow
during the sweep. So we let a coordinator's background calls leave at a fixed rate, a little under a third of the link, counting the replies that they ask for
(`74dc56d`). These are single runs on 74 machines in four regions. The unpaced ones are at `cf7df24`.

| | Worst 5 s p99, ms: unpaced | paced | Sweep, s: unpaced | paced |
|---|---|---|---|---|
| 100 Mbit/s, with 40,000 deposits at activation | 1,368 | 1,318 | 7.0 | 5.7 |
| 20 Mbit/s | 2,895 | 3,291 | 15.1 | 15.4 |
| the same, during the sweep alone | 2,168 | 2,281 | | |

**It gained nothing, and we took it out.** We had blamed the wrong bytes. At 100 Mbit/s a payout took about 200 ms from its planning to the ledger during
the sweep, and 400 to 750 ms while the log carried dealings or chunks, because large blocks reached the signers late. At 20 Mbit/s the ceremony is slow in the same way. In
the sweep there, each signer also fetches 9 MB of the ledger's blocks, in hexadecimal and at full speed, and the ledger retransmitted 200 packets a second.

We did not try to slow or shrink those downloads. Our HTTP client cannot set a receive window. Bitcoin Core's REST interface would halve them, but it is off
by default, and we have no daemon to test against. They also belong mostly to the benchmark, which has one far ledger and a block every second, where a member
has a node of its own and a block every ten minutes.

## 128 signers, and 400,000 coins again

With 128 signers the worst seconds are the ceremony's and the sweep's first. A profile of those showed two costs at a payout's own priority.

- After every block, each follower counted the old committee's present members again for each sweep in flight, and added up all their inputs. That was about two fifths of its time at activation,
  and half with 400,000 coins. It now counts once for each review (`b767f1b`).
- The thread that pays also read, decrypted and decoded the sweep's nonces, which all 128 coordinators order at once. Background links now belong to the thread that reads the ledger's blocks, at nice 10 (`a4eca5c`).

We timed the second change alone, in turn, on an idle host **without IFMA**. The physical host took 405 s from the last run.

| `--signers 128` | Worst 5 s p99, ms | Sweep, s | Overhead, vB a withdrawal |
|---|---|---|---|
| before (`5064ca2`) | 933, 1,011, 866 | 12.0, 10.5, 10.7 | 19.3, 18.4, 28.5 |
| **after** | 785, 469, 696 | 11.6, 8.9, 21.5 | 35.8, 33.0, 33.0 |

One run of earlier code, on another such host, had 764 ms, so the gain may be smaller than it looks. Links do not decide what is planned, and the overhead follows the bursts that a run draws, but we did not check that here.
**The target of 400 ms is not met without IFMA, and not measured with it.** The worst second is now the ceremony's first, in which a payout is planned within 160 ms and then waits for its signers. Every follower is then
checking 128 dealings. We did not plan fewer sweeps in each block of the log, since that would slow a federation with a machine for each node.

A signer with 400,000 coins must fit in 256 MiB. The stockpile was a vector that kept its memory while a sweep emptied it. Each nonce now has its own, and there are at most 131,072 again (`f70ab4f`). These are single runs of
`--coins 400000 --warm-up 0` on a shared host with IFMA, so their times say nothing.

| Stockpile | Largest signer, MiB |
|---|---|
| 524,288 nonces | 280 |
| 200,000 | 272 |
| **131,072, freed as they are used** | **241** |

A vault of more than about 170,000 coins now makes some nonces during its sweep. By arithmetic, that adds 2 s to a sweep of 400,000 on one host with IFMA, and 12 s without, if the larger stockpile would have been full.
Whether that sweep still takes no more than 16.7 s has not been measured on an idle host.

## Does it still stand?

The idle class does not: it [let a busy host stall a handover](bugs/35-starved-handover.md), and every background thread now runs five nice levels down.
The stockpile does, but we chose it when a signature cost over 3 ms, and it [now costs 0.5](02-curve-arithmetic.md). We have
not yet measured whether it still earns its lines, on one host or with a machine for each node.
