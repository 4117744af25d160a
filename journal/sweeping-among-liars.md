# Sweeping among liars: small stakes, one team, and heirs that do not stampede

## The problem

`lab/chaos full 42 42` [did not retire its old key in time](final-check.md) on a host with 8 vCPUs. It broke no promise, but made
5.3 million partial signatures where the sweep needs 1.7. Every run with liars made 2 million or more. We had two guesses and no
evidence, because nothing recorded how a session ended.

So we logged each session's start and end, and ran that seed four times on such hosts (AMD EPYC, `f779fcb` plus the log lines).
The seed fixes the faults and not the timing, and two of the four failed. Sessions for the sweep's 201 transactions:

| Run | First | Again, by the same coordinator | By another coordinator | Most on one transaction | |
|---|---|---|---|---|---|
| 1 | 201 | 66, of both kinds | | not counted | passed |
| 2 | 201 | 74 | 24 | 2 | passed |
| 3 | 185 | 113 | **280** | **16** | failed |
| 4 | 201 | 86 | **333** | **16** | failed |

Both guesses were partly right, and the one that we had ranked first was the smaller.

## What failed the test: heirs

The seed kills or rolls back most signers as the sweep begins, and then cuts some off. For ten seconds nothing can be signed by
anyone. The [standstill clock](taking-over-sweeps.md) took that for the owners' fault, and it only ever adds up. So for the rest of
the sweep each transaction had up to 16 heirs. That alone would have been harmless, since each coordinator runs one session at a
time and there were transactions enough for all. But each took *the oldest* that it was heir to, so they all took the same few.

Two changes (`b60ec60`), either of which a reader might have expected from the start:

- A coordinator takes first what it has the best claim to: its own, then those for which it is first heir, and so on.
- A member that cannot finish its own part holds no standstill against the others. Its clock slows sixtyfold, as it does when
  its threads are busy. It does not stop, since one key's committee may be frozen for good while another's needs an heir.

We thought of letting progress wind the clock back. That was our first design, and [it was slow](taking-over-sweeps.md) against
owners that really do nothing.

## What every run wasted: 64 coordinators, each finding each liar with 200 inputs

A session with one liar in it wastes the work of 42 others. A withholder hides a member that sends bad answers, since the sum is
never checked, so each kind costs a session of its own. And a coordinator has only three transactions over which to spread what it
has learnt. There was a plain bug too: a session began with the first quorum whose nonces were in stock, so a known withholder
with nonces left over was chosen again ahead of an honest member whose nonces were on their way.

| Option | |
|---|---|
| Fewer coordinators, say 8 | Divides the cost of learning by 8, but by our estimate makes a sweep on separate machines half as long again, or worse, with no liar in sight. Not built |
| Pass suspicions on | A partial signature proves nothing to a third party, so 21 liars can accuse as loudly as 21 witnesses. And all 64 start at once, before there is anything to pass on. Not built |
| Always start small, as TCP does | Five round trips for the first transaction of every sweep, a second between regions. Not built |
| **Start whole, and drop to 8 inputs after a failure** | Costs nothing until something fails. Each success doubles the stake, so a later failure wastes no more than has been signed since the one before |

A session can now be for part of a transaction. A request names its first input, and the signer still computes every message from
its own state. A coordinator also keeps to one quorum while that delivers, where it used to rotate to untried members with each
transaction, and waits for that quorum's nonces.

**A wrong turn** (`f960c0a`): we first kept a credit, which a session spends and a success pays back twice. It needed no notion of
failure, and had a tidy bound. But small committees run three sessions at once, so the credit had to cover three, and one
transaction could lose them all. The test that we wrote for it showed no gain at all.

| Partial signatures asked of other members (`signer/tests/duties/sweeps.rs`) | Needed, about | `f779fcb` | Credit | Stake, with the heirs' changes |
|---|---|---|---|---|
| 5 liars of 16, of two kinds; one transaction for each coordinator | 35,200 | 126,200 | 122,360 | 65,960 (before those changes) |
| 12 s in which nothing can be signed, and then the whole sweep | 22,400 | 33,120 | | 22,400 |

## Result

The same command on the same three hosts, once each, at `b60ec60`:

| | Partial signatures, millions | From activation to retirement, s |
|---|---|---|
| before, runs 2 to 4 | 2.7, 3.8, 4.8 | 121, and twice not within the 180 s after the faults |
| after | 2.6, 2.6, 2.3 | 96, 122, 110 |

What remains is each coordinator's first failed session, a third of this sweep, and the work that the seed's restarts throw away.
A member that lies only when the stake is high can still double a sweep's cost.

## A second failure, with no waste in it

[The next check](the-second-final-check.md) passed seed 42 and failed a new one, full 403, on a host with 8 vCPUs. It had made
only 1.95 million partial signatures. The host was simply short of processors, and a sweep lives on what everything else leaves.
A profile of that seed on 8 vCPUs of a Xeon gave the sweep's threads 29%, the log and its followers 33%, the duties' bookkeeping 13%,
and 12% to the test's own trace of nonces, which computes each a second time. We left the trace alone: it is part of the test.

- **Fewer steps.** Every member woke each 5 ms while any payout was unsigned, ran all its duties for each ping, and ranked
  its sweep's candidates at every message. Now only a payout's coordinator does the first, and the others happen when they can matter.
  We expected the sweep's share to grow by a third. Side by side on 6 vCPUs each it grew by a tenth, from 1.53 to 1.69, and **the
  runs took equally long**: about 150 s from activation to retirement. The shares are from a second pair, which also kept in step.
- That sameness led to the tail. The last 25 s were spent with the sweep's threads nearly idle, waiting to take over from two liars that never
  coordinate. After a backlog an heir gave the others as long again, up to 30 s, though their sweeps had been arriving all along. Now only the
  time without an arrival counts. In virtual time that tail fell from 39.9 to 25.2 s, signing included.

**This did not close it.** In the check that followed, seed 403 passed and seed 407 failed in the same way, on the slowest of 18 hosts.
The test is also a budget of processor time, and its hosts differ twofold. [A starved sweep](a-starved-sweep.md) goes on from here.
