# Scheduling sweeps: every member coordinates, and owners are measured against one another

## The problem

A sweep of 40,000 coins is 200 transactions. They are dealt out over all members, and the member that coordinates one is its *owner*. An
owner may die, hang or lie, and then a *stand-by* must take over. But the same sweep takes seconds on 32 cores and a minute or
more on 2, so a timeout that suits the first case makes every member sign everything in the second. Liars also spoil sessions, and each
spoilt session wastes the work of 42 honest members.

Figures *in virtual time* are from `cargo test -p signer --test duties -- --nocapture sweeps`. A *full seed* is a run of `lab/chaos full`:
74 debug builds on one host, which must retire the old key within 180 s of the last fault. Its sweep needs 1.7 million partial signatures.
[Nonces and thread priorities](21-nonces-and-priorities.md) have their own entry.

## When to take over

Dead and paused owners are easy, since they stop answering pings. The hard case is an owner that answers pings and does nothing. These times
are virtual, with two such owners among seven members.

| Option | Result |
|---|---|
| Wait until nothing has reached the ledger, and we have had no sweep work, for 3 s for each wave of stand-bys (`72ef937`) | 18.9 s, against our limit of 12. Each takeover is itself work and progress, so it restarted the wait for every other stuck transaction |
| A clock that runs during a standstill, and is never wound back (`2c0d869`) | 7.8 s. Work stops the clock only once it has piled up for 100 ms. A flood slows it sixtyfold but does not stop it, since liars can cause one |
| **A clock that runs once all but n − t owners have caught up** (`df91877`) | 3.4 s |

With the second, two killed members cost 0.9 s, two paused ones 2.2 s, two that send bad partial signatures 0.7 s, and two that withhold
them 2.7 s. With all members sharing one processor at 30 times the real cost, nothing is signed twice. On a real host at a load average of
110 to 250 (`--fault pause-signers` at `0d1fd4a`), the sweep took 66 s and made 41,277 signatures for 40,032 coins and all the payouts.

That clock then needed five corrections.

1. To a member whose ledger node is stuck, every mined sweep looks missing. In a test (`5f004da`) it signed 740 of 940 inputs again. A
   lagging node now counts as being busy (`a984d49`).
2. With nonces made ahead, a member could run out of jobs while the host had not, and took the others for hung: 2,218 signatures for 2,018
   inputs. After a backlog, a member now waits for as long again as the backlog lasted.
3. That wait left a tail of 25 s with nothing to do, although the others' sweeps had been arriving all along. Only time without an arrival
   now counts (`99a2f19`), and in virtual time the tail fell from 39.9 to 25.2 s.
4. Anyone could pay a retired address in every block, and the moves counted as progress, so nobody took over from a liar. Only a sweep is
   progress now (`8327680`).
5. A standstill that was nobody's fault counted against the owners. The next section has that.

**Even so, others could steer it,** because it went by our own workload and by the last arrival of any sweep.

