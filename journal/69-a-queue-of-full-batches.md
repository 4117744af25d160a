# 69. A queue of full batches

## The problem

With 100 signers at five providers, bursts of 1,000 and a provider lost, the wait was 3,034 ms against a target of 800. "The wait" is the p99 in the worst 5 s.
The slowest request spent 2,549 of its 3,056 ms before the block that accepted it, and clients were told `awaiting_signatures` 2,406 times.

A payout holds about 300 withdrawals, and the log planned none while two turns were unsigned. With a leader lost, one block brings over 500 requests, and signatures take two or three blocks to get on the log.
So most of a burst was deferred, and went through the gateway and the log again, some of it several times.

Each figure is **one run** on 32 vCPUs without IFMA. All were correct and refused nothing. [69-trials.patch](69-trials.patch) applies to `fa2b9212`, and has the tracer and the switches.

## The choice

A request that cannot join the open batch now closes it, if at most 12 payouts with 330 inputs are then unsigned. It waits for turns of 170 ms, and not for the log.
A batch that can still grow waits for a free turn as before, so an ordinary load forms no queue.

The most inputs that can be unsigned have not grown. The longest queue has, so a new test fills it among 21 liars of 64. It is paid in 26 s of P4's 120.
If an old committee dies in a rush, custodians may have to pass 13 payouts, where they had three.

| `--signers 100 --network providers --fault lose-provider --burst 1000 --seed 6415`, which loses the west and its leader | Wait, ms | Median | Acknowledgement p99 | Deferrals | p99 before the handover | Slowest in the first two bursts | Slowest once the loss is past |
|---|---|---|---|---|---|---|---|
| Before | 3,034 | 863 | 2,367 | 2,406 | 628 | 1,990 | about 1,130 |
| The queue, and earlier second sessions | 1,337 | 761 | 1,127 | 0 | 639 | 1,154 | 1,037 |
| That, with three turns, the log's timeouts at 200 and 600 ms, slow answers forgotten after 3 s, and the idle class | 1,554 | 689 | 1,002 | 0 | 577 | 848 | 882 |

What landed, at `854e0414`, has the queue and [entry 71](71-the-hard-case.md)'s changes, and no earlier sessions. That case then waited **1,316 ms**, with a median of 674 and no deferral. The default case waited 155 ms, at 30 vB (seed 6903).

With the queue alone, `--steady 10 --rate 8000` had a p99 of 468 ms and no retry.

## What is left, and the floor

| Hop, ms | At rest, median | With the west lost, median | The slowest request |
|---|---|---|---|
| Until the block that accepts it | 243 | 315 | 777 |
| That block becomes final | 173 | 282 | 324 |
| The lead reads, applies and syncs it | 14 | 5 | 23 |
| The payout before it is signed | 1 | 1 | 179 |
| A quorum signs | 125 | 175 | 192 |
| The ledger takes it | 2 | 2 | 3 |
| The whole wait | 457 | 672 | 1,340 |

The first row is the benchmark's `acceptance_ms`, which adds the quickest delivery of any block to each block's stamp. So it overlaps the second row, here by about 150 ms.

Signing is at its floor of one round trip. The rest is the log, and by arithmetic it is near its floor too. Without the west, a quorum needs all five replicas that are left.
A block is notarized after 210 ms, the dead leader's timeout takes 250, and agreeing to skip it 95. The next leader's block is final 305 ms later, and signing takes 170. **That is 1,030 ms for a request that just missed a block, so this log cannot meet 800 when a leader is lost.**
Once the leader is skipped at once it is 780, and stays so while the leader is away.

Two designs could lower that. We built neither, since both change when replicas give up a view.

- Count a leader's timeout from its last vote, and not from the start of its view. That would save 90 to 200 ms at the failure.
- Take a dead leader out of the rota. That would save about 200 ms afterwards, but all replicas must agree on it, and blocks do not name their leaders.

## Tried, and left out

**A third turn for batches that can grow.** By the table it may save 60 ms at rest and 300 in a burst, though it was not run alone. It helps when the log is slower than the signers. When they are the slower, as with one distant ledger node, it adds a whole turn to each wait.
The state could tell the two apart by how many blocks old the first unsigned turn is. That is untried.

**Earlier second sessions** ([the patch](69-earlier-sessions.patch)). A session is late after 1.25 times what its own members should take, and the other members are pinged 20 ms after it starts.
By itself, in virtual time, that took the longest wait at a provider's loss from 1,148 to 1,049 ms. But in the runs above, none of the slowest payouts at the loss had a second session.
And with it, the simulator's thin-links seed 84413 never completed its handover. That seed's ceremonies meet their deadline only by luck, and we did not find out whether the patch makes thin links worse.

**Shorter timeouts in the log** did not lower the worst wait. The log's longest gap rose from 648 to 972 ms.

## One host

| Options | Batch, ms | Wait, ms | p99 at rest | Sweep, s | vB | Taken by other tenants, s |
|---|---|---|---|---|---|---|
| `--seed 6901` | 85 | 204 | 115 | 5.9 | 24 | 37 |
| that, with earlier second sessions | 45 | 326 | 86 | 5.7 | 28 | 15 |
| that, and the sweep's thread in the idle class | 45 | **104** | 79 | 5.7 | 38 | 1 |
| `--seed 6901 --signers 100`, with earlier second sessions | 85 | 1,851 | 123 | 9.5 | 19 | 5 |
| `--seed 6902`, after entry 71's changes | 50 | 116 | | 4.4 | | |
| that, with sweeps confined to half of the processors | 50 | 120 | | 4.6 | | |

We first credited the idle class with the whole gain. But that run also had the quietest host, and 116 ms were later reached without it.
It stays out in any case: it [can starve a handover](bugs/35-starved-handover.md), and a thread cannot leave it without a privilege that our unit does not give.

With 100 signers, members waited 200 to 340 ms between a request and their answer, in the sweep's first seconds. We take that for the wait for the one ledger process, to which each submits the payout before.

**A default batch of 50 ms** ([the patch](69-shorter-batches.patch)) takes about 30 ms off the wait at rest. But the planner's three tests of a handover then cost 33 to 35 vB a withdrawal, and they allow 26.
Runs at 85 ms have cost 22 to 42 vB, so about half would go beyond the 40 that the target allows. The default stays.

**The ceremony is still on the follower's thread.** One block of it takes a member 25 to 30 ms with 64 signers, and about 100 with 100. Key generation for 100 took 0.86 s on one host and 1.7 to 1.8 s across providers, beside a burst.

## Tests that changed

| Test | Now | Why |
|---|---|---|
| `no_more_than_two_payouts_and_a_batch_wait_for_signatures` | expects exactly twelve full payouts, from the same requests | The rule changed. The last request is still deferred. |
| the outside client's clause `turns` | allows a payout behind two unsigned turns only in the block that accepts the next batch's first request, and within both bounds | The same. Its tampered history still fails. |
