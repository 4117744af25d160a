# 171. Object early, and give up late

## The problem

On machines that lose time to other tenants, healthy leaders were deposed: four times in 240 s. Patience was 75 ms, or twice the leader's own last pause. Twice as much made a true loss cost 649 ms, where it had cost 530.

## The rule

A change of leader took the patience, one hop for the objections, one for the votes to give up, and the new leader's two rounds. **The first hop now runs during the patience.**

- A replica objects once the leader's echo is 80 ms late. That costs nothing, since an objection lapses.
- It gives the term up only if f + 1 object **and it finds the leader 160 ms late itself,** or overdue with a block. Before, others' objections were enough, although they were a hop old and the leader might be back.
- An echo that stays over 80 ms late for a view's timeout counts as overdue.
- Patience grows only with the pauses of f + 1 peers. A leader's own earn it none, so they no longer slow the verdict on its true loss, and no liar can raise it.
- A voter's pause excuses the leader from 120 ms on, and not from 75. Each excuse starts the count anew.

If a leader is late only for some, those give up, and the rest follow once no quorum is left. That takes one more hop.

## Measured

In virtual time, with seven replicas at five providers and one seed:

| | Before | Now |
|---|---|---|
| the leader stops for 120 ms, eight times | deposed, if 80 ms are made the limit | stays |
| every replica stops for up to 300 ms a second, for 10 s: leaders lost | 0 to 2 in three seeds | 0 |
| the east is lost in a burst: gap; p99 | 356; 589 | 386; 611 |
| the same while all stop for up to 100, 150 and 300 ms: gap | | 372, 469, 552 |
| the leader is 300 ms late: gap | 328 | 376 |
| two censors in a row: longest wait | 2,783 (p99) | 2,903 |

In 50 staged losses of the east during a burst, each on its own seed, the longest gap was 337 to 395 ms and the p99 607 to 621. The targets are 500 and 650.

| Real processes, one run unless it says otherwise | Leaders lost without a fault | Gap at the loss |
|---|---|---|
| 122 machines, the hard case | 0 | **632** |
| the same under a storm, at 2,000 a second more | 0 | **1,033** |
| 100 signers on one full host, six runs | **1 in four of them,** as key generation ended | **548, 530, 602** |
| 25 signers, a slow, deaf or flapping leader | 0 | 374, 365, 350 |

Later runs on quieter machines had gaps of 523 to 675, and one more verdict on a sound leader, while only reads ran. We do not know its cause.

**So false verdicts are rarer on real machines, and common on a full host, and the gap still misses 500 ms.** In the run under a storm two replicas gave up 80 to 180 ms after the others, as hopeless.

## Why virtual time flatters the gap

There, what the leader has sent before the cut still arrives, and its last blocks become final during the first 215 ms. A real cut also stops what is on its way, and all five who are left must vote for a block. On one host nine proposals failed so. The gap is then nearly the whole time to the new leader's first final block:

| | ms |
|---|---|
| until the south finds the leader late: the last echo's way, and the patience | 220 |
| its vote to give up reaches the west | 85 |
| the west's two rounds, which need Asia and the south | 265 |
| **in all** | 570 |

To reach 500, patience would have to be 90 ms again. We keep 160: a false verdict costs 300 ms each minute on such machines, and a true loss costs 70 more once.

## Votes are at their distance

Without the east, the delays alone make a block final after 265 ms in the west, 305 in Asia, 315 in Europe and 335 in the south. On 122 machines [the middle replica and the last](131-tables/both-patient-east.md) took 319 and 352, and on one host 312 and 342. No other leader is nearer: Europe would need 315 for itself. So nothing was changed for that. A later run on real machines took 345 ms to the coordinator's replica, but some of its delays were wrong.

## A second reading of entries 175 to 177

A model that wrote none of them read `censorship.rs`, `quota.rs`, `notarized.rs` and the changed tests in `floods.rs`, `liars.rs` and `hosts.rs`, and found no fault. It did not read `lost_votes.rs` or the witnesses' side.

- The engine does report a certification before it sends the vote to finalize, on which the fix of bug 640 rests.
- `floods.rs` has the bounds that it had with rotating leaders. The reader's test on slow disks is milder only where both of its conditions hold at once.
- Demands and quotas allow for [the slowest pace](170-the-pace-of-the-log.md), at which a deadline can put 200 ms between two blocks. At one site that leaves only 100 ms of a view's timeout.

It later read `lost_votes.rs`, and the commit that mends the quota in an overload. Their tests are as strict as before, or stricter. One cost of that commit is untested: lying voters' open demands excuse a leader's shortfall once, by up to f times four seconds of a share and one large entry. On a budget of 540 kB that is about 1.5 s.