| Attack, in virtual time | Standstill's clock | Now |
|---|---|---|
| An expelled operator pays 1,500 sat to its retired key and never signs, so every member is always busy. One owner is idle | 123 s, against 5.0 without | 3.9 s, with or without |
| Two owners of seven deliver one transaction every 0.9 s between them, so there is never a standstill | over 6 s, and 0.9 s more for each transaction | 3.4 s |
| 21 of 64 flood the others, on [74 machines](18-what-a-peer-may-ask.md#one-call-at-a-time) | 21 to 23 s, against 3.8 | 6.9 s, against 4.0 |

The clock now asks what the timeouts ask: how is the quorum doing? While more than n − t owners are behind, at least one is honest, so the work is slow
and a wave takes two minutes. Once there are fewer, a wave takes a third of the transaction's age, which is about what the others needed for
one transaction. Liars can only make themselves late. Each key is judged by itself, and a transaction only against those planned with it or before it.
An owner that is late loses its place as a stand-by too. This replaced the record of our workload, the time of the last arrival, and corrections 2 to 5. Their tests
all stand: a saturated host signs nothing twice, and the tail of correction 3 is 15.5 s.

We considered timing each owner's progress by itself, but that still needs our own workload to tell a backlog from a liar, and a flood steers that.

Members learn that a sweep is done from their own ledger nodes. We do not send its signatures to everyone, as we do a payout's, because a
peer's word is worth nothing unverified. At the 32 µs that a verification took in our prototype, 64 members would spend 82 core-seconds on
that, beside the 120 of signing. A sweep is sent round only when the ledger refuses it.

## Among liars

The test with 21 lying signers passed at first, but with a wait of 112 s of the 120 allowed. We repeated it on 8 vCPUs.

| Code | Runs | Longest wait | Bad answers | Not retired in 180 s |
|---|---|---|---|---|
| 98fa72d | 10 | 20–53 s | 4,800–16,500 | 2 |
| known liars come last, and sit out longer each time (5a897fa) | 4 | 36–39 s | 1,400–2,100 | 0 |
| the same, with the sweep on idle-class threads and its nonces made ahead (22ef269) | 6 | 7–8 s | 1,300–1,600 | 2 |
| the same, with waves that go by whether the queue moves (92f5c3d) | 10 | 7–15 s | 1,100–1,500 | 1 |

With 21 liars every honest member is needed, and whenever one was late the coordinator took a known liar in its place, because liars answer
fast. Ending that saved three bad answers in four, and no waiting. Our second guess was that a backlog made all 64 members coordinate every
payout. We changed the waves, saw waits fall to a quarter, and landed that before the control had finished. The control did as well, so
`f07d2e8` takes the change back.

Full seeds 39 and 42 still ran out of time, after 4.9 to 5.3 million partial signatures. We had two guesses and no evidence, so we logged
how each session ended, and ran seed 42 four times on 8 vCPUs at `f779fcb`. These are the sessions for its 201 transactions.

| Run | First | Again, by the same coordinator | By another coordinator | Most on one transaction | |
|---|---|---|---|---|---|
| 1 | 201 | 66, of both kinds | | not counted | passed |
| 2 | 201 | 74 | 24 | 2 | passed |
| 3 | 185 | 113 | **280** | **16** | failed |
| 4 | 201 | 86 | **333** | **16** | failed |

Both guesses were partly right, and the one that we had ranked first was the smaller.

**Stand-bys stampeded.** The seed kills most signers as the sweep begins, so for ten seconds nobody can sign anything. The clock took that for
the owners' fault, and each transaction had up to 16 stand-bys from then on. Each stand-by took the oldest transaction, so they all took the same
few. Since `b60ec60` a member takes first what it has the best claim to, and its clock slows sixtyfold while it cannot finish its own part.
In virtual time, after 12 s in which nothing can be signed, a sweep that needs 22,400 partial signatures asks for 22,400, where it asked for
33,120.

**Each of 64 coordinators found each liar for itself, with 200 inputs at stake.** There was a plain bug too: a known withholder with nonces
in stock was chosen ahead of an honest member whose nonces were on their way. The figures below are partial signatures in virtual time, with
5 liars of 16. The sweep needs about 35,200, and `f779fcb` asked for 126,200.

| Option | Result |
|---|---|
| Fewer coordinators, say 8 | Not built. By our estimate it makes a sweep on separate machines half as long again, with no liar in sight |
| Pass suspicions on | Not built. A partial signature proves nothing to a third party, so 21 liars can accuse as loudly as 21 witnesses |
| Always start small, as TCP does | Not built. It costs every sweep five round trips |
| A credit that a session spends and a success pays back twice (`f960c0a`) | 122,360. The credit had to cover three sessions at once, and one transaction could lose it all |
| **Drop to 8 inputs after a failure, double after each success, and keep to a quorum that delivers** (`e02b2a4`) | 65,960 |
| **And try each quorum on one signature before the first whole transaction** (`dc770ca`) | 32,480. Liars that behave during this *trial* cost what they did before |
| A trial for each new or forgiven member too (`a7a3518`, reverted in `5cce3e9`) | 36,028 against 43,882 in a test of its own, but on real processes it wasted as much as before |

At `b60ec60` seed 42 made 2.6, 2.6 and 2.3 million partial signatures, and retired its key after 96, 122 and 110 s. On the same hosts it had
made 2.7, 3.8 and 4.8 million, and had failed twice.

Our reviews also found that liars who take turns could stop a sweep for good. Thirteen of 40 refused in rotation, and the first was
forgiven, after 10 s, before the last had refused. Each relapse now doubles the time for which a member is left out, up to ten minutes
(`c74f089`). With one slow honest member, three liars of 10 could withhold nonces, hang up on each order, or refuse in rotation. Since
`8327680` the epoch retires after 8.9, 6.9 and 24 s of virtual time. One liar that hung up between its nonces and the request caused 326
sessions in a small handover, and now causes at most 10.

A session's deadline could be steered too. It was a second after the last answer, plus twice the time so far, so liars that answered one by one
tripled it each, up to two minutes, and none was ever late. Since `df91877` it is fixed when all but n − t of the team have answered. With 5 such liars
of 16, a small sweep takes 4.8 s.

## On a starved host

Full seeds 403 and 407 then failed with little waste, at 2.0 and 2.7 million partial signatures. The host was simply short of processors,
and a sweep lives on what everything else leaves. On 8 vCPUs its threads had 29%, the log and its followers 33%, the signers' bookkeeping
13%, and the test's own trace of nonces 12%. We tried all of the following. Each figure is one run, beside its control.

| Change | Evidence | Fate |
|---|---|---|
| Fewer and cheaper steps in the signer (`97ab310`) | The sweep's share of 6 vCPUs grew from 1.53 to 1.69, where we had expected a third more. Both runs took about 150 s | Kept |
| Calls wake only the signing duty (`330c6b3`), and readers poll less (`a825332`) | Seed 403 on 5 vCPUs took 149 s, against 171 | Kept |
| Pings slow down as a sweep ages (`dc770ca`), and a busy coordinator reviews the sweep less often (`32b312e`) | 1,890 pings in 30 s, against 5,010. No gain in time was measured | Deleted |
| A starved signer reads the log in *gulps*, every 250 ms (`e530631`) | Seed 403 on 4 vCPUs made 1.49 million partial signatures in its 180 s, against 0.85 | Deleted |
| The stand-in ledger verifies a starved sweep in the foreground (`189e694`) | It was needed only with the sweep at normal priority | Deleted |
| No block between a batch's opening and its deadline (`1e7c84a`) | The worst 5 s were 152, 171, 151, 168, 196 and 173 ms, against 144, 146, 136, 130, 219 and 133, for the same CPU (402 s against 400) | Reverted in `821afaa` |
| The sweep at normal priority (never committed) | It got 1.5 of 4 vCPUs, against 0.35. But a thread needs privileges to leave the idle class | Not kept |
| Reports every 3 s while starved; the sweep at nice 10 | No difference that we could see | Not kept |

Together they took seed 403 on 5 vCPUs to 132 s, while the old code had not finished after 180. They did nothing for payouts. On 32 vCPUs
the worst 5 s were 126, 132, 157, 157 and 134 ms before (`032c203`), and 178, 129, 194, 121 and 146 after (`e530631`). On 8 they were 979,
1,227 and 1,031 ms against 992, 973 and 1,167, and one run's median wait doubled.

Gulps also brought two bugs. A lying replica could hold a starved signer to 4 blocks a second (`b3a3561`). And a starved signer often did
not count as caught up: with 10 replicas it did for only 10 to 19% of the time (`ab46cd0`).

Our customers run each node on its own machine, so `f42e6cc` deleted the mechanisms that served only a crowded host, with their eight tests.
Every other test passed unchanged.

## Wrong guesses

- We thought that priority did not matter, since the first runs at nice 0 were no faster. Probably the disk was slowing the log then.
- We thought that a later run at nice 0 failed for lack of processors. It had signed nearly everything in 100 s, but the ledger, which also
  verifies sweeps in the idle class, now got no time. Submissions timed out, the signatures went to every member, and 31% of the host went
  on verifying them.
- One run on 6 vCPUs halved with the trial and the slower pings, and we believed it. On four such hosts, the old code and the new each
  failed two seeds of four.
- We thought that waste was still the trouble. It was down to a sixth: seed 407 asked for 45,000 to 49,000 signatures where it needs 40,000,
  and had once asked for 61,000. Of four vCPUs, the signers' main threads and the test's trace took 1.4 to 1.6, and the sweep 0.7 to 1.1. A
  cheaper trace would let the test pass and make the system no faster, so we left the test alone.

## Does it still stand?

Yes. On 4 vCPUs, seed 407 failed in 4 of 13 runs at `470990f` and `af8bff1`, and passed the others with 3 to 40 s left. No promise was
broken in any. With [the faster arithmetic](02-curve-arithmetic.md), seeds 42, 403 and 407 each passed once on 4 vCPUs at `a2cc236`. These
limits remain.

- A member that lies only when much is at stake can still double a sweep's cost.
- If n − t owners are idle, the takeover waits for the slowest honest one.
- A slow member is left out only once it is a second late. Four slow signers stretch a sweep about fivefold.
