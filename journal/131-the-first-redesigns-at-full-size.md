# The first redesigns at full size

**Each redesign keeps its gain on real machines, and no run met a target for the wait.** The new sweep takes 34 s for 53 to 63. The new log ends the gaps of seconds: its three hard cases waited 1.0 to 1.4 s. Five with the old log waited 1.3, 1.3, 2.8, 3.3 and 4.4, so the new one is steadier, and no better than the old one's luck. New signing doubles the rate, to about 3,700 a second at best. But 2,000 a second with the east lost still waits 11 s, against a target of 1.2.

**Every figure is one run,** and today's own spread is wide. All 15 kept every promise and refused nothing. "The wait" is the p99 of the worst 5 s.

## The questions

These were written before any machine was borrowed. One host cannot answer them: there 103 signers share 32 vCPUs, and that alone sets the sweep's pace.

1. **Where does the time go in the hard case on today's design, once each provider has a ledger node of its own?** All earlier runs shared one, which distorted every measurement of signing. The table is now to be the product's own ([entry 130](130-the-product-times-itself.md)).
2. **Do the first redesigns of signing, the sweep and the log keep their gains on real machines?** The last prototypes lost much of theirs there.
3. For today's design and for signing's: how many withdrawals are paid a second, with all providers and with the east lost?

The smallest cluster that can answer has 122 machines: 2 vCPUs for each of 103 signers, 7 replicas and 5 gateways, 4 for each of five ledger nodes and the miner, and 8 for the load.

## The runs

We held those machines for 64 minutes, which was 279 core-hours, and drove them with `lab/hosts`. Delays were simulated, with packets of 60,000 bytes, and traffic went through tunnels on the same vCPUs. The miner was 2 ms from everybody, and each sponsor shared its ledger node's machine.

Every run had 67-of-100, 500,000 coins and 10 million depositors, the runs for the rate too. Each binary funded a federation of its own once, and each run restarted all nodes from those folders, with a new seed.

| Name | Is |
|---|---|
| today | `c106ef29`, with the stamps paired in batches |
| the log | a trial build of [one standing leader](135-one-standing-leader.md) |
| signing | a trial build of [one hop a turn](143-one-hop-a-turn.md), with a fixed list of early members: Asia and the south |
| the sweep | a trial build of entries [149](149-one-rule-for-the-sweep.md) and [150](150-slow-members-in-a-sweep.md) |

The trial builds also had other changes of that morning, none meant for speed. **No build had all three.** Each row below links to the table that the benchmark wrote. Stolen time is in percent, for the median machine and the worst.

### The hard case

| | Wait, ms | Median | Key, s | Sweep, s | Longest gap in the log, ms | Stolen: signers | replicas | ledgers | load |
|---|---|---|---|---|---|---|---|---|---|
| limit; target | 440 to 470; 900 | 275; 550 | 0.9; 1.6 | 28; 33 | | | | | |
| [today, east lost](131-tables/today-east.md) | 4,412 | 816 | 3.1 | 62.8 | 3,725 | 8; 61 | 22; 30 | 5; 14 | 6 |
| [today, west](131-tables/today-west.md) | 2,779 | 768 | 3.8 | 52.8 | 2,005 | 8; 49 | 11; 39 | 6; 25 | 8 |
| [the log, east](131-tables/log-east.md) | 1,369 | 655 | 1.9 | 60.3 | 530 | 9; 62 | 16; 28 | 4; 60 | 2 |
| [signing, west](131-tables/signing-west.md) | 1,291 | 680 | 3.0 | 66.3 | 661 | 9; 51 | 14; 36 | 5; 10 | 12 |
| [the sweep, east](131-tables/sweep-east.md) | 1,295 | 779 | 2.0 | 33.7 | 574 | 9; 57 | 6; 26 | 3; 35 | 7 |
| [the sweep, west](131-tables/sweep-west.md) | 3,337 | 846 | 4.0 | 34.1 | 2,439 | 9; 60 | 14; 35 | 2; 30 | 15 |
| [log and signing, east†](131-tables/both-east.md) | 990 | 690 | 1.3 | 52.1 | 230 | 6; 42 | 7; 17 | 12; 26 | 28 |
| [the same, twice as patient with its leader](131-tables/both-patient-east.md) | 1,328 | 688 | 1.6 | 74.0 | 649 | 10; 60 | 8; 22 | 8; 34 | 29 |
| [the log, its leader 300 ms late, nobody lost](131-tables/log-slow-leader.md) | 982 | 562 | 1.4 | 55.3 | 324 | 8; 61 | 11; 39 | 5; 26 | 21 |

† **This run is flattered.** Its leader in the east had been deposed, with no fault, 10 s before the loss. So it lost no leader, and the row below it is the fairer one.

### The rate

