# A starved sweep: what a small host spends its time on

*Gulps, the ledger's fallback, the slowing pings and the slower review were [deleted later](deleting-the-thicket.md).*

## The problem

`lab/chaos full 407 407` [did not retire its old key in 180 s](the-second-final-check.md) on a slow host with 8 vCPUs. It was the third
such failure in three rounds. The test runs 74 debug builds on one host, and a sweep's threads get only what everything else leaves.

We reproduced it by pinning the run to a few of 32 vCPUs (Xeon), and compared versions side by side on disjoint sets of them. Other work
shared the machine, so only runs of one moment can be compared, and each figure is one run. With the devnet in memory (`TMPDIR=/dev/shm`)
the log runs at full pace and the test is harder. Times below run from the last fault's end to retirement.

```sh
cargo build -p custody --features misbehave
taskset -c 0-4 target/debug/custody chaos --seed 403 --signers 64 --coins 40000 --depositors 2000000 --handovers 1
```

On 6 vCPUs the sweep's threads had 0.7 to 1.4, and the test's own trace of nonces about 0.8. The rest went whether or not anything was
swept. We also logged every session and counted every input. Seed 407 asked for 61,000 signatures where it needs 40,000, and a signer
took 42 pings and 42 pongs a second, half of all its inputs.

## What we kept

| Change | Why | Evidence |
|---|---|---|
| **A trial of one signature** before a coordinator's first whole transaction (`dc770ca`) | 17,000 of those signatures were in large sessions that a liar spoilt or a fault cut short | 5 liars of 16, in virtual time: 65,960 partial signatures before, 32,480 after. Liars that behave for the trial cost what they did |
| **Pings slow down** as a sweep ages (the same commit) | to learn of a hung member after a quarter of the time already taken costs little | 5,010 pings in 30 s before, 1,890 after |
| **Calls wake only the signing duty** (`330c6b3`), and **heads are polled a third as often** while blocks come (`a825332`) | the duties' bookkeeping was 13% of a starved host, and polls 7% | together, seed 403 on 5 vCPUs: 171 s before, 149 after |
| **A coordinator with work in hand reviews the sweep every 200 ms**, not 50 (`32b312e`) | walking every flight was about 3% of a starved host | not measured by itself |
| **A starved signer reads the log in gulps** (`e530631`) | one certificate then proves several blocks, their entries are checked in a batch, and the duties run once | seed 403 on 4 vCPUs, in the 180 s: 0.85 million partial signatures without, 1.49 with a first version |
| **The ledger verifies a starved sweep in the foreground** (`189e694`) | see the second wrong guess | its test |

All together, seed 403 on 5 vCPUs took 132 s. Beside it the old code had not finished after 180. On 4 vCPUs, seeds 403 and 407
both still failed. All four ran in memory.

We had [turned down starting small](sweeping-among-liars.md) because it costs five round trips. A trial costs one.

A member counts as starved by the work that it gets through, and not by how long the sweep has taken. A vault of 400,000 coins takes a
minute on a healthy host, and its payouts must not wait for gulps. Its worst 5 s stayed at 242 ms.

## What lost

**Holding blocks back while a batch is open** (`1e7c84a`, reverted in `821afaa`). A payout needs the block that opens its batch and the one
that closes it, so the two between looked like pure cost. But on a quiet host with 32 vCPUs (EPYC) the worst 5 s rose in five pairs of six,
and the host's processor time did not fall:

| | Worst 5 s p99, ms | Host's CPU, s (median) |
|---|---|---|
| without (`dc770ca`) | 144, 146, 136, 130, 219, 133 | 400 |
| with (`32b312e`) | 152, 171, 151, 168, 196, 173 | 402 |

Our reading is that the closing block then also carries the members' reports, which [taking turns](taking-turns.md) had spread out. The
runs with it also happened to lose more time to other tenants, and `32b312e` has the slower review too, which we kept and did not
separate from it. On starved hosts we saw no clear gain either.

**Giving the sweep normal priority**, tried with a switch and never committed. With one thread at nice 0 the sweep had 1.5 of 4 vCPUs
where it had 0.35. To use that only when starved, a thread must leave the idle class, which takes privileges, or hand its job to another,
which it cannot do in mid-job. And on a host with nothing left over, a killed signer's idle threads would [be very slow to die](chaos.md).
At nice 10 there was next to no gain.

