# 276. A needed voter that is behind

## The problem

On real machines a lost leader stopped the log for 290 to 810 ms, and twice for 2.5 s. In one of those two, the south's replica had 60% of its time stolen. It never led. But after the loss all five votes are needed, so whatever it had fallen behind with then stops the log.

All figures here are in **virtual time** and in ms, unless they say otherwise: seven replicas at five providers. Three numbers are the least, the median and the worst of the seeds.

## What we found

We stopped or cut off the south for up to 3 s, and lost the east as it came back. The longest gaps had two causes, which are [bug 991](bugs/991-a-voter-fetched-one-block-a-round-trip.md).

| The south is back after 2 s, and the east goes 200 ms later. The south's reader is off | Gap |
|---|---|
| before | over 2,750, where the run ends |
| a block comes with up to 19 of its ancestors | 1,480 |
| with up to 40 | 1,060 |
| and those are asked for at once, but only by the log | 1,179 |
| and silent peers are asked last | 1,179 |
| **and a first request is repeated once its peer falls silent** | under 1,000 |

The third step made this seed worse. We guessed twice before we traced it: requests to the east had been on their way at the loss, and were awaited for 760 ms each.

| With its reader, and the loss within 400 ms | Back after 700 ms | After 2 s |
|---|---|---|
| before, 24 and 16 seeds together | 363; 680; **1,763** | |
| all but the last step, 16 seeds each | 396; 585; 813 | 550; 642; 833 |
| now | 366; 438; **650** | 378; 613; **642** |

The first row had a shorter warm-up, and links that seem up after the cut. **We have not shown that this was the cause of either real gap.** It fits them: a replica's own reader steps in only after one or two seconds.

A liar can now make a replica hold 64 of its outlines, where that was 32. Each has at most a MiB.

## Guesses that did not hold

| Guess | What we saw |
|---|---|
| A request for a certificate goes to a lost peer, and holds the asker for 1.8 s | It can, by reading. No gap in 224 seeds with such links was that long |
| A robbed leader should be given up sooner | With stops of up to 100 ms it stays, and the p99 is 335 to 341 in place of 268. With stops of up to 400 it was replaced in 8 of 8 seeds, with gaps of 260 to 587 |
| Cold windows slow a large first block | Not modelled, and not shown. On real machines first blocks of 237 to 270 kB took 277 to 300 ms, which is the distance. One of 311 kB took 630 |

## Lost packets

A lost message now costs its link a round trip in the model. With 1% lost, the p99 is 352 in place of 268, and **the gap at a loss is 631 to 798.** On real machines it was 641, and that is the 700 ms for which [batches waited](220-tables/lossy.md) there. Patience has learnt that every link pauses for a round trip, so the verdict takes twice that. We changed nothing, since [both levers](276-excuses.patch) depose more sound leaders:

| | As it is | One late voter starts no count anew | And the second half of the patience is always 80 ms |
|---|---|---|---|
| gap with 1% lost, 8 seeds | 631; 706; 798 | 624; 684; 859 | **446; 544; 593** |
| gap if a voter stops for 700 ms at the loss | 363; 598; 671 | **363; 369; 410** | the same |
| gap if all stop for up to 150 ms, 24 seeds | 289; 411; 713 | 289; 398; 713 | |
| deposed by queues of up to 200 ms on all links | 0 of 8 | 0 of 8 | **4 of 8** |
| deposed by stops of up to 300 ms, with the west lost | 8 of 24 | 10 of 24 | |

## What the log must show

This is from a writer's send, in any region, until replicas in four regions have the entry's block as final. Members in four regions make t, and read from those. It leaves out the way to a gateway, and a member's own work, which on real machines take about 35 and 15 ms.

| A burst of 1,000 | p99 | Target | Seeds |
|---|---|---|---|
| at rest | 306; 307; 310 | **300, missed** | 3 |
| after the east or the west is lost | 444; 447; 451 | 450 | 10 |
| after any other is lost | 304 to 340 | 450 | 15 |
| as the leader's provider is lost | 584; 590; 597 | 650 | 50 |
| the same while all replicas stop for up to 150 ms, about once a second | 457; 702; 937 | | 50 |

With those 50 ms, the first two miss their targets, and the third just holds. The distances stand in the way: after the east's loss the west waits twice for the south, which is 170 ms away. The benchmark's `--timings` now gives the whole figure for each 5 s. In one run on real machines it was 344 to 370 ms from 5 s on until the loss, at 2,000 a second beside bots.

**In 50 staged losses the gap was 270; 274; 343,** against a target of 500. With those stops it was 274; 399; 713. On real machines, with sharp cuts and before this entry's changes, four losses gave 349, 448, 502 and 615. The second and the fourth had a robbed voter, and in the fourth it gave up 180 ms after the others.

With syncs of 20 ms the p99 is 425 to 438. `3cf1f59e` does not run in virtual time. On real processes, [entry 170](170-the-pace-of-the-log.md) has one run each: a wait of 767, against 1,135 with rotating leaders.

## A staging that hung

In about 1 of 350 runs, a test of `lost_votes.rs` waited in vain for its first two votes. In the one that we traced, a replica voted 0.5 ms after its link came up, and we infer that the vote was dropped. A real leader's first beat has it repeated, but the tests' stand-in sends no beats. It now proposes only over a link that is 300 ms old, and 1,001 runs then passed. To wait for a replica's beat would have emptied the test of a disk that hangs.

## What is left

- **A needed replica that is too slow for the load takes the log with it.** On real machines, with a fifth of its speed after the east's loss, the run waited 41 s in one run before bug 993's fix and 66 s in one after it, with gaps of up to 7.6 s. Both kept every promise. With 60% stolen, 2,000 a second without bots waited 1.3 s.
- At 4,000 a second, with two other replicas robbed, a leader with at most 17% stolen was deposed once, for a gap of 403 ms. We did not find out why.
- A new term's second block still waits 170 ms for the first's quorum.
- A proposal that cannot carry all that a voter may lack should carry the oldest, since the newest are mostly on their way.
- [Bug 641](bugs/641-former-replicas-began-a-rival-log.md) and the weaker promises of [entry 175](175-a-leaders-share-and-quota.md) are as they were.
