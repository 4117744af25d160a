# A quieter sweep: nonces made ahead, and threads that give way at once

**Problem.** At `8cb87b4`, `custody bench handover` only just met its targets: a worst-5-seconds p99 of 238 ms against 130 ms at
rest, and a sweep of 8.0 to 8.4 s against a limit of 8.4. `--waits` showed where the wait grew: from a payout's planning to the
ledger, 10 ms at rest and about 100 ms in the sweep. `bench signing` showed that nonces are 2.13 of a signature's 3.35 ms.

All runs below are `custody bench handover` on 32 vCPUs (EPYC, hyperthreads) in a virtual machine that ran nothing else, the two
commits of a table in turn. Every run is shown, and each was correct, with no refusal. The host had other tenants, so **compare
only within a table**: `896f939` is in two of them, and differs more between them than from its rivals.

## Nonces ahead, or on demand

Up to `c57483b` a sweep's coordinator ordered nonces and waited while they were made. We weighed two ways to make them earlier.

- **Send them ahead**, as for payouts. But a link's nonces end with it, new members dial in only at the ceremony, and nobody knows
  who will coordinate what. The public halves would also take 130 bytes at each coordinator. Not built.
- **Make them ahead, and send them on demand** (`22ef269`). They lie in a stockpile that belongs to no link. No message changes, and
  a sweep still takes one round trip for its nonces.

A member keeps one for each coin, not t/n of that, so that it also has enough when n − t others are away. Payouts use up the rest.

**This moves CPU out of the measured span. It saves none.** The benchmark waits no longer than before: the stockpile is made in the
5 s of load that come before the rotation, or not at all. A signer that has just started, and all of a vault beyond 131,072 coins,
still pay the on-demand price. There is a cost in safety too. A restored memory image could always repeat a nonce, but only if its
links had survived. Now it would offer the same nonces on any new link. The runbook forbids restoring one.

Both rows are `2e3b549`, with `--seed` 1, 2 and 3. The cold one has `MAX_NONCES = 0` in `stockpile.rs`.

| | worst 5 s p99, ms | p99, ms | sweep, s | signers' CPU in the span, s | peak memory, MiB |
|---|---|---|---|---|---|
| cold: on demand | 309, 294, 208 | 293, 249, 181 | 13.3, 10.2, 11.1 | 321, 284, 300 | 130, 132, 131 |
| **warm: made ahead** | 198, 182, 189 | 151, 152, 154 | 5.1, 4.7, 4.7 | 173, 163, 166 | 140, 140, 141 |

The host took 85 s of processor time from the first cold run, and at most 19 s from any other. **A cold sweep misses its target**, and
is slower than the 8.0 to 8.4 s that we began with. That was another machine, but we suspect our own change to one sweep at a
time (below), which leaves nothing to do while nonces are being made. We have not tested that.

Two wrong guesses on the way:

- **Resting between batches.** To spare payouts, a member first rested three times as long as each batch had taken. The sweep
  gained far less than the arithmetic promised. Our reading is that all 64 worked and rested in step, and had made about a third of their
  stockpile by the rotation; we did not read the gauge. With the next section's change, resting protected nobody, and it went (`2e3b549`).
- **That the standstill clock would not notice.** `a_saturated_host_signs_nothing_twice_and_payouts_go_first` failed at once: 2,218
  signatures for 2,018 inputs. With orders filled on the spot, a member could run out of jobs while the host had not, and took the
  others for hung. Counting a coordinator's own jobs as work was not enough. A member now also stays busy, after a backlog, for as
  long again as that lasted (`workload.rs`). The test is unchanged.

## Nice 19, or the idle class

At nice 19 a thread gets little time, but may finish its slice, and the kernel does not count its processor as free. A payout wakes
43 signers and waits for the last. Under `SCHED_IDLE` the waking thread takes the processor at once.

| | worst 5 s p99, ms | p99, ms | sweep, s |
|---|---|---|---|
| nice 19 (`22ef269`) | 397, 220, 264 | 302, 198, 246 | 6.1, 5.5, 5.6 |
| **idle class** (`896f939`) | 195, 227, 170 | 179, 153, 162 | 6.8, 5.6, 6.4 |

The sweep was a little slower in each turn. We take that, as the wait matters more. The price is on a host that is overloaded by
other work: an idle-class thread gets a fifth of the little that nice 19 gave it, and even dies slowly when its process is killed.

## The rest of the processor

`perf record -a` over the first 3.5 s of a handover at `896f939`: background threads 71%, the duties' threads 14%, followers 4%,
idle 4%. Of the 14%, the largest entries were not encryption or decoding, as we had expected, but walks through all 200 flights in every
step. Three changes followed, and were measured only together (with `83a5cd8`, which stockpiles for coins about to settle):

- The relayer keeps open payouts apart from the sweep (`cc76267`).
- From 64 members on, each coordinates one sweep at a time, not three (`070131d`). All 200 used to be under way at once, so a
  failure spoilt every one.
- Blocks are read on a thread of their own at nice 10 (`9c8d0c8`). All signers parse each full block at the same moment, and
  had fetched it on the thread that reads the log.

| `--seed` 1, 2, 3, on a noisy host | worst 5 s p99, ms | sweep, s | signers' CPU, s |
|---|---|---|---|
| before (`896f939`) | 256, 243, 233 | 8.3, 8.3, 7.5 | 269, 257, 252 |
| **after** (`9c8d0c8`) | 239, 215, 176 | 8.2, 8.1, 6.7 | 239, 244, 223 |

## What is left

Single runs at `9c8d0c8`, on that noisy host:

| | worst wait, ms | sweep, s | signers' CPU, s |
|---|---|---|---|
| `--fault pause-signers` | 283 | 10.2 | 263 |
| `--fault slow-signers` | 411 | 11.4 | 269 |
| `--signers 128` (key generation 2.8 s) | 1,085 | 25.5 | 814 |

400,000 coins were swept correctly once, by 16 signers on a shared machine (`2e3b549`): 27 s, and 243 MiB at the peak. Their 23 MvB
alone take 23 blocks. We did not measure 64 signers at that size. The stockpile covers only part of it, so expect it to take more than
11 times as long as 40,000 coins with a full stockpile.

- **The ceremony is now often the worst second.** Every follower checks every dealing, about 3.5 core-seconds on one host within
  half a second, on the thread that also plans payouts. It grows at least with the square of the committee. With 128 signers on a host
  that was overloaded by other work (load average over 200), the ceremony missed its deadline and aborted.
- **A slow member slows every sweep session that it is in.** It is left out only once it is a second late.
- **Overhead follows the load that a run happens to send.** It was 14 vB with 1,616 requests and 32 vB with 886, since a payout
  closes every 100 ms either way. Several runs were above the target of 25.
