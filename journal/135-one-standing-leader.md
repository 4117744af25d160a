# 135. One standing leader, and one rule for giving it up

**Status: in the product,** with entries [136](136-one-journal-for-consensus.md) to [138](138-replicas-in-virtual-time.md). This entry has the first design and its figures. Since then [the pace](170-the-pace-of-the-log.md), [the patience](171-object-early-give-up-late.md), [reads](172-reads-wait-for-final-votes.md) and [a leader's share](175-a-leaders-share-and-quota.md) have changed. [What is left](#what-is-left) is up to date.

## The problem

On 117 machines, half of the slowest withdrawals' time went in waiting for a proposal that holds. A block that reached only some voters in time stopped the log for 0.9 to 2.2 s. A dead leader kept its turns, and a slow one was never dropped.

A prototype with a standing leader cut that wait from 1,067 ms to 120, but deposed the wrong leaders. A ceremony's large blocks deposed three in a row. Beside a lost provider, one voter's giving up deposed a live one. And stand-ins kept resigning to a slow first leader.

## The design

We keep the engine. A term has 2³⁰ views, the leader proposes up to 12 ahead, and the first f + 1 replicas lead in order. `lookout.rs` decides when a term ends, and has no I/O and no clock.

**One measure: for how long has the leader owed us something?**

| It owes | It may take | That catches a leader that is |
|---|---|---|
| an echo of our last beat, which goes every 15 ms | its quickest round trip, and 75 ms or twice its recent pause; 325 ms at most across regions | dead, deaf, mute, slow, flapping, or on a slow disk |
| the next final block | a view's timeout, or three round trips to a quorum | lying, or has a wrong clock |
| the entries that we have [demanded](137-proposals-name-their-entries.md#demands) | the same | censoring |

Beats wait for the disk as votes do. **Time counts only while a quorum's echoes are on time,** which excuses our own pause, our own link, and a needed voter's hiccup alike.

**One rule: a replica only objects, and gives the term up once f + 1 do.** A vote to give up cannot be taken back, and withholds that voter's final votes. That is how one voter deposed a leader in the prototype. An objection is a bit in a beat, and lapses. Three cases remain beside it: the leader declines, so many have given up that no quorum is left, or the log has stood still for four timeouts.

**The first replica gets its place back** after 60 s without fault, which doubles with each failure. If it has never led, 2 s do.

**The engine's own timeouts never fire.** They are a thousand years long, and our runtime ends any such sleep while the engine's term is the one given up. The task that sleeps is the one that asks for leaders, so a verdict cannot hit the next term. The prototype put a clock forward, which could.

A replica that f + 1 find late says that it is not live, and its readers leave. The same beats give the age up to which a log counts as growing, and second a clock that has leapt.

This deletes the slow clock, early proposals, the full round, the leaders' shares, the stopped clocks of a resting log, the slower pace for crowds, and the setting `leaders`.

## Options that lost

Only the last three were built.

| Option | Why not |
|---|---|
| Give up once a quorum objects | One more hop at each loss, about 90 ms. With f + 1 the far voters have the near ones' objections by the time that they notice |
| Choose the leader by measured round trips | f liars can claim to be far from the leader and near a rival. Skipping to a chosen replica also costs a hop for each term between |
| Late means further than a quorum is | Liars that answer at once lower that bar, and an honest voter in Asia then objects to the east |
| An elector that reads the log | Replicas need not agree on the log when a term begins, and the engine bans a "leader" whose vote differs from the block |
| The prototype's silence in place of echoes | A deaf or slow leader is not silent |
| Make way for any earlier replica | The third replica then always declined, for the second. When that one failed, the stale refusal skipped the only honest leader, and two liars cost 5.3 s |
| Leave lost votes to a timeout | The first proposal left before the links were up, so a segment began with a failed term. Open votes are now repeated to a peer whose echoes resume |

## In virtual time

Seven replicas at five providers, with 200 entries a second from all five and syncs of 1 ms. Computing takes no time. Cells are ms from an entry's send until f + 1 replicas hold it as final, for one seed. Earlier runs of three seeds differed by under 20, by up to 85 where a leader was replaced, and by up to 240 with stolen processors.

| | Median | p99 | Longest gap | Leaders lost | Target |
|---|---|---|---|---|---|
| a burst of 1,000 | 219 | 268 | 88 | 0 | 300 |
| the same, after the east's or the west's loss | 384; 368 | 416; 418 | 49; 63 | | 450 |
| the same, as the leader's provider is lost | 589 | 589 | 356 | 1 | 650 |
| 100 dealings of 8 kB on 20 Mbit/s | 222 | 272 | 88 | 0 | |
| the leader is 300 ms late; deaf; syncs in 200 ms | 311; 312; 311 | 458; 462; 458 | 328; 346; 322 | 1 | |
| a needed voter stops for 400 ms | 372 | 598 | 403 | 0 | |
| each replica stops for up to 100 ms a second; up to 300 | 222; 230 | 284; 348 | 79; 199 | 0; 0 to 2 in three seeds | |
| one censor; two in a row | 273; 1,354 | 1,631; 2,783 | 355; 348 | 1; 2 | 3,000 |
| a leader that orders only what is demanded | 607 | 664 | 100 | 0 | |
| **the same, at 500 a second on a budget of 540 kB** | **5,149** | **9,697** | 100 | **0** | 3,000 |

## On 122 machines

The hard case, with 500,000 coins and the east lost, unless a row says otherwise. Each is one run, and all kept every promise. The third and the last also have the trial of signing ahead of the turn.

| | The wait, ms | Median | Until a proposal holds: typical; slowest 1% | Key generation, s | A replica's processors |
|---|---|---|---|---|---|
| rotating leaders | 4,412 | 816 | 141; 2,983 | 3.1 | 0.24 |
| this log | **1,369** | 655 | 16; 238 | 1.9 | 0.44 |
| with signing ahead | **990** | 690 | | 1.3 | 0.43 |
| this log, with the leader 300 ms late and nothing lost | **982** | 562 | | 1.4 | 0.42 |
| with signing ahead, at 2,000 a second | 10,980 | 925 | 14; 28 | 1.5 | 0.55 |

- In key generation no gap exceeded 82 ms. The leader's loss left one of **530,** and at 2,000 a second one of **757,** against a target of 500. That run's long waits were deferrals behind the turn, and it waited 10,803 ms with rotating leaders too.
- The slow leader was replaced with a gap of 324 ms. It got its place back a minute after the fault had ended.
- The two rounds of votes took 265 ms, against 276 with rotating leaders and 313 in the prototype.
- **Leaders were deposed without a fault:** once in the first run's 100 s, three times in the second's 140 s, and never in the other two. The one under load cost a gap of 230 ms, and moved the leader to the west. Other tenants took 7 to 15% of the replicas' processors, and we take pauses of over 75 ms for the cause.
- Two of those came just after a provider had returned. Its replicas still demanded what they had held before, which we have since mended. We do not know whether that was the cause.
- One start stood still for good. A replica of the run before was still alive, showed a certificate of that run, and ended without handing over its block. The rule for starts then waits, as it did before, and tells nobody why.

## On one host it is worse

`bench handover --network providers --signers 100 --burst 1000 --fault lose-provider --lose east`, in turn on 32 quiet vCPUs:

| | The wait, ms | p99 around the loss | Acknowledged, p99 | A read, median | CPU, s |
|---|---|---|---|---|---|
| rotating leaders | 1,543; 1,360; 1,370 | 1,516; 1,350; 1,370 | 1,158; 1,107; 1,110 | 428; 408; 420 | 1,232; 1,093; 1,050 |
| this log | **1,405; 2,111; 1,748** | 1,084; 1,084; 1,071 | 1,041; 1,022; 964 | 588; 503; 502 | 1,436; 1,395; 1,445 |

The longest waits moved to key generation, where 110 followers and their relays take 40 blocks a second on a full host. The slowest requests' batches waited 500 to 1,100 ms for a block. In two runs the starved leader was deposed there, so that the east no longer led when it was lost. On the real machines reads took 523 against 501.

With 5 signers on five shared cores, one run each gave waits of 980 with a slow leader, 875 with a deaf one, 960 with a flapping one, and 894 with a slow provider. Readers did not yet leave a late replica.

## What is left

Entries [175](175-a-leaders-share-and-quota.md) to [177](177-tests-of-the-logs-liars.md) have since dealt with a leader that meets only demands, bug 640 and the liars' tests. Entries [180](180-a-release-votes-only-under-its-rules.md) and [181](181-links-that-outlast-a-segment.md) have dealt with mixed releases and a segment's end. Entries [225](225-a-lost-leaders-last-blocks.md) and [226](226-false-verdicts-and-who-calls.md) have dealt with the first, the fifth and the seventh point below.

1. **A lost leader leaves a gap of 520 to 680 ms, and over a second under a storm.** The target is 500. [The hops alone take 410](171-object-early-give-up-late.md#why-virtual-time-flatters-the-gap) beside the patience. The cuts in virtual time should also drop what is on its way.
2. **100 signers on one host wait 1.7 to 2.7 s, against 1.5 with rotating leaders and a target of 0.9.** That is in key generation, which often deposes the starved leader too. [The host is full](170-the-pace-of-the-log.md#what-is-not-the-logs), and most of that is not the log's.
3. On real machines under a storm, gaps of 270 ms came every 5 s behind blocks of 70 to 180 kB. And a tenth of the signers got a ceremony's 800 kB 650 to 960 ms after the median. Neither is explained.
4. A new term's second block waits until its first is notarized, which is a gap of 150 to 180 ms. The engine demands that.
5. A reader that is being fed asks its own source only every 1.6 s whether it is live, so it can take that long to leave a limping one. The rows for grey faults hold even so. Writers need not leave: they send to all.
6. **Leads that ask from blocks that are not final** have not been begun.
7. **After 2 of 7 restarts of all nodes on real machines, the first replica lost its place at once,** for longer than the run. By reading, `end_term` counts a term whose only final block is from before the restart as one that it has led and failed. That earns it 60 s of probation for starting late, in place of 2. The term should need a block of this run. It is neither mended nor staged.
8. "Term" also means the number of cuts.

## The rules for starts, with views in flight

This is by argument, and by [the seeds](138-replicas-in-virtual-time.md). A forgotten vote can lie 12 views ahead. A replica that has followed the log to a block stamped after its start votes only beyond that block. Any block that it voted for before descends from a rival of that one, which had no quorum, so its own quorum cannot have formed either. A replica that starts in a standstill still counts among the f, now for up to 13 views.
