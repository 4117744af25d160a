# 170. The pace of the log follows its members

## The problem

The [standing leader](135-one-standing-leader.md) made 40 blocks a second whenever a payout or a ceremony was under way, where rotating leaders across regions made 4 to 10. Every member syncs each block and tells every replica.

- With 100 signers on one host, a run took 31% more processor time.
- On links of 20 Mbit/s a replica received **7.64** bytes for each of the log's, and CI allows 5. By arithmetic a block brings it 5 kB, half of that the members' answers.

## The rule

1. **A block comes while an entry is not final, when the application's deadline is due, and otherwise every 100 ms.** The hook `urgent` is gone, and with it the empty blocks for a second after each payout and throughout a ceremony.
2. **Blocks are half a millisecond apart for each member, or as long as a tenth of the budget takes to carry the answers,** from 25 to 100 ms. A replica's rounds of polls keep the same distance, since they cost the same.

An entry that is already proposed still counts as a cause, since across regions the leader learns its batch's deadline only 250 ms later. Nobody outside can steer the pace: it follows from the committee and the budget. A member that unlinks makes polls quicker, down to 25 ms.

## Measured

All ran on 32 vCPUs with `--timings`, kept every promise and refused nothing. The old code is `fa04af96`, which also has the old signing, so **these figures do not part the log from signing.** Times are ms, and each figure is one run. The first of each row had an earlier state of the other changes of that day. † marks a run that other tenants disturbed.

| `--network providers --ledger-nodes own --signers 100 --burst 1000`, the east lost | The wait | Median | p99 after the first 5 s | Read | The nodes' CPU, s |
|---|---|---|---|---|---|
| rotating leaders | 1,485; 1,452; 1,513† | 744; 736; 934 | 1,455; 1,424; 1,497 | 414; 403; 399 | 838; 804; 928 |
| **50 ms, this rule** | **1,739; 1,808; 2,687†** | 741; 652; 647 | 958; 1,280; 1,009 | 393; 405; 408 | 1,099; 1,070; 1,056 |
| the same, the west lost | 2,051 | 674 | 989 | 310 | 1,118 |
| 100 ms | 1,298; 1,476 | 636; 621 | 812; 926 | 396; 381 | 954; 961 |

In an earlier series the whole host used 1,710 s at 25 ms, 1,527 and 1,484 at 50, 1,229 at 100, and 1,253 with rotating leaders.

**So on a full host the wait is still worse than with rotating leaders, and twice its target of 900.** The worst 5 s are the first, with key generation and two bursts. There **the starved leader was deposed in four of these six runs,** two of them those at 100 ms, which thus lost no leader with the east.

**A millisecond for each member looks better here by every figure.** It is not the rule, since it would give the default case 64 ms, beside a batch of 85. It should be tried across regions alone, and on real machines first.

| No options: 64 signers at one site | The wait | Median | Sweep, s | The nodes' CPU, s |
|---|---|---|---|---|
| rotating leaders | 151† | 83 | 3.7 | 412 |
| this rule, which gives 32 ms | **144; 146; 162** | 74; 67; 70 | 3.2; 3.1; 3.1 | 345; 350; 361 |

The old code has waited 124 to 138 on other days, without `--timings`. One disturbed run does not show that the new one is no worse.

| Each sync of a replica takes 20 ms more; 16 signers at five providers | The wait | Median | Read | Longest gap |
|---|---|---|---|---|
| rotating leaders | 1,135 | 861 | 178 | 322 |
| this log | 767 | 492 | 253 | 83 |

| `--signers 25`; the target is 1,000 | The wait |
|---|---|
| a slow leader; a deaf one; a flapping one | 720; 712; 799 |
| a slow provider | 913 |
| `--link-mbit 100 --run 1000`, before the pace followed the budget | 642 |

| 16 signers on 20 Mbit/s, as in CI | Received for each byte of the log |
|---|---|
| rotating leaders, [entry 78](78-lost-peers-and-hopeless-views.md) | 4.08 |
| 25 ms | 7.64 |
| blocks at 100 ms | 5.24 at the replica that relays the gateways' polls, and 3.96 to 4.17 at the others |
| polls too | **4.22.** The gateways then used several relays. With one, it would be 4.7 by arithmetic |

The last two are one run each, of a debug build on five shared cores.

## What is not the log's

At rest, 100 signers at five providers kept 17 of 32 vCPUs busy, at 50 ms. Signers' main threads, which sign payouts, took 5.6. The relays that stand for the network took 2.7, signers' links 2.4, their followers 2.1, and all replicas 2.5. So **the host is full before a ceremony or a burst begins,** and the worst 5 s are those in which both meet. The slowest requests then wait for earlier payouts, and not for a block.

## Options that were not built

| Option | Why not |
|---|---|
| The leader applies its own proposals, to learn a batch's deadline early | It gains half a pace at most. The 115 ms of entry 131 were waits for a free turn, and the same stage now takes 35 to 48 |
| Members tell only the replicas that somebody asks | Five gateways use up to five of seven, and a change of relay would cost a round trip |
| Beats every 25 ms | They are 4% of what a replica receives on thin links, and each longer wait blurs [the leader's lateness](171-object-early-give-up-late.md) |
| Pass no certificates on | A sixth of those bytes, but a replica that has missed a vote needs them |

## What it uncovered

A founding now ends within a second of the signers' start, and a gateway asked who runs only once a second. So it still called them all starting, and raised `key_frozen`. `fees_above_the_bound_and_a_ledger_without_blocks_raise_alarms` failed in 6 of 8 runs by that. A gateway now asks every 200 ms while a member is starting. That narrows the race and does not close it: a founding takes about 600 ms. The test then passed 10 of 10.

One series of eight runs gave only processor times, since its script failed on the report.
