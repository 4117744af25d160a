# 135. One standing leader, and one rule for giving it up

**Status: built, and not in the product.** [The patch](135-standing-leader.patch) has this entry's code, that of entries [136](136-one-journal-for-consensus.md) to [138](138-replicas-in-virtual-time.md), their tests and the manual's changes. [What is left](#what-is-left) is at the end.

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

Before it lands:

1. **A leader that meets only demands holds honest load to one replica's share:** an eighth of the budget, or 256 kB a second. All voters demand the same head of the queue. Slices by hash would give about twice as much, and shares that grow into the unspent budget would end a mere dawdler. Junk cannot be told from overload. Until then `ASSURED_PARTS` is too small by about four, and no alarm names the leader.
2. **Patience.** Try 150 ms, or a longer memory of pauses, on real machines. Each ms more is a ms more at a true loss, which has 60 to spare in virtual time and none on real machines.
3. **The pace on a full host.** Try 50 ms, the quorum's recent pause, and no empty blocks for a ceremony's distant deadline. None is measured.
4. **Reads** wait for blocks that have only been proposed. A final block has n − f votes to *finalize*, so after its first approval a replica could name only those heights, which saves a hop. It changes a proof, and needs a second reader.
5. **A release must not vote in a segment of earlier rules.** The two get no link, since the handshake's namespace differs, and the upgrade from rules 4 passes. But nothing forbids it, and this code does not read final blocks that only an old engine's files hold.
6. Run the upgrades from rules 2 and 3, the rest of `operating`, chaos, rounds, the power cuts and the small benchmarks. Add the new messages to the fuzzer, and [the seeds and planted bugs](138-replicas-in-virtual-time.md) to CI.
7. Measure the rows for grey faults and thin links with 25 signers, 50 staged losses, and syncs of 20 ms beside today's log.
8. `a_restarted_replica_votes_again_although_only_a_liars_empty_blocks_become_final` and `across_regions_a_leader_that_shows_its_blocks_only_to_the_next…` pass, but their liar no longer leads. Stage them anew. Delete the patches of entries 70 and 78, and mark entry 15.
9. The log's crate grows by 1,200 lines and 18 constants. "Term" already means the number of cuts.

Not begun:

- **A segment's end.** The links are torn down and dialled again. They must outlive the engine, with the segment's number on each message. Even then the next segment's first block takes one full round, since its namespace comes from the last.
- **[Bug 640](bugs/640-a-voter-without-the-certificate.md),** which now covers up to 13 blocks. A head could carry the notarized chain *with its bodies*, so that a liar has nothing to withhold. A starting replica would give those to its engine before it votes.
- **Leads that ask from blocks that are not final.**
- A replica that waits for a block that nobody hands over should say so.

## The rules for starts, with views in flight

This is by argument, and by [the seeds](138-replicas-in-virtual-time.md). A forgotten vote can lie 12 views ahead. A replica that has followed the log to a block stamped after its start votes only beyond that block. Any block that it voted for before descends from a rival of that one, which had no quorum, so its own quorum cannot have formed either. A replica that starts in a standstill still counts among the f, now for up to 13 views.
