# What a lying leader can put on the log

[The review of the edges](review-of-the-edges.md) left findings open that came from reading alone. Each of those below was made to
happen, and has a test that fails without its fix. Options called *weighed* were not built.

## Junk broke P4's two minutes

We patched one replica of four to fill each of its turns with well-formed, badly signed statements of 130 bytes, as many as would get
votes. (The patch is a few lines in `propose`, and is not kept.) Beside it ran `custody bench handover --attach DIR --steady S`, at 50
a second, with 4 signers. The machine had 32 vCPUs (Xeon) and much other work, so **these show orders of magnitude**. Each is one run.

| Entries a second allowed | Junk in a turn | Processors, load | S | Median wait | Worst wait | Junk checked a second | Log, kB/s |
|---|---|---|---|---|---|---|---|
| any | 7,300 | 32, 104 | 15 | 5.2 s | 13 s | 29,000 | 4,000 |
| 30,000 | 3,000 | 32, 104 | 15 | 0.5 s | 1.4 s | 14,000 | 2,100 |
| any | 7,300 | 8, 150 | 130 | 82 s | **146 s** | 13,000, and falling behind | 2,200 |
| 30,000 | 3,000 | 8, 150 | 130 | 2.7 s | 32 s | 11,000 | 1,500 |
| 2,000 | 200 | 8, 78 | 60 | 0.10 s | 1.0 s | 1,000 | 160 |

Waits run from the scheduled send, so they include the time before acceptance; we did not split them. Nothing was lost or paid
wrongly. The liar was stopped after S seconds, when the third row's signer was 193 blocks behind. A junk entry cost a signer 50 to 80 µs.

**The fix (`cbc2dd0`): entries take up the log's time.** A leader proposes no more than `entries_per_s` allows for the time since the
last block. A vote for more waits until that time has passed, by the voter's own monotonic clock, and a block with more than the idle
interval allows gets no vote. It looks at no entry and no state, so it binds a depositor with many accounts and a lying member
as well, and a vote costs only a count. The tests are in `bulletin/tests/bulletin/floods.rs`.

The default is high because our benchmark's bursts reach 23,000 a second, at a mean of 5,000. **So it protects only followers that have
about two cores to spare**, as the fourth row shows. A federation that pays 50 a second should set 2,000.

At an even 5,000 a second with no liar (10 s, load 60 to 70, three pairs side by side), the median was 131, 133 and 122 ms with the limit,
and 128, 130 and 121 with it set out of reach. The p99 was 232, 253 and 219 against 271, 244 and 223. Those blocks hold about 350
entries where 2,250 are allowed, so we take the difference for noise.

Bursts at that rate, in a handover, could not be timed on this machine (load 40 to 210). Three pairs with random seeds gave a p99 of
11, 29 and 10 s with the limit and 1.4, 28 and 3.2 s without. That alarmed us, so we ran three with `--seed 1` to `3`, one side after the
other: 5.1, 7.2 and 23 s against 5.2, 5.4 and 41. We then counted in the logs. With the limit or without, at most 6 blocks of 389 or
more came within a tenth of it, as a gateway holds only 2,500 undecided requests. Several busy gateways would reach it more often.

| Weighed | Why not |
|---|---|
| Followers look at the author first | The liar names a real account |
| No vote for a badly signed entry | The liar signs well, and is checked in batches: by arithmetic a third to a half of the cost, bought with signature checks before every vote |
| No vote for entries that the voter has not admitted itself | A client that writes only to one honest replica would then cost it its turns |
| A small shared budget for requests that would be refused | A replica cannot tell. One balance passes for any number of requests until the first is final, and a copy under a new tag is as good as the original |
| Room by the blocks' timestamps | The liar stamps ahead, and takes the room of those who follow |
| A bucket that saves up for bursts, with a lower rate | A liar can drain it at one voter only, which then cannot vote for an honest burst in time |

**What stays.** Junk and refusals are still free. The liar above added 2.1 MB a second to each replica's disk, or 180 GB a day, and
with larger entries could add more, as bytes are bounded only by 1 MiB a block. Refused requests also fill gateways' indexes, and queue
ahead of honest ones; we did not measure that. The remedies are a price on refusals, which the interface does not have, and a way to
remove a replica.

## A clock that stands still

After a block stamped ahead, honest leaders repeat its time until their clocks reach it. In the test, an open batch had not closed
100 such blocks later. Now each counts as 25 ms of that batch's wait, so it closes after four (`6066538`).

*Weighed: count them in the uptime itself.* That is shorter, but the jump has been counted already, so a liar could run every
ceremony's deadline at twice the speed. *Weighed: close at once.* A liar could then spend a coin on every block.

If a quorum's clocks jump a year ahead, accepted withdrawals are now planned. But every new request is expired, and no ceremony's
deadline passes, until real time catches up. That stays: a clock that could go back would let an expired request be paid.

## "Final" is no longer believed of a marker

A relay swapped a wiped replica's marker for other bytes, and answered "final at height 1". The replica voted. It now waits to find
the marker in its own certified log (`cbc2dd0`). *Weighed: sign "final".* It would cost a signature for every entry, and only this one
writer's safety rests on the answer.

## A hole in the index

We zeroed the end of one of the store's journals, with a newer one behind it. The index opened, claimed the newest position, and lacked
the decisions in between, so it would have called them expired. Each block now leaves a key, and a start counts the last two
million, more than the journals hold. An index that lacks one is rebuilt (`84126ee`). We have not timed the count on a long log.

## The dialling test that failed once

Its message was lost, so we tried three causes.

| Guess | Tried | Result |
|---|---|---|
| Chance: calls collide, and the limit is 20 | 40 runs at once, at load 97 | at most 11 failed calls in 240 pairs; two more calls cut the tail to about a third |
| Too little processor | 4 runs on one core, beside 24 busy loops | at most 11 |
| A replica is slow to listen, as the engine first syncs the whole file system | one replica started 32 s late | **it failed**, with 24 calls refused by a closed port |

The test was wrong: a closed port has turned nobody away. Since `39ec990` such calls are not counted. With the old pause of 250 ms
between calls it still fails. That the one failure had this cause is an inference.
