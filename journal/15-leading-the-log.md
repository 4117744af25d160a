# Who leads the log: the `f + 1` nearest replicas, in rotation

## The problem

Across [four regions](27-real-machines.md), more than half of a withdrawal's wait passed before its block was final. The replicas led in
rotation, in the order of their keys. A request waits for the next leader and then for that leader's votes, so the farthest replica sets the
longest waits.

## Options

A model of the delays alone gave these waits, with the clients and the payouts' lead in the east, and a batch interval of 85 ms.

| Leaders | p99, ms |
|---|---|
| all four in turn, depending on the order that their keys happen to give | 451 to 527 |
| east and west in turn | 449, or 430 if each block closes its batch |
| the worst two, Europe and Asia | 530 |
| one standing leader in the east, pipelined, a block every 25 ms | 374 |
| the same in Asia | 476 |

We built all of them in `4cc01ed`, where `BULLETIN_TRIAL` chooses, and ran `custody bench handover --network regions --signers 8 --steady 12
--gateway-choice nearest`. A preloaded library made each process's syncs take a fixed time, one after another. The host (32 vCPUs of AMD
EPYC) was shared with builds at a load of about 200, so **only the medians mean much, and only differences above 100 ms**. Cells are the
median wait in ms, in three runs.

| | Syncs take 0.5 ms | 5 ms | The eastern replica censors requests |
|---|---|---|---|
| all four in turn (`none`) | 490, 425, 507 | 643, 548, 637 | not run |
| **the first two in turn** (`order=12`, batches of 25 ms) | 440, 381, 511 | 656, 521, 662 | 603, 480, 590 |
| a standing leader (`term=100000,pace=90`, the same batches) | 501, 441, 388 | **1,033, 837, 1,060** | **no result in 60 s**, 362, 429 |

In the quietest single runs the standing leader was ahead: a median of 367 and a p99 of 465, against 407 and 512 for all four. We did not
pin it to a replica, and a first term that fails at start-up hands it to the next. We take that to be why the censor stopped only one run of
three.

**The standing leader lost twice.** The engine makes 18 syncs for each block at each replica, so a pipeline that makes more blocks than the
disk can sync builds a queue, where a rotating leader simply slows down. And a leader that censors must be *detected*. We tried voting
against one when an entry is overdue. But replicas' queues differ in honest ways (a copy that one found stale and another did not), and a
liar can fill its blocks with junk, which no voter can tell from overload. When leaders rotate, nothing needs detecting.

**Pipelined hand-offs** (`handoff`) gained nothing with four leaders (446 against 429), and about 15 ms with two. A leader that votes before
its parent is notarised trusts the leader before it, so with two leaders a liar could spoil every honest leader's block.

## The choice

Across regions, the first `f + 1` replicas of the genesis file lead in rotation (`013d6fa`), and `genesis assemble --leaders` names them.
That is the fewest that include an honest one, and it keeps no state. A wrong choice of replicas is about as bad as an unlucky order was
before. The price is that a liar now leads half of the views and not a quarter.

With blocks 125 ms apart each block is a batch by itself, so regions use `batch_interval_ms = 25`. The overhead was 8 to 24 vB a withdrawal
in the runs below. We also cut the leader's timeout from 600 to 350 ms, which at first [hurt thin links](14-log-flow-control.md).

## On 74 machines

These runs are at `c29ddb4`, on [the machines in four regions](27-real-machines.md), with
`custody bench handover --attach DIR --gateway-choice nearest`. Each row is one run. The checker found no broken promise, and nothing was
refused. Part of the gain is due to the choice of gateway and of the payouts' lead.

| Conditions | Worst 5 s p99 before, ms | Now | Target | Key generation, s | Sweep, s | Longest gap in the log, ms |
|---|---|---|---|---|---|---|
| delays only | 716 | **461** | 450 | 1.4 | 3.9 | 187 |
| every node at 100 Mbit/s | 1,891, or a stop | 678 | 700 | 2.1 | 6.0 | 303 |
| the same, and 40,000 deposits at activation | a stop | **1,007** | 1,000 | 2.1 | 6.4 | 297 |
| every node at 20 Mbit/s | not tried | 2,428 | 3,000 | 8.3 | 14.7 | 3,104 |
| the eastern replica, a leader, paused at activation | 1,142 (the western) | **1,018** | 850 | 1.4 | 6.7 | 608 |
| 1% loss and 5 ms of jitter, on all that every node but the ledger sends | 1,136 | 815 | 850 | 2.6 | 5.7 | 333 |
| disks at 500 operations a second | 849, with a member paused | 564 | 600 | 1.6 | 4.3 | 286 |

Bold figures miss their targets. With a leader paused, the slowest request of each second waits about 680 ms once its views are being
skipped; the miss is the first second. We did not split that between its timeout and the move of its readers.

[Later runs, at `a2cc236`](27-real-machines.md#on-the-byte-budget), show that one run says little about thin links: at 20 Mbit/s the
worst 5 s ranged from 2,115 to 5,460 ms.

On the byte budget, a paused eastern leader still gave 962 ms (`cf7df24`). A leader timeout of 200 ms gave 902, which is no clear gain in one run each, so we kept 350. With it the slowest request
was planned after 372 ms, so the rest of its wait came afterwards. We take that to be the eastern signers moving to another replica. Once they have moved, waits stay near 680 ms, because every quorum then spans the longest links.

## A leader that stamps its block ahead

After a block that is stamped ahead, honest leaders repeat its time until their own clocks reach it. Batches close by the log's clock, and
in our test an open batch had not closed 100 such blocks later. Each of them now counts as 25 ms of the batch's wait, so it closes after
four (`6066538`).

We weighed two other rules. Counting those blocks in the log's uptime is shorter, but the jump has been counted already, so a liar could run
every ceremony's deadline at twice the speed. Closing the batch at once would let a liar use up a coin with every block.

## Does it still stand?

Yes, although it misses three of its seven targets above. If a quorum's clocks jump a year ahead, accepted withdrawals are still planned,
but every new request is expired and no ceremony's deadline passes until real time catches up. We accept that, because a clock that could go
back would let an expired request be paid.
