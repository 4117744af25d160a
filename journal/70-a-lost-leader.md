# 70. A lost leader

**[One standing leader](135-one-standing-leader.md) has since won.** The patches stay as the best that we built for rotating leaders, and no longer apply.

**Nothing here is in yet, and 800 ms is still missed.** With 100 signers, bursts and the west lost, two patches took the wait from 1,343 to 1,055 ms in the one quiet pair of runs.
"The wait" is the p99 in the worst 5 s. [Entry 69](69-a-queue-of-full-batches.md) has the problem.

## The log can stand still for seconds

In three of about 30 small runs, the log stopped as the provider was lost. All three were correct.

| Log | Stop, s | What the trace shows |
|---|---|---|
| **Today's** | 13.5 | Asia saw a block notarized that it had not stored, and a quorum needed it. We do not know why the block took so long. |
| With stand-ins | 4.7 | A block had a quorum, but its lost leader had not reached two replicas. The time fits asking two lost peers for 1.8 s each. |
| With stand-ins | 8.1 | Not examined. |

The patch now has each replica pass on a silent leader's last block. None of these runs had that, we have not staged it, and it cannot help if the block's leader lives, as in the first row. **Mend this before any speed work.**

## The floor

In ms, from the delays alone, with the best of today's leaders.

| Lost | To the leader | Final | Signed | Sum | With Europe leading |
|---|---|---|---|---|---|
| nothing, or Asia | 0 | 155 | 120 | 275 | 360 |
| the south | 0 | 145 | 150 | 295 | 380 |
| Europe | 0 | 155 | 170 | 325 | |
| the west | 0 | 270 | 170 | 440 | 520 |
| the east | 35 | 265 | 170 | 470 | 530 |

A request also waits for a block: up to 210 ms without the east or west, and about 330 if a leader dies in its turn and is missed after 100. So this engine's floor for those two is 770 to 860 ms.
A dead gateway costs a withdrawal only the 35 ms to the next, since the client sends to all at once.

## The patches

**[Stand-ins](70-stand-ins.patch).** Across regions, leaders repeat their last vote every 20 ms. After 100 ms of silence a replica gives up that leader's view, and takes the first leader that it hears for the silent one's later turns.
Entry 69 was wrong that all must agree on this. Each replica votes once in a view, so a disagreement costs only that view. It does break the library's rule that an elector be pure.

**[A third turn](70-third-turn.patch),** only in a block that comes 150 ms or more after the last. Without it, batches waited 380 ms for a free turn, which used up what stand-ins had gained. It changes the rules.

| A liar might | But |
|---|---|
| be silent to some | that spoils only its own turns |
| stand in, and stall | only in a silent leader's turns, and a failed view gives them back to one that is heard |
| race ahead, so that an honest leader's votes always look old | that leader is back after being heard for 5 s. Our first draft lacked this. **Those 5 s are a new power,** if all other leaders lie |
| get an honest leader banned, since the engine blames whom it took for the leader | three blames in a view are excused. So a leader that equivocates once in a view is no longer banned |
| delay blocks, to get a third turn | the queue's bounds still hold |

## Runs

[70-trials.patch](70-trials.patch) applies to `85ebdb9f`, and has all designs behind switches. "Unchanged" has them off. Every run was correct and refused nothing, but none read the gateways' lists at its end.

On 32 vCPUs, with `--network providers --fault lose-provider --burst 1000 --seed 6415`, in the order of running:

| 100 signers, which loses the west | Wait, ms | Slowest before the loss | At it | After it | Log's longest gap | Taken by other tenants, s |
|---|---|---|---|---|---|---|
| a draft, with three turns 160 ms apart and earlier second sessions | 1,055 | 1,101 | 899 | 959 | 434 | 1 |
| both patches | 2,157 | 2,307 | 1,691 | 1,089 | 469 | 147 |
| unchanged | 2,489 | 2,569 | 1,849 | 1,373 | 1,367 | 452 |
| both patches | **1,055** | 1,224 | 1,105 | 967 | 315 | 28 |
| those, two eastern leaders, earlier second sessions, and [entry 72](72-a-hundred-on-one-host.md)'s trials | 1,116 | 1,160 | 1,195 | 956 | 498 | 31 |
| unchanged | 1,343 | 1,360 | 1,370 | 1,241 | 647 | 9 |

The bursts miss 800 ms before anything is lost. There was no time for a third pair, or for the default case.

Each design by itself had one run of each kind, **which is too noisy to rank them**. With 15 signers the same seed loses Europe, the bursts overlap, and four runs shared the machine. The runs with 5 had bursts of 300, on a busy host.

| Wait, ms | 15 signers, Europe lost | 5 signers, the west lost |
|---|---|---|
| unchanged | 1,484 | 2,414, 1,165, 1,044, 1,296, 1,555 |
| a timeout from the last vote | 1,115 | 1,541 |
| giving up when the heartbeat stops | 1,124 | 1,147 |
| stand-ins after a failed view | 1,200 | 1,112 |
| heartbeats and stand-ins | 1,108 | 1,092 |
| the second eastern replica leads for Europe | 1,135 | 2,548 |
| all seven lead | | 1,566 |
| terms of four optimistic views | did not start | 1,698 |
| always three turns | 1,208 | 14,737, the first stop |
| four turns, 160 ms apart | | 1,571 |
| the third turn in slow blocks | | 1,085 |
| both patches | | 948, 8,711, 1,432, 1,145 |
| those, and two eastern leaders | | 958 |

With the east lost, 15 signers waited 1,566 ms unchanged, 1,375 with stand-ins and 1,109 with the draft. Five waited 1,212 and 1,020 with both patches.
Other mixtures gave 814 to 5,499 ms. The 814 had four turns and earlier second sessions.

## What lost

- **Four turns on any log** failed two of the signer's tests with a distant ledger node: 1,038 ms where 770 are allowed, and 7,000 for 5,600. So the rule looks at the log's pace, and they pass.
- **Proposing early right after a failure** took finality from 310 ms to as much as 520, since blocks queue for the farthest votes. An early block on a lost leader's block also fails with it, which costs 180 ms.
- **Terms and nearer leaders alone** leave the worst case: a block that reached only some voters costs today's log 900 ms.

What is left is mostly the chain of turns: each takes 175 ms, about as long as a block, so a queue hardly drains. We would next try signing all waiting batches in one turn.

## What the patches still need

- A second reader, an independent check of the promises under faults, and the missing runs.
- The whole suites, thin links, and replicas of mixed releases. Clippy, the replica's unit tests, the log's six tests across regions, and the state machine's and duties' tests pass. The new test with real processes has run only twice.
- A new recording of the rules, the simulator, and a run of the outside client's changed clause `turns`.
- A check of three tests in `backlog.rs`. They keep their assertions, but now wait in blocks of 125 ms, since those of 250 count as slow. A new test covers slow ones.
- A leader's return can still cost a view of 900 ms, while replicas disagree on it.
