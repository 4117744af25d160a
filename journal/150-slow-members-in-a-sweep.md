# 150. Slow members in a sweep

## The problem

With a machine for each node, 500,000 coins took 46 to 68 s, where the ledger allows 28. The median signer was 70% idle. Three members were the last to answer in 55 to 61% of all sweeps.

- A coordinator kept one quorum, and dropped a member only once it was a second, and four times the others' time, late. So the slowest of a hundred set everyone's pace.
- A coordinator of a large committee did one thing at a time, so a sweep took two round trips.
- A stand-by took a lost owner's sweeps only after all its own. They waited 16 to 19 s.

## The rule

**A member that keeps a coordinator waiting is its last choice for n times the delay** (`duties/speed.rs`). A reply is late after twice the time within which 2t − n members have replied, and 100 ms. What a member still owes counts as it ages.
So a slow member gets work as fast as it clears it, and returns by itself. If more than n − t are late, the least late serve. This replaces the timer for gathering nonces, and the ten minutes for which a straggler came last.

The next sweep's nonces are ordered while one is being signed. A silent owner's first stand-by takes its place in line.

| Option | Why not |
|---|---|
| Drop whoever is 250 ms behind the middle of a team, for ten minutes | It ran once on real machines. No fixed time suits both one site and a crowded host, and after some noise it ranks by age and not by speed. |
| Always take the t fastest | Not built. Near members would do all the work, and they are the ones whom payouts ask. Each change of team also strands nonces, and exposes a whole transaction to an untried liar. |
| Two sessions at once | Not built. It covers the same distance as ordering ahead, and a failure spoils twice as much. |
| Two more blocks of unsettled sweeps | The ledger *took* the last coins 2 s sooner, but only into its mempool: the pace was the same. It would have changed the rules. |

## Who can steer it

- **By being late.** A delay d beyond the limit buys n × d as the last choice. So fewer than n / 3 liars, even in turns, take less than a third of a coordinator's time that way. Up to the limit, delay is free.
- **By raising the limit.** They cannot, since every team has 2t − n honest members.
- **By being quick,** which makes honest members look late. Liars are then in every team, where they must sign or be caught, as before.
- **By one quick reply, or a new link.** Neither clears the worst reply.

A member that was paused for minutes stays the last choice for hours. It is still asked whenever it is needed.

## In virtual time

Members are at five providers, and each has a processor that is as busy as one of a hundred. Three of 25 run at a quarter of the speed, and the provider is lost at 20% of the coins. These are seconds until the ledger has 99%.
[The patch](150-explore.patch) has the cases and their switches.

| 25 members | Before | After | Longest from planning to the ledger, before | After |
|---|---|---|---|---|
| 50,000 coins, in blocks that set no limit | 6.8 | 6.8 | 3.5 | 3.5 |
| slow members | 13.9 | **7.2** | 8.1 | 4.1 |
| a provider lost | 12.1 | 10.3 | 11.2 | 6.7 |
| both | 19.4 | **11.4** | 18.8 | 8.4 |
| 60,000 coins, at the ledger's pace | 17.1 | 17.1 | 2.4 | 2.4 |
| that, with both | 22.4 | **17.7** | 17.1 | 6.6 |

What each part gains by itself:

| Part | Case | Without | With |
|---|---|---|---|
| the rule | slow members, above | 13.9 s | 7.2 s |
| | 4 of 15 hold back every reply for 700 ms | 10.7 s | 5.8 s |
| ordering ahead | 65 members, until 40% of 45,000 coins | 1.76 s | 1.38 s |
| a lost owner's place in line | a provider lost, above: the longest wait | 8.9 s | 6.7 s |
| | that sweep as a whole | 10.0 s | 10.3 s |
| | 15 members: coins that go before the oldest sweeps | 6,995 | 3,960 |

**The earlier takeover does not shorten these sweeps.** We keep it since a long one has a bounded window, which old transactions would fill. Ordering ahead matters only from 64 members on, and no test is that large.

## What it costs

On a crowded host lateness is noise, and teams change for nothing. Here each of 25 members draws a new speed every second, from one to an eighth ([the patch](150-noise.patch)). Work is given as a multiple of what the sweep needs, before and after.

| Liars | Until retirement, s | Partial signatures | Nonces |
|---|---|---|---|
| none | 15; 16 | 1.02; 1.03 | 1.04; **1.16** |
| 4 | 20; 23 | 1.02; **1.19** | 1.06; 1.26 |
| 4, who pass the trial | 23; 23 | 1.33; **1.50** | 1.40; 1.61 |
| 8, on two seeds | 25, 24; 24, 23 | 1.14, 1.13; 1.10, 1.09 | 1.25, 1.22; 1.19, 1.19 |
| 8, who pass the trial | 28; 26 | 1.50; 1.52 | 1.58; 1.59 |

A late member's nonces stay in stock, so those are wasted once in a whole sweep. A newcomer to a team has had no trial, so each liar can cost each coordinator one whole session.
[Entry 149](149-one-rule-for-the-sweep.md#on-real-machines) has the runs on real processes, which had both changes.
