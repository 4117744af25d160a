# What a restart costs, and why a decided request takes 16 bytes

**Problem.** After a log of 5 million withdrawals, a signer must restart in under 5 s, and a wiped one must serve again in
under 30 s. We measure with `custody bench recovery --replicas 1`: real processes, real payouts, and the clock stops only when
the ledger has a payout that could not be signed without the victim. `/readyz` would have been easier to time, and says less.

Each row is one run, on 32 vCPUs (Xeon at 2.3 GHz) shared with other builds. The times are noisy; the sizes are not.

| | Withdrawals | Snapshot | Memory | Restart | Wiped | Load average |
|---|---|---|---|---|---|---|
| decided requests as (id, account), commit 02f25e0 | 1,070,503 | 80 MiB | 323 MiB | 2.6 s | 2.8 s | 130 |
| as time and hash in one `u128`, commit 2f3ccc1 | 5,045,009 | 112 MiB | 442 MiB | 3.5 s | 6.3 s | 250 |
| after the snapshot's format had changed, commit f779fcb | 5,056,210 | 127 MiB | 487 MiB | 3.2 s | 5.8 s | 40 to 100 |
| with hints in each request, commit 4d3fd2d and tests | 5,000,119 | 111 MiB | 485 MiB | 2.9 s | 5.7 s | 100 to 200 |

**The decided set was most of the state.** In the first run each 100,000 requests added 7.7 MB to the snapshot. Of that, 49 bytes a
request were the set. The rest was payouts in the 64 settled blocks that a rewind can reach, which does not grow with the log.
At 5 million the set alone would have been 245 MB, so we did not run that. A request is now its time and 80 bits of a
hash: 18 bytes in a snapshot. To block someone's request one would need its id beforehand and 2⁸⁰ hashes. One can make two requests
of one's own collide in 2⁴⁰, and gains nothing: the second is never decided, and expires.

**The interval counts work, not time.** A restart's cost is the entries since the last snapshot, so that is what the state machine
counts. A fixed 100,000 would have every node write 100 MB every few seconds under the heaviest load, so the interval stretches
to a thirty-second of the remembered requests: 157,000 in the second run. We first chose a sixteenth, and halved it before that run, since
100,000 entries had already taken 2.6 s and 312,000 would not have fitted in 5.

**Snapshots are not synced.** All members take theirs at the same position. At 64 signers on one host that is 64 large syncs at
once, on the disk that every payout's anchor waits for. A checksum is needed anyway, so a torn file is merely a damaged one,
and two older ones stand behind it. This was reasoned, not measured.

**Signatures are checked on scoped threads, not in a pool.** A block of under 128 entries is checked on the follower's own thread,
with no hand-off. A pool's idle threads spin, and up to 130 followers share a host. We did not build the pool to compare.

**What still grows with the log:** a wiped node under `trust = "founders"` reads all of it, and a wiped gateway replays all of it.
In the last run the wiped signer's 5.7 s were 2.1 s to read 1.6 GiB of log, 1.1 s to fetch and decode the snapshot, and 2.0 s to
replay what followed. But that is loopback, and at 50 withdrawals a
second such a log is a day's. [Why we left it so](17-trusting-a-snapshot.md).
