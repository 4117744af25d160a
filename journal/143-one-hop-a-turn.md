# 143. One hop a turn

**It is on main since `270c3abc`, and this entry describes that commit.** Entries [185](185-a-list-for-each-loss.md) and [188](188-closing-and-racing.md) have since changed who is early, and when a batch closes. [What is left](#what-is-left) comes last.

On real machines it cut a turn from 177 ms to 74, and from 201 to 115 after a provider's loss. **That missed both targets for the rate,** which need 70, and more room above 2,000 a second.

## The problem

A member signs a payout only once its own node has the one before. So a turn took a round trip to a quorum, and five providers paid under 2,000 withdrawals a second with idle processors. Each lost provider cost a timeout.

Order needs only one honest witness in every team, which takes n − t + 1 members: 34 of 100, or two providers. So the limit is one way between two providers, and one answer of a node: 45 ms, or 6,300 a second.
A prototype came near that in virtual time, and took 157 to 188 ms on real machines. Its model had no node's delay and no stolen processors.

## The design

1. **The furthest 2t − n − 1 members are early,** and answer at once. With n − t liars they are one short of the threshold.
2. **Leads ask as soon as a payout is planned. The others make their answers and hold them.** Only sending is left in the chain, and every answer leaves through `held.rs`. Shared signatures have a queue of their own, and go to the nearest first.
3. **Every site has a lead, which adds up for itself.** If one signature had to travel, a turn would be there and back. Partial signatures sent to all would cost n² messages, and gain only the hop from a lead to its neighbours.
4. **Every waiting member submits to its own node, and looks once after 3 ms.** Where 20 members share 16 threads, the last four wait 10 ms for a thread. Their look gets one as the first submissions end. Choosing who submits would need members to know who shares a node, and costs two answers in series where nobody does.
5. **A lead also asks a spare team without each other site.** Sites are runs of equal distance in its own pings. A pong names its sender's site, which tells apart those that are equally far. Spares are for payouts of up to four inputs, and are shed while most members answer 25 ms late. A payout thus takes five sessions of each lead at most, until one stalls.
6. **A queued payout is asked for again** if all its teams count on a member that has failed since, and at most once in each turn.
7. **A batch closes 130 ms before it could be signed.** A payout's signatures on the log say how long it and its turn took. From the last such, the log adds a turn for each unsigned payout. It falls back to today's two turns while a payout is overdue, or the last took a second.
8. **Members measure who is early.** Each says on the log how far its nearest quorum is, in the mean. A ceremony names the furthest before any honest member deals. The founding waits for that, for about two seconds across regions. A handover does not wait, and its newcomers are not early.

It deletes the requests that waited in the queue of calls, the signatures that rode with every request, and the third of a quorum in a lead's radius. **But it adds about 700 lines of production code, and no timer has gone.** `TURN_WAIT` stays, or members whose nodes are down would look silent.

With 33, 27, 20, 12 and 8 members, the early ones are the south, Asia and 13 of Europe. The east and one more must then wait. Without the east all 67 are needed, and the turn is the 75 ms from the west to Europe.

## What rests on which proof

[Entry 167](167-what-the-proofs-cover.md) says what could be read of the papers, which was none in full.

- **Order** is FROST3's unforgeability with t − 1 corrupt members that are fixed before the key is made. Counting the early ones as corrupt is our step. They come from the log and not from the vote, but are the same at every member and precede every honest dealing. Naming them from the proofs of shares would have been simpler, and needs adaptive security.
- `n_minus_t_liars_with_all_early_answers_cannot_overtake_and_one_more_can` asks every member of seven kinds of committee out of turn. With one more liar it makes a valid signature.
- We thought that today's order happens to bear t − 1 liars. It does not: n − t + 1 false reports of `relayed` already open the next turn. So nothing is lost.
- **P1 and P5** do not change. Early members sync a block first, and a held answer's mandate is checked again as it leaves.
- **Liveness** is ROAST's from the second round on. That spares and held answers keep its bound is our argument: a liar holds up all of the first round, and then one session.
- A liar can give false times. That makes six payouts queue, or one be planned at a time. Liars that call themselves far take the early seats, which makes turns as long as today's.

## Virtual time

The real duties run, with a node of 16 threads at each provider, 10 ms a submission, and blocks that are final up to 60 ms apart. Times are ms from the first site's finality. A payout holds 316 here, and 282 in the benchmark. `providers::figures` prints these.
They were taken while batches closed 200 ms ahead. "Today" has [entry 142](142-slow-bitcoin-nodes-and-long-queues.md).

| 25 members, lost | none | east | west | Europe | Asia | south |
|---|---|---|---|---|---|---|
| a burst of 1,000 at the loss, today | 618 | 1,124 | 1,143 | 1,088 | 618 | 663 |
| with the patch; the target is 300, or 450 | 287 | **523** | 392 | 329 | 423 | **473** |
| most a second, today | 2,370 | 1,738 | 1,738 | 1,896 | 2,370 | 2,054 |
| with the patch | 6,478 | 3,476 | 5,530 | 6,478 | 3,476 | 3,476 |

Each burst takes as long after the loss as at it, within 3 ms. Without the east, Europe must wait, and sees the block 50 ms late.

| What each part gains: all but | Burst | as the west is lost | p99 at 40 a second | Most a second |
|---|---|---|---|---|
| nothing | 287 | 392 | 258 | 6,478 |
| early members | 493 | 653 | 327 | 3,002 |
| asking ahead | 512 | 723 | 331 | 2,528 |
| spare teams, with 5 sessions for 17 | 287 | 755 | 258 | 6,478 |
| closing by measure | 493 | 693 | 318 | 6,636 |
| the look | 293 | 396 | 258 | 6,320; without the west 4,898 for 5,530 |

In the next table 100 members lose 8% of their time to other tenants, and one in twelve loses 40%, in spells of 10 ms and sometimes 100. Each figure is one seed. A second gave the same rates for A and its variants without a loss, and a tenth less with one.

| 100 members | Burst | Median, p99 at 40 a second | at 2,000 | Most a second |
|---|---|---|---|---|
| today | 725 | 252, 411 | 415, 585 | 1,896 |
| **A, this design** | 364 | 259, 379 | 259, 337 | 4,898 |
| A without the look | 391 | 257, 347 | 258, 344 | 4,424 |
| A without spares | 370 | 271, 399 | 274, 367 | 4,582 |
| A with three more near teams: 28 sessions | 353 | 250, 353 | 258, 337 | 5,372 |
| B | 238 | 258, 430 | 259, 343 | all 7,000 |
| C | 240 | 195, 271 | 197, 276 | all 7,000 |
| *the east lost:* today | 1,221 | 322, 535 | 1,103, 1,864 | 1,580 |
| A | 571 | **369,** 533 | 364, 460 | 3,160 |
| A, closing 130 ms ahead | 571 | 310, 535 | 338, 438 | 2,844 |
| B | 664 | 388, 499 | 359, 474 | 6,650 |
| C | 271 | 258, 372 | 257, 373 | all 7,000 |
| *33, 27, 20, 12, 8, the east lost:* today | 1,340 | 362, 600 | 1,135, 1,798 | 1,580 |
| A | 528 | 332, 476 | 372, 553 | 3,002 |

With nodes that take 500 ms, the longest wait falls from three such delays to under 1.2 s, once one has been measured.

## Real machines

122 machines ran 67-of-100, with a node at each provider. Each figure is one run, and all kept every promise and refused nothing. Other tenants took 5 to 13% of the median signer, and up to 62%. The runs of today lost more than ours.
The build was an earlier state of the patch: it was given the early members by name, closed batches 200 ms ahead, and lacked the fall-back after a second.

| | Between full payouts: median, p90 | Paid a second | Median wait | The wait |
|---|---|---|---|---|
| 4,000 a second: before this round | 177, 195 | 1,573 | 22,266 | 65,736 |
| A | **74, 102** | 3,105; 3,650 to 4,000 from 10 s on | 5,802 | **17,676** |
| 2,000 a second in a handover, the east lost: before | 201, 242 | 1,344 | 25,269 | 86,367 |
| A | 115, 186 | 2,037 | 1,124 | **10,803** |
| A, with the new log | 117, 168 | 2,039 | 925 | **10,980** |
| bursts in a handover, the east lost: before | | | 816 | 4,412 |
| A, with the new log | | | 690 | 990 |

- **A turn is about 55 ms for the answers, 3 to submit, and 17 at the node.** The last to answer were machines that lost 15 to 44% of their time, in the lead's own site, which is in every team. No lead had to repeat a session at 4,000 a second.
- Those waits are backlogs that a turn at the limit cannot drain. At 4,000 the old log stalled for 1.1 and 2.2 s. In the last run at 2,000, the wait was under 820 until the loss. Only half was paid in the next 5 s, **which we have not explained,** and the rest drained for 30 s.
- A signer used 0.16 of a processor at 4,000 a second, as before at 1,573, and the busiest 0.37.

## The rivals

[143-rivals.patch](143-rivals.patch) goes on top, and has B, C, the further near teams and the switches of these tables. **B and C ran at full size only in virtual time.**

- **B, one payout of up to 100,000 vB,** has no queue at any load that we tried. But it leaves version 3, so a recipient can fill its cluster and keep the sponsor out, and we know no way to mine it as promised. Its many inputs also rule out spares, so a loss costs a timeout.
- **C, eight payouts in a turn,** is the fastest by every figure. Its limit is one answer of a node for each payout, and it paid all 12,000 a second once 24 payouts could be unsigned. One liar can reorder those eight.

**A wins, as the only one that keeps every promise.** It does not carry 2,000 a second through a loss on such machines, so C should become a parameter that custodians can vote for.

## What failed

- **A queue that the log kept by itself,** with a quarter added to each turn. It let six payouts queue at any sudden slowness, and held a burst's last batch for 80 ms too long.
- **Taking a payout that found no queue for a short turn.** The measure decayed, batches bunched, and waits swung between 200 and 1,100 ms. Such a payout says only that turns may be shorter.
- **Timing only the members that wait,** when the early ones had not been asked ahead. That built a standing queue: a median of 759 ms for 307.
- **Pacing among idle liars,** whose payouts take 1.6 s. Two tests went over their limits until the fall-back came.
- **A stock of 128 nonces for everyone on call** drowned thin links in 3 of 50 seeds. Only leads that ask spares now hold it.
- **Ranking members by their mean lateness** gained nothing: 4,898 a second either way. Nor did [ranking by when held answers come](143-rank-by-release.patch): 4,898 and 5,214, and 3,002 and 2,528 without the east, against 3,002 and 2,686.
- **More near teams** gain a tenth of the rate for 11 more sessions. Several of 34 members are slow at once, and no few teams avoid them all. They are left out until real machines have tried them.

## What is left

At `270c3abc` the simulator played all 5,314 seeds of CI's profiles and sieges, and caught all 49 planted bugs. Two seeds failed, by [a sponsor's child](bugs/901-a-sponsors-child-kept-an-undone-parent-unmined.md) and by its judge. The outside checker had [a fault of its own](bugs/850-the-checker-took-parts-for-turns.md).
Eight of the nine liars' tests passed. With 21 silent dealers the ceremony took 30.6 s of the 30 allowed, and 34.9 s in a later run. On five cores it aborted twice, while members still checked escrows: those had taken 114 s of processor time, and following the log as much. That code is as in the last release, whose CI gave each such federation eleven processors where these runs gave eight. We have not run that release on eight.

Since then, [C is a parameter](186-payouts-that-share-a-turn.md), [large withdrawals leave time to small ones](187-a-rest-after-parts.md), and the API shows the early members. The two patches of this entry apply only to that commit. These are open:

1. **The rate has little to spare.** Single runs on quiet machines [carried 4,000 a second, and 2,000 through a loss](188-closing-and-racing.md#real-processes). [Racing teams](188-closing-and-racing.md#racing-teams) are a patch, with a better rule for closing and distances that age.
2. A burst at the moment of a loss takes up to 573 ms, against 450.
3. Signing has more lines and timers than under rules 4.
4. A committee of only newcomers goes by its list until its next handover, and so does a key of rules 4. Two providers within 10 ms of each other count as one site.
