# 188. Closing batches, and racing teams

## When a batch closes

**Problem.** At 50 a second a typical request waited 155 ms for earlier payouts. A batch closed a fixed 130 ms before its turn, whatever the round trip to a quorum was.

**On main,** it closes by the round trip of its [list](185-a-list-for-each-loss.md), and half of the foreseen queue is believed.

A turn has two lengths, which we had missed. The second site's lead has a longer trip than the best one. While no queue stands, it is late with each signature, so its members get that from the best lead, and a turn is there and back: 122 ms without the east. Only in a queue of 100 ms or more is it one way. A rule that goes by the last turns thus keeps a queue once it has one.

Cells are from `providers::figures`, in ms, for one seed. The last two columns have 100 members that lose 8% of their time.

| The rule | A burst after steady load, all up | Median without the east, no time stolen | With it stolen | Its p99 |
|---|---|---|---|---|
| before, with the one list | 287 | 286 | 310 | 535 |
| the trip as each lead measures it | 393 | 233 | 363 | 517 |
| the list's trip, and half of the queue: **main** | 318 | 256 | **361** | 517 |
| all of the queue | | | 330 | 492 |
| twice the queue | | | 318 | 643 |
| all of it, and 130 ms for the trip | | | 310 | 456 |
| all of it but half of a rush, with racing teams: the patch | 318 | 233 | 290 | 406 |
| no turns at all: `payouts_per_turn` = 8 | | | 261 | 415 |

**So with stolen time main's median is 50 ms worse than before, and the patch's is 20 better.** A trip that leads measure fails because the furthest lead sees no queue where the best one has 100 ms of it.

## Racing teams

Any of the 34 members that wait can stall, and ranking them [gained nothing](185-a-list-for-each-loss.md#what-failed). [The patch](188-racing-teams.patch) fills a lead's unused spares with teams that each leave six of them out. A payout that is over half full gets six spares for four.

| 100 members, 8% stolen: most a second | Main | The patch | Sessions for a small payout |
|---|---|---|---|
| all up | 4,740 | 5,372 | 17; 20 |
| without the east | 3,160 to 3,476 | 3,950 | 4; 15 |

It also lets a distance age, over 32 to 64 pongs. On main a link keeps its quickest pong for ever. On real machines whose delays were raised after they had linked, three sites thus never led, and the median was 950 ms.

**It is not on main.** It passes clippy, 1,390 of the simulator's seeds and 235 of 237 duty tests. These are left:

- `losing_any_provider_costs_no_timeout` fails by 40 ms for the west, since the later burst has become faster. The burst at the loss is as on main.
- Its own test of a stalling member fails, and we have not found whether the test or the teams are wrong.
- The outside checker has not run with its rule for closing.

[The switches](188-trials.patch) of these tables go on `c8a5d824`.

## Real processes

`bench handover --signers 25 --coins 20000 --depositors 50000 --network providers --ledger-nodes own --run 2500 --fault lose-provider --lose east`, on 32 quiet cores, three runs each in turn. All were correct, and refused nothing. Both builds had the gateway from before [entry 195](195-one-line-at-the-gateway.md).

| | Median, ms | The wait |
|---|---|---|
| `e549c7d0`, with one list | 697, 680, 716 | 1,531, 1,073, 2,333 |
| the lists and the patch | 693, 705, 705 | **3,923, 4,131, 4,003** |

**We have not explained that,** and do not know whether the lists or the patch caused it. [Entry 230](230-fewer-sessions.md) has since explained it, and landed all of the patch but the teams.

Main did not show it on [122 machines](205-the-run-at-full-size.md), with the new gateway and log. Each figure is one run. The median signer lost 1% of its time or less, where entry 143's lost 5 to 13, so not all of the gain is ours.

| | Median, ms | The wait | Waiting for earlier payouts |
|---|---|---|---|
| 4,000 a second, all paid | 466 | 1,047 in the first 5 s, then under 600 | 124 |
| 2,000 a second in a handover, the east lost | 656 | 1,123 | 110 |
| bursts in a handover, the west lost | 484 | 732 | 46 |

## The bound of twelve unsigned payouts

It did not starve the 5 s around [the loss](131-the-first-redesigns-at-full-size.md), by arithmetic. A payout is unsigned for about 650 ms and its queue, so twelve carry 18 a second, and turns carried 9. The log stood still for 757 ms of those 5 s, and the slowest requests spent 2.3 s on the way to the new leader. We have no stamps that would show whether signatures were held up there too. With 24, nodes that take 2.5 s made the longest wait 48 s. We left it at twelve.

## What was deleted

`NOTICE_MS`, and `CREDIT_PER_SIGNATURE`, which the wave that each signed turn gives back had made needless. The tests of stand-bys pass without it. **No other timer went, and this work added about 200 lines.** `TURN_WAIT`, the probe at half a timeout, `slowest` and `last_choice` each serve a case that spare teams do not: payouts of over four inputs, a margin under one site, or liars. The switches can turn most of them off, but we did not run those.

## A second reading of the segments' changes

A model that wrote none of [entries 180 to 183](180-a-release-votes-only-under-its-rules.md) read the rules for votes at a cut and an upgrade, and four changed tests. It ran nothing, did not read the links or the offers, and found no fault.

- A replica votes at once after a cut only if its process is older than the segment, which opens at the time of the last block before the cut. Every vote there is later, so it has forgotten none.
- Both kinds of certificate are checked for the epoch, and each block from the old engine's files goes through the usual acceptance.
- `waive_after_the_cut` now lets any replica vote whose log has ever said "starting anew", also if it was restarted afterwards. That is a little milder than the rule. The operating test is stricter, and the other two are as strict.
