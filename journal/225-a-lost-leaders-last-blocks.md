# 225. A lost leader's last blocks

## The problem

On 122 machines a lost leader stopped the log for 520 to 680 ms, and the hard case waited 1,092 ms against a target of 900. Virtual time gave gaps of 337 to 395 ms. [Entry 171](171-object-early-give-up-late.md#why-virtual-time-flatters-the-gap) blamed the hops alone, and concluded that only less patience would help. **That was a wrong guess.**

## The cause

Cuts in virtual time now also drop what is on its way. Five seeds then gave gaps of 462, 469, 601, 603 and 608 ms, like the real ones. This is one of the long ones, in ms after the east's loss:

| | |
|---|---|
| 74 | The west has a quorum for view 159, from both replicas in the east, itself and Europe. The proposal never reached Asia or the south |
| 152 to 166 | All five give the term up: Asia in view 158, the south in 159, and the others in 160 |
| 130 to 185 | Asia and the south learn of those quorums, and only then ask for the blocks |
| 277, 356 | They have them, go on to view 160, and give that up too |
| 442 | The west has five votes in one view, and proposes. It could have done so at 251 |

Votes to give up count only within one view, and a replica leaves a view only once it holds that view's block.

## The rule

**When a replica begins to doubt the leader, it passes on the blocks that it has voted for and that are not final.** So they travel during the second half of the patience, as the objections do. Each block is passed on once, as an outline. A leader that keeps raising doubts can thus make each voter send what it sends itself, and no more.

| The east is lost in a burst | Gap | Until f + 1 replicas hold the burst |
|---|---|---|
| virtual time, before, 5 seeds | 462 to 608 | 623 to 755 |
| with this rule alone, 12 seeds | **270 to 343** | **556 to 566** |

On 122 machines, one run of the hard case had a gap of **496 ms and waited 892,** where the old code had 675 and 1,092. That run also had blocks [100 ms apart](227-the-pace-stays.md) and batches of 85 ms in place of 25, which both lengthen the wait. The gap is shorter in virtual time since some of the old leader's blocks become final in it. If none does, it is 160 + 85 + 265 ms, and that is what the real one took.

## Options that were not built

| Option | Why not |
|---|---|
| Lead from a provider with one replica | Europe needs 315 ms for a block where the west needs 265, and its own loss would still take the leader |
| The successor proposes before the term has ended | Three rounds among all five remain. By the delays it gains 15 ms in the west and 45 in the south, and the engine does not allow it |
| The two farthest voters give up sooner | 30 ms. A pause of 130 ms would then cost the leader two votes |
| Half the patience if a second replica falls silent with the leader | 30 ms, since the objections must still travel. One liar could claim that silence |
| Vote to give up several views at once | The engine would not know of those votes, and could finalize such a view |
| Leave a view without its block, once the term is given up | A finalization reopens the voter's final votes, which must name a block on its disk |
| Fetch a block on seeing a vote for it | A round trip where this takes one hop |

Gateways already send each entry to the successor.

## A voter that lacks entries

While every vote is needed, such a voter stops the log for a round trip. On real machines at 3,500 entries a second, two voters each fetched about 120 times in six minutes, and most windows of 5 s had a gap of 200 to 345 ms. We take those for the same events, and do not know why the entries were late.

A proposal carried at most 24 kB for each voter, since more would hold up the votes on a quiet link. **It may now carry twice the median of the last 12 blocks,** within the same share of the budget. So bursts and thin links are as before, and on the default budget it is at most 66 kB. In virtual time, at 2,400 entries a second that stop reaching a needed voter, the longest gap fell from 168 ms to under 75.

On real machines under a storm, in one run each, the five that were left fetched **9 to 20 times with this, and 31 to 219 without.** Other gaps than the loss's were then at most 247 ms. **The loss's own was 586,** so under a storm it still misses 500. The west's first block had 234 kB and took 422 ms in place of 265, which would fit one fetch.

## What is left

- **Without this rule, one run under a storm had a gap of 2,570 ms, which we cannot explain.** The west's first block had 294 kB and took about 1.5 s to get its five votes, so that term was given up too. Only the west's log was kept. In virtual time, with 3,000 entries a second that reach neither Asia nor the south, ten seeds gave gaps of 576 to 776 ms without the rule, and 463 to 465 with it. We guessed that a voter asks lost peers for a block, but sparing those changed nothing there.
- A new term's second block still waits until the first has a quorum, which is 170 ms.
