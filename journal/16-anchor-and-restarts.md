# Restarting a node: one synced anchor, unsynced snapshots, and a wait for its predecessor

A node may be killed at any moment. When it comes back it must not contradict what it has signed, it must be quick, and it must not be
turned away by what is left of its old process.

## The anchor

P1 must survive a forked log, so a signer makes durable the hash of the block that it acts on before it signs. We call that its *anchor*.
The sync lies on the path of every payout, and takes about 3 ms. We weighed these options on paper.

| | Why not |
|---|---|
| write a new file and rename it | two syncs and a metadata commit for each payout |
| append to a journal | each append changes the file's length, so it too commits metadata; and it needs compacting |
| one slot, overwritten | a torn write loses the anchor, just when the power has failed everywhere at once |
| **two checksummed slots in separate disk blocks, written in turn** | chosen (`c4543b6`): one `fdatasync`, no metadata |

Only a block that plans a transaction or opens proving gives a signer something new to sign, so only those move the anchor. One sync covers
a whole run of blocks during a replay, since a hash commits to all before it.

The follower syncs *before* it hands the update over. The signer could overlap the sync with a round trip, but then the rule would be spread
over every place that signs. Now it is one flag, `may_sign`.

Snapshots opened three holes in that plain rule.

- A node that starts from a snapshot sees no event for the transactions already in flight there, and would sign them with no anchor. So the
  first block after any start moves the anchor.
- A fetched snapshot can lie beyond the anchor, on another branch. So the hash chain is walked from the anchor to the snapshot.
- That walk would make an idle federation's restarts ever slower. So the anchor also moves at each snapshot, and a node's own snapshots are
  never beyond it.

A fourth hole has nothing to do with snapshots. A process killed between its write and its sync reads its own unsynced anchor back from the
page cache. Opening the file therefore syncs it.

## What a restart costs

After a log of 5 million withdrawals, a signer must restart in under 5 s, and a wiped one must serve again in under 30 s. We measure with
`custody bench recovery --replicas 1`, on real processes. The clock stops only when the ledger has a payout that could not be signed without
the victim. `/readyz` would have been easier to time, and says less.

Each row is one run, on 32 vCPUs (Xeon at 2.3 GHz) shared with other builds. The times are noisy; the sizes are not.

| | Withdrawals | Snapshot | Memory | Restart | Wiped | Load average |
|---|---|---|---|---|---|---|
| decided requests as (id, account), `02f25e0` | 1,070,503 | 80 MiB | 323 MiB | 2.6 s | 2.8 s | 130 |
| as time and hash in one `u128`, `2f3ccc1` | 5,045,009 | 112 MiB | 442 MiB | 3.5 s | 6.3 s | 250 |
| after the snapshot's format had changed, `f779fcb` | 5,056,210 | 127 MiB | 487 MiB | 3.2 s | 5.8 s | 40 to 100 |
| with hints in each request, `4d3fd2d` | 5,000,119 | 111 MiB | 485 MiB | 2.9 s | 5.7 s | 100 to 200 |

**The set of decided requests was most of the state.** In the first run each 100,000 requests added 7.7 MB to the snapshot. Of that, 49
bytes a request were the set. The rest was payouts in the 64 settled blocks that a rewind can reach, which does not grow with the log. At 5
million the set alone would have been 245 MB, so we did not run that. A request is now its time and 80 bits of a hash: 18 bytes in a
snapshot. To block someone's request one would need its id beforehand and 2⁸⁰ hashes. One can make two requests of one's own collide in 2⁴⁰,
and we thought that this gained nothing. It [did](33-free-places.md#the-choice), and the hash now has 128 bits.

**The interval between snapshots counts work, not time.** A restart's cost is the entries since the last snapshot, so that is what the state
machine counts. A fixed 100,000 would have every node write 100 MB every few seconds under the heaviest load, so the interval stretches to a
thirty-second of the remembered requests: 157,000 in the second run. We first chose a sixteenth, and halved it before that run, since
100,000 entries had already taken 2.6 s and 312,000 would not have fitted in 5.

**Snapshots are not synced.** All members take theirs at the same position. At 64 signers on one host that is 64 large syncs at once, on the
disk that every payout's anchor waits for. A checksum is needed anyway, so a torn file is merely a damaged one, and two older ones stand
behind it. This was reasoned, not measured.

Of the wiped signer's 5.7 s in the last run, 2.1 went on reading 1.6 GiB of log, 1.1 on fetching and decoding the snapshot, and 2.0 on
replaying what followed. The first of those [still grows with the log](17-trusting-a-snapshot.md).

## A dying predecessor

Chaos runs failed four times because a restarted node found its folder or its port taken. A process keeps its files and sockets until its
last thread has ended, and a thread in [the idle class](21-nonces-and-priorities.md) must get a processor in order to end. We timed the kill
of a 50 MiB process that shares a processor with ten busy ones.

| Its second thread | The lock is free after |
|---|---|
| normal | 0.06 s |
| nice 19 | 4.8 to 5.0 s |
| idle class | 22 s |

We first raised the node's wait from 1 to 5 s (`8e2d193`), and then took the replicas' snapshots out of the idle class (`4083f8c`). Neither
was enough, and full seed 407 failed after 25 s of waiting. This is no artefact of the test: whoever kills a signer on a busy host and
starts it again is left with no signer.

| Option | |
|---|---|
| *Weighed:* a longer wait again | No length is enough, and an operator who starts a second node by mistake would wait as long to be told |
| *Weighed:* no idle class | It is what lets a payout take the processor from the sweep at once. It [has since gone](bugs/35-starved-handover.md) |
| *Weighed:* a file table of their own for the idle threads | The ports would go with the other threads. But workers wake the runtime through a file descriptor, and it takes `unsafe` |
| *Weighed:* the holder's pid in the lock file | A wipe deletes that file, and the ports are still taken |
| **Built:** wait while any process of this program is dying | Linux shows one as a zombie that still has threads. It serves the lock and the ports alike, and a live holder is reported as soon as no node on the host is dying |

We tried it by hand on a devnet of four. We pinned s1 to a vCPU with eight busy loops, killed it, and started it again at once on the other
vCPUs, three times for each cell.

| Its folder | Before | After (`af8bff1`) |
|---|---|---|
| kept | gave up after 5.4 s, all three times | ready after 7.9 s |
| wiped | gave up at once, on its port, all three times | ready after 11.5 to 13.0 s |

## Does it still stand?

Yes, but the wait for a predecessor has changed. It was silent, had no bound, and took any dying process of this program for the holder, which was
[bug 42](bugs/42-a-node-that-cannot-start-does-not-say-why.md). It still cannot see a predecessor in another container, or one whose main thread has not run since the kill.