**Reporting blocks every 3 s while starved** made no difference that we could see. A newer libsecp256k1 would make nonces 15% cheaper;
we [again left it](a-larger-vault.md#making-nonces-cheaper-not-done).

## Wrong guesses

- **That priority does not matter.** The first runs at nice 0 were no faster, and we reasoned that sleepy threads get all they ask for
  whatever the weights. Probably the disk was slowing the log then, which left the sweep enough.
- **That the run at nice 0 then failed for lack of processors.** It had signed nearly everything in about 100 s. But the ledger verifies
  sweeps in the idle class too, and now got nothing. Submissions timed out, so each coordinator sent its signatures to every member, and each
  verified and submitted them: in one such run 31% of the host went on verifying. The ledger now gives its background a second.
- **That the trial and the pings would do.** One run on 6 vCPUs halved, and we believed it. On four hosts with 6 vCPUs (EPYC), old and new in
  turn, seed 42 made a quarter fewer partial signatures, but each version failed two of the four seeds. Those hosts'
  speed drifts by more than such a gain.

## What it costs elsewhere

`custody bench handover`, the old code (`032c203`) and the new in turn, on a host with 32 vCPUs (EPYC):

| | | Worst 5 s p99, ms | Wait p50, ms | Sweep, s |
|---|---|---|---|---|
| all 32 | old | 126, 132, 157, 157, 134 | 69, 77, 73, 70, 66 | 3.2, 2.9, 3.9, 2.8, 3.0 |
| | new (`e530631`) | 178, 129, 194, 121, 146 | 74, 71, 71, 70, 69 | 3.1, 3.2, 3.5, 2.8, 3.0 |
| under `taskset -c 0-7` | old | 979, 1,227, 1,031 | 92, 103, 90 | 27, 38, 36 |
| | new (`470990f`) | 992, 973, 1,167 | 200, 114, 98 | 31, 32, 25 |

The ranges overlap throughout, so this is no gain for the main job. It may be a small loss: two of the new code's runs on 32 lie above all of
the old's, though [five more](../docs/performance.md#against-the-baseline) had 141 to 173. On 8 vCPUs one run's median wait doubled, as gulps
would make it.

## Result: more room, and still a floor

[The check that followed](the-third-final-check.md) passed all 21 full runs on hosts with 8 vCPUs, with 95 s or more to spare. But it met no
host as slow as the one that had failed, where eight `custody bench signing` at once took 11.1 s. Four of our Xeon's vCPUs take 10.4 s when
the machine is quiet. So we ran the final code on four each, while other clusters and builds used the rest:

| Full seed, under `taskset` with 4 vCPUs | Left of the 180 s |
|---|---|
| 407, the old code | **failed**. On a quieter machine, earlier, it had 4 s left |
| 407 | **failed** |
| 403, 605 | 18 s, 28 s |
| 407 three more times, with sessions logged to see why | 15 s, **failed**, 15 s |

**So on half the processors the test still sits at its limit, and a host like the one that failed may fail again.** No promise was broken
in any of them, and no withdrawal waited more than 49 s. In the logged failure a session took about 14 s, since 64 share the host, and
one that a withholder had stalled was given up only after 25 to 71 s. Of the heirs' 53 large sessions, 18 gave no
signatures. A payout had three sessions on average. What we would try next:

- a trial whenever a team gains a member, and not just once a sweep;
- heirs that begin before a standstill, when an owner has delivered nothing while everyone else has;
- stand-bys that wait longer for a payout while they are starved.

## Another round: the floor is arithmetic

We tried the first of those, and counted what the others could gain. Seed 407 ran six times at once, on four vCPUs each, with its
sessions logged. The sweep needs about 40,000 signatures.

| | From the last fault's end to retirement, s (180 allowed) | Signatures asked for, in thousands |
|---|---|---|
| `470990f` | 170, 169, 140; 158, **failed**, 166 | 47.8, 47.1, 44.6; 47.0, 47.0, 45.8 |
| a trial for each new or forgiven member (`a7a3518`) | 141, 174, and one that [failed before its sweep](a-dying-predecessor.md) | 46.8, 47.4 |
| without it, and with the reader mended (`af8bff1`) | 177, **failed**, 170 | 48.6, 45.2, 46.7 |

**The trial lost** (reverted in `5cce3e9`). In virtual time it did what we had hoped: two liars of seven that came back in mid-sweep
made it ask for 36,028 partial signatures, and not 43,882. On real processes we could see no difference in what was wasted.

**Wrong guess: that waste was still the trouble.** It is down to a sixth of the work. All the payouts' sessions together, which more
patient stand-bys would thin out, are for 2,100 to 4,700 signatures. In mid-sweep, of the four vCPUs:

| Signers' background threads | Their main threads, with the test's trace of nonces | Their followers | Their other threads | Replicas | The test's relays |
|---|---|---|---|---|---|
| 0.7 to 1.1 | 1.4 to 1.6 | 0.4 to 0.5 | 0.3 | 0.3 to 0.4 | 0.2 |

The trace works out each public nonce again, which costs as much as making it. A cheaper one would let these runs pass, and would
make the system no faster, so the test stays as it is. **On four such vCPUs it still fails now and then, and we have no fix.** In
`.ci/run`, where four full runs share 32, they had about two of their three minutes left.

**A starved signer was not always caught up.** [A reviewer had suspected](review-of-the-last-changes.md) that of more than 7 replicas,
and we had set it aside. It held for 4 and 7 too. A reader asks for about 4.4 heads a second, and one that gulped took about one answer for
each pause of 250 ms. So answers queued until they were too old to count, and meanwhile the signer reported no blocks and failed its
probe. It now takes all that wait before it pauses (`ab46cd0`). The share of 20 s in which four such readers were caught up, under load:

| Replicas | Before, % | After |
|---|---|---|
| 4 | 97, 94, 100, 99 | 100 each |
| 7 | 100, 96, 95, 88 | 100 each |
| 10 | 19, 10, 12, 14 | 100 each |

It did not shorten the runs above. They may be a little longer, but there are too few to tell.