| | Paid a second | Wait, ms | Median | Sweep, s | Longest gap | Stolen: signers | replicas | ledgers | load |
|---|---|---|---|---|---|---|---|---|---|
| [4,000 a second: today](131-tables/today-rate.md) | 1,573 | 65,736 | 22,266 |  | 2,105 | 13; 57 | 15; 22 | 5; 27 | 35 |
| [signing](131-tables/signing-rate.md) | 3,105 | 17,676 | 5,802 |  | 2,203 | 7; 58 | 11; 24 | 10; 31 | 27 |
| [log and signing](131-tables/both-rate.md) | 3,321 | 11,219 | 4,266 |  | 168 | 8; 59 | 13; 20 | 7; 28 | 31 |
| [2,000 in a handover, east lost: today](131-tables/today-run-east.md) | 1,344 | 86,367 | 25,269 | 71.7 | 1,487 | 13; 62 | 24; 42 | 7; 29 | 24 |
| [signing](131-tables/signing-run-east.md) | 2,037 | 10,803 | 1,124 | 55.3 | 2,126 | 6; 50 | 19; 21 | 4; 19 | 10 |
| [log and signing](131-tables/both-run-east.md) | 2,039 | 10,980 | 925 | 64.4 | 757 | 5; 60 | 14; 27 | 9; 15 | 38 |

**The load's machine lost 24 to 38% of its time in five of these six,** and it also holds the clients' queue. So they may understate the rate.

| The median time before a full payout of 282, ms | Today | Signing | Log and signing |
|---|---|---|---|
| all providers | 177 | 74 | 82 |
| mostly without the east, in a sweep | 201 | 115 | 117 |

## Where today's time goes

Ledger nodes of their own changed little from [entry 117](117-the-hard-case-traced.md). These are means in ms, with the east lost.

| | Typical | Slowest 1% |
|---|---|---|
| to the leader, and admitted | 57 | 53 |
| **until a proposal that holds** | 141 | **2,983** |
| its batch waits for a block | 56 | 25 |
| two rounds of votes | 276 | 486 |
| delivered, applied and synced | 41 | 66 |
| earlier payouts | 37 | 0 |
| the round trip that signs | 193 | 176 |
| submitted and taken | 18 | 16 |
| unexplained | −3 | −2 |
| **the wait** | 815 | 3,802 |

- **The tail is the log's failed views.** With the east lost, only five replicas are left, and all must vote. Four gaps took 2.3 to 3.7 s, and three of them came 20 s or more after the loss. With the west lost, the longest came in key generation, after two blocks of 400 and 600 kB had failed.
- **The sweep waits for its slowest members.** Two machines that lost half of their time to other tenants answered last in 59% of all sweeps. They held a request for 221 and 571 ms, where the median member took 2.4.
- Signers' machines were 70% idle, and replicas' 45%.

## What each redesign gained, and what it cost

**The sweep** is within a fifth of the ledger's limit. No member was last in more than 6% of sweeps. Its waits are today's: one run had a failed view of 2.4 s in key generation, and the other had none.

**The log** had no gap over 760 ms in any run, and the longest came when its leader was struck. A typical request waits 15 ms for a proposal, in place of 141. But its batch then waits 115 for a block, in place of 56, so the median gained less than that. Key generation took 1.3 to 1.9 s.
It costs replicas nearly twice the processor time: 0.44 vCPUs for 0.24, with 1.8 threads waiting for one. In the flattered run, three leaders were deposed with no fault in two and a half minutes, two of them after the load had ended.

**Signing** cuts the turn to 74 ms, and paid 3,650 to 4,000 a second once it was under way. It does little for the median at 50 a second. With the new log, a typical request's answers took 102 to 115 ms in place of 176, but it waited 155 for earlier payouts in place of 7. Payouts came twice as often, and so queued.

## What stands in the way

1. **Deferral is still not first come, first served.** Without the east, payouts carry about 2,400 a second, so 2,000 leave little to spare. Log and signing together paid only 1,000 a second in the five seconds of the loss, and needed 35 s to catch up. The median wait was then 3 s, but the slowest 1% spent 4.4 s deferred and 2.3 s more on the way to the leader. Today's spent 51 s deferred.
2. **4,000 a second is just beyond a turn of 74 to 82 ms.** The backlog stood in the clients.
3. **A lost leader still costs a gap of 530 to 760 ms,** and the burst that follows then queues for its turns.
4. **Votes take 260 to 340 ms without the east,** which is a third to two fifths of a typical wait.

## What went wrong in the measuring

- **One start never became ready, and we first blamed the new log.** We had stopped one run and started the next in one step. A replica of the old run lived a second longer than the others, and showed the restored replicas a newer certificate. Its block was then deleted, and they waited for it, as they must. That lost five minutes. **Their `/readyz` gave no reason,** which an operator would have needed.
- **`clock_error_ms` was 42 to 1,633, and means nothing here** ([bug 750](bugs/750-the-clocks-error-counted-the-funding.md)). The stamps have clocks that are measured apart from the ledger's, and their stages add up to the waits within 1.3% in every run.
- **The tables' MB/s are wrong wherever both ways are equal.** They are those of the busiest interface, which was the tunnels' loopback.
- Reading the history took over a minute of each run's three.

[Entry 205](205-the-run-at-full-size.md) mends the second, the third and the fourth, and has `lab/hosts` give up on nodes that are not ready.

**Not run:** the rival designs for signing, unequal providers, thin links, a deaf or flapping leader, today's log with a slow leader, and any repeat.
