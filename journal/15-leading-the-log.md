# Who leads the log: the `f + 1` nearest replicas, in rotation, proposing early

**Replaced by [one standing leader](135-one-standing-leader.md).** That cures what made us turn it down here: slow disks by [one journal](136-one-journal-for-consensus.md), and censorship by [demands](137-proposals-name-their-entries.md#demands).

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

**Early proposals** (`handoff`) gained nothing with four leaders (446 against 429), and about 15 ms with two. We dropped them, which was
a mistake: that host was too noisy, and a median hides what they do for the slowest requests. [They won later](#again-on-the-byte-budget).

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

## Again, on the byte budget

With the budget that `genesis assemble` derives for 100 Mbit/s and an MTU of 1,500 bytes, plain rotation gave 571 ms against a target of 480. The leaders' blocks were 125 and 160 ms apart.
The slowest request just misses the western leader's block, and the eastern leader cannot propose until a quorum has voted on that. In a ceremony each block also holds
all the dealings that its leader has earned since its last turn, and takes 100 ms longer to reach the signers. Both costs shrink if blocks come more often.

We built the rivals again in `cf28d75`, where `BULLETIN_TRIAL` chooses, and ran them in turn on [75 machines](35-four-regions.md) with that MTU. In the sweep
[the one ledger's link overflowed](35-four-regions.md#where-the-misses-come-from), whoever led the log, so the table also gives the slowest wait before the rotation and in the ceremony. Cells are ms, and each is one run.

| | Before the rotation | In the ceremony | Worst 5 s p99 | The eastern replica is paused | It proposes only empty blocks |
|---|---|---|---|---|---|
| rotation | 467 | 577 | 571 | 979, at `fe0fad2` with a large MTU | not run |
| rotation, and the first leader proposes early (`early=1`) | 472 | 539 | 579 | 905 | not run |
| **rotation, and both do** (`early=2,pace=50`) | 458 | 485 | 613 | 942, and then about 720 | **766** |
| a standing leader (`term=1000,overdue=1000`) | 451 | 501 | 551 | not run | not run |
| the same, pipelined (`ahead=2,pace=85`) | 390 | 429 | 484 | **the log stopped for good**; 1,379, and then about 600 | **2,859**, with `term=100` |

The runs with a paused replica had a leader's timeout of 200 ms, but for the last, which had 250. Its peak was in the sweep, and its first seconds had 873 ms.

**The standing leader is the quickest while all is well, by about 60 ms, and we still removed it** (`43bae23`). It needs a way to detect a censor. Ours had each voter refuse
a block once one entry had been first in its queue for a second.

- A censor then costs that second and a failed view in each of its terms. Waits were 1.6 to 2.9 s, with terms that we had shortened so that it would come back within a run. Under rotation the other leader's next block has the entry.
- In one run with the eastern replica paused, the detector itself stopped the log. The timeouts had grown, so by each new term's first block an entry was overdue again, and a voter refused the honest leader's block every time.
  That flaw could be mended, but it shows what the rule is: a way for a voter's queue to depose an honest leader.
- Outsiders can steer that queue. Whoever writes an entry only to two replicas that do not lead can make them refuse, for the price of one withdrawal. We did not run that. The cure is to forward overdue entries to the leader, which is one more mechanism.
- A standing leader needs the whole budget, so each of two leaders had a bucket for all of it, and a change of leader overdraws the links. A shared bucket [lost earlier](14-log-flow-control.md).

**Early proposals get about half of that gain, and detect nothing.** A leader proposes 50 ms after it has seen the block before, without waiting for the votes on it. Blocks are then about 92 ms apart.
With a large MTU the worst 5 s were [437, 491, 464 and 453 ms](77-earlier-series.md#a-machine-for-each-node), on a budget fifteen times smaller than the one that had given 474 to 496.

A leader that proposes early trusts the one before it. A liar that shows its block only to the next leader makes that one build on a block that will fail, and so could spoil every honest block. We therefore
propose early only when no view has failed for 64 views. A liar can turn the gain off, and can spoil one block in 64 views. The test in `networks.rs` plays that attack, and without the rule the log stopped.

**The price is in fees.** With `batch_interval_ms` at 25 each block is a payout, so there are about 10.8 payouts a second where there were 7.3, and the overhead for each withdrawal rises in proportion. On Bitcoin, where
a batch lasts 10 s, neither the gain nor the price matters. Slow disks [may pay too](35-four-regions.md#where-the-misses-come-from).

We also cut the leader's timeout from 350 to 250 ms, the longest round trip that the preset is meant for. A failed leader costs that timeout twice, before the engine begins to skip its turns.

## A leader that stamps its block ahead

After a block that is stamped ahead, honest leaders repeat its time until their own clocks reach it. Batches close by the log's clock, and
in our test an open batch had not closed 100 such blocks later. Each of them now counts as 25 ms of the batch's wait, so it closes after
four (`6066538`).

We weighed two other rules. Counting those blocks in the log's uptime is shorter, but the jump has been counted already, so a liar could run
every ceremony's deadline at twice the speed. Closing the batch at once would let a liar use up a coin with every block.

## Does it still stand?

Yes, although [a failed leader still misses its target](35-four-regions.md#where-the-misses-come-from). If a quorum's clocks jump a year ahead, accepted withdrawals are still planned,
but every new request is expired and no ceremony's deadline passes until real time catches up. We accept that, because a clock that could go
back would let an expired request be paid.
