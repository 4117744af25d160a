# 230. Fewer sessions, and turns while members leave

[The switches](230-trials.patch) of these trials go on `b9b20c45`. Figures in virtual time are from `providers::figures`, in ms from the first site's finality, for one seed and 25 members unless a row says otherwise.

## Why 25 signers had doubled their wait

[Entry 188](188-closing-and-racing.md#real-processes) left a series unexplained: 2,500 a second with the east lost waited 4 s, where the build before had 1.1 to 2.3. We ran `c8a5d824` again on 32 quiet cores, once in each of three ways.

| | The wait | Payouts a second, 5 to 10 s in | From 10 to 15 s |
|---|---|---|---|
| the lists alone | 4,083 | 7.4 | 12.4 |
| with the rule for closing | 4,557 | 7.4 | 12.4 |
| with racing teams too | 3,034 | 7.4 | 12.2 |

**So it was not the patch.** For as long as the old key paid, turns carried 2,080 a second, and the rest queued before the log.

A member that leaves signs only after a poll, so leads did not ask it. Without the east, the west and Asia have ten members, and nine must wait. One of those left, and so did an early one, which made ten that must wait of nine. The tenth was in the south, and a turn became the 125 ms from there to Asia: 137 with the node's, or 7.3 a second. The one list of before had spilled over too, but from Europe, at 95.
With three leavers the model does the same. A hundred members have enough to spare, which is why real machines did not show it.

**Now a queued payout gets one more spare team, which counts on those who await a poll.** Each still decides for itself whether it may sign, so P1 is untouched. The poll's time passes in the queue. In the model a poll takes four ways to the west, which flatters the waits of this table but not the rate.

| Three leave, the east is lost | Most a second | Median and p99 at 2,000 |
|---|---|---|
| without that team, and with the leads of today | 1,738 | 575, 876 |
| with it | 4,740 | 268, 460 |
| nobody leaves | 4,582 | 233, 283 |

If exactly a threshold is left and leavers are among them, the lead still waits for its own poll first. The old key's payouts then take 608 ms for 233, at the full rate.

## What each part gains

| Change | Its own gain | On main |
|---|---|---|
| A distance is the least of the last 16 pongs | Sites that a new route has parted get their leads within 160 s, where they never did | Yes |
| A batch closes by the whole foreseen queue | Without the east, the median is 233 for 256. With 100 members and 8% stolen it is 327 for 339, and 289 for 315 at 2,000 a second. All else is as before | Yes |
| A lead among early members stands by while it is outrun | 12 sessions for 17, and 2 for 4 after a loss. **As the west is lost, a burst takes 591 for 573, and a light load 468 for 418** | Yes |
| Only the two nearest sites lead, and each loss has one spare | 6 sessions. But a light load waits 638 as the west is lost, since a turn is then there and back | No |
| Racing teams, only for payouts that are over half full | With 100 members and 8% stolen, 5,372 a second for 4,740, and 3,950 for 3,318 without the east. They take 27 sessions for 15, and 19 for 3, and no p99 is better | No |
| Leads ask from blocks that are not final | See below | No |

Racing teams need members to spare. The run has none, so they would cost most where they gain least.

## The last hop

We let each site's lead see blocks 70 ms sooner. That flatters the idea, since the lead also signed sooner.

| | First payout of a burst | Its last | Median at 40 a second |
|---|---|---|---|
| all up | 113 for 143 | 282 for 318 | 163 for 193 |
| without the east | 157 for 183 | 417 for 443 | 214 for 255 |
| without the west | 132 for 193 | 352 for 413 | 182 for 243 |

That is 3 to 7% of the hard case's 900, and nothing of the rate. The far members' own finality and their way back remain. It needs a feed of notarized blocks, and a second state at each lead that can be rolled back. After a lost leader, when it would matter, those blocks are the ones that are dropped. **We did not build it.**

## Processor time

**A quarter less was not found.** The default case took 159, 160 and 155 s of the signers' time, against 156, 159 and 170 just before these changes, in turn on 32 quiet cores. Its wait was 146, 187 and 162 ms, against 147, 164 and 162. It has one site, and so one session for a payout.

These are samples of 25 signers at five providers, over 10 s at 50 a second, on four vCPUs of an overloaded host. Each column is one run with 5,910 samples in all, so only the shares mean much.

| Part | Before | After | By |
|---|---|---|---|
| Making answers, and checking signatures | 421 | 270 | fewer sessions |
| Urgent links | 337 | 239 | those, and one write for all that has queued |
| Drawing up reports | 154 | 61 | doing so every 100 ms, unless the chain or a flight has changed |
| Measuring peers | 101 | 35 | doing so every 100 ms, for members that are not on call |
| The rest of the duties' steps | 736 | 705 | |
| Answering polls, and telling replicas of each block | 974 | 1,169 | |
| Following the log, with its certificates | 1,516 | 1,666 | |

An answer's floor is one multiplication, which was 153 of the 338 samples that answers took before. So all of a payout's arithmetic is under a twentieth of a signer's time, and no change to signing can save a quarter.

**The largest lever that is left is the polls.** A member signed 4.6 answers for each block. By our reading, a gateway calls a poll late after 250 ms, which across regions on a busy host it often is, and then asks every replica twice a second. We did not change that.

With 100 signers on one host and the east lost, six sessions and the joint writes took 406 and 423 s against 436, and the wait was 1,853 and 1,873 against 1,937, in one run each. The slowest requests were in the first 5 s, where a burst meets the ceremony and the start of the sweep, and spares are shed anyway. Key generation stays where [entry 151](151-where-a-signers-time-goes.md#key-generation) left it.

## The cliffs

Each is one run on four shared vCPUs, just before the gateways kept a pace.

| Script | Result |
|---|---|
| A node that takes 5 s | 11 calls at once, none refused |
| A tenth of the calls refused | a p99 of 0.12 s, as without |
| Nodes that take 0.5 s | a p99 of 1.33 s |
| Large withdrawals | small ones wait 104 ms for 101, and 709 in the p99. **A large one waits up to 19.5 s for its acceptance** |
| 400,000 held deposits | a handover of 16 s for 14, and a wait of 219 ms for 141 |

In the model a burst of 1,000 takes 287 ms, or 318 after steady load. As the east, the west, Europe, Asia or the south vanishes it takes 429, **591, 505,** 289 and **483,** against a target of 450. Payouts that are planned before a loss keep their list, and without the west its turn is the 85 ms from the east to Asia. No one list suits both near sites: of the 67 that are not early, 40 are in those two, and each loss needs 14 more from one further site.

## One list of suspects

A member that stalls a session is now the last choice as one that refuses is, for 20 s that double. That replaces its slowest answer, which counted for two minutes, and the mark on each debt. The tests of poisoned sessions pass unchanged.

A term doubles for any relapse within ten minutes. So on noisy machines a few stalls can make an honest near member the last choice for longer than before. No test plays an hour of that.

`TURN_WAIT` is gone. An answer that waits for its own node is refused after 5 s, as a call that waits for the log is, and the lead's timeout has long passed it over by then. `it_is_never_given_if_the_node_refuses_that` expected the refusal after 300 ms, and now expects silence until 5 s.

**The probe at half a timeout stays.** No duty test misses it. But while spares are shed, it alone tells a lead who else is there, and without it a loss would cost one more round trip to the furthest member.

**The signer is not smaller than the release's.** Turns, spares, slow members, the gate and the stamps each serve a case that a test shows, and we found no rule that replaces one of them.

## Nonces that filled a thin link

Thin-links seed 84413 had met its deadline of 2 s by luck, after 22 aborted attempts of one handover, and now never did. Each abort closes the newcomers' links, and with the next attempt everyone on call ordered a new stock of 32 nonces over each. That was 161 orders in 7 s, all to or from five newcomers, whose links carry 31 kB a second. So each attempt made the next one late.

Stocks are now kept only between members that share a key. A key's proof orders the one nonce that it needs, which costs a founding, or a committee of mostly newcomers, one round trip. The seed ends after 97 s and 14 aborts in all, where it had 60. The first 200 thin-links seeds take 7,128 s for 7,230. The test is unchanged.

## A second reading of the log's changes

A model that wrote none of [entries 225](225-a-lost-leaders-last-blocks.md) to 228 read them up to `98486a1f`, and ran nothing. It found no fault.

| Files | Verdict |
|---|---|
| `lookout.rs` | Sound. A liar can say that it gives way, and then keep the term that was meant for an earlier replica. It is then a lying leader like any other. |
| `liaison.rs`, `consensus.rs`, `proposer.rs` | Sound. A voter passes on only blocks that it has voted for, each once. |
| `links.rs`, `network.rs`, `engine.rs`, `reader/` | Sound. |
| `codec.rs`, `messages.rs` | Sound. Any byte but 0 reads as true, so that encoding must never be hashed or signed. |
| `tests/net.rs`, `operating/founders.rs`, `machine.rs` | Stricter: a cut loses messages on their way, and the review is no longer repeated. |
| `tests/leaders.rs`, `replicas.py` | New tests only. One planted bug moved to a new test, and its old one stays. |
| `wire.rs`, `outbox.rs`, `peer_port.rs`, `journal.rs`, `inventory.rs` | Not read. |

`soon_after_any_loss_a_turn_takes_one_way…` now times the third to the seventh payout of a rush, since the queue is shorter. Those are four turns under the same limit, so it is as strict.
