# 205. The run at full size

**"The run" went through its handover once, but has no verdict and no wait:** our time on the machines ended while the benchmark was reading the history. By a gateway's own figures it misses its target.

The other rows met their targets or came near, each in very few runs. 2,000 a second with the east lost waited 1.1 s, where [entry 131](131-the-first-redesigns-at-full-size.md) had 11, and 4,000 a second were paid with a p99 of 835 ms. The hard case waited 1,092 ms in the one run that lost its leader, and 732 to 822 in three that did not. The sweep is at the ledger's limit.

**Not all of that gain is the code's.** Other tenants took at most 1% of the median signer, against 5 to 13% in entry 131, and replicas and gateways had 4 vCPUs in place of 2. On the other hand, no signer had IFMA. The old code did not run beside it.

## The questions

These were written before any machine was borrowed. One host cannot answer them: there 103 signers share 32 vCPUs, and four million coins do not fit in its memory.

1. **Where does the time go in the hard case, with all three redesigns together?** No build of [entry 131](131-the-first-redesigns-at-full-size.md) had them all, and its early members were given by name. Now members measure who is early.
2. **What breaks first in the run?** It has unequal providers, four million coins, 20 million depositors, 2,000 withdrawals a second and a storm, and has never been tried.
3. Once what those two show has been mended: how far is each row of the targets from its figure, and what stands in its way?

The smallest cluster that can answer has 122 machines for each map of providers: 2 vCPUs for each of 103 signers, 7 replicas and 5 gateways, 4 for each of five ledger nodes and the miner, and 8 for the load. The two maps share all but 20 of them.

The second question goes first to 29 machines, with seven signers and all else at full size. What breaks in the funding, the gateways, the log or the benchmark then costs a quarter as much to find.

## The machines

We used 240 core-hours in four loans. After the first, replicas and gateways had 4 vCPUs, and the ledger's nodes 3. Delays were simulated, packets had 60,000 bytes, and traffic went through tunnels on the same vCPUs. A process could have 20,000 descriptors, where our unit gives 65,536, and we were not allowed to raise that.

Each run restarted all nodes from funded folders, with a new seed. All but the run had 67-of-100, 500,000 coins and 10 million depositors, the rate too. **Every run with a table kept every promise and refused nothing,** and its stages add up to the waits within 0.6%. Stolen time is in percent, for the median machine and the worst.

## The series, at `acf814d6`

| | Wait, ms | Median | Key, s | Sweep, s | Longest gap | Stolen: signers | replicas | ledgers | load |
|---|---|---|---|---|---|---|---|---|---|
| *the hard case:* limit; target | 470, or 650 with the leader; 900 | 275; 550 | 0.9; 1.6 | 28; 33 | | | | | |
| [east lost, with the leader](205-tables/east-1.md) | **1,092** | 448 | 1.25 | 28.5 | 675 | 0.3; 21 | 3; 4 | 1; 2 | 0 |
| [east†](205-tables/east-2.md) | 822 | 516 | 1.30 | 27.6 | 188 | 0.5; 19 | 0; 7 | 0; 3 | 0 |
| [east†](205-tables/east-3.md) | 737 | 531 | 1.24 | 27.3 | 190 | 0.1; 15 | 3; 15 | 0; 14 | 0 |
| [west, while the east leads](205-tables/west.md) | 732 | 484 | 1.19 | 27.3 | 182 | 0.5; 10 | 1; 19 | 3; 7 | 1 |
| *2,000 a second, east lost:* target | 1,200 | | | | | | | | |
| [with the leader](205-tables/rate-east.md) | 1,123 | 656 | 1.14 | 29.1 | 653 | 1; 31 | 1; 6 | 1; 6 | 3 |
| [the same with `payouts_per_turn=8`](205-tables/rate-east-eight.md) | 960 | 603 | 1.16 | 28.9 | 523 | 0.2; 8 | 0; 8 | 1; 16 | 3 |
| *4,000 a second:* target for the p99 | 900 | | | | | | | | |
| [p99 835; paid 3,929 a second](205-tables/rate.md) | 1,047 | 466 | | | 131 | 0.3; 30 | 2; 17 | 0; 2 | 0 |

† **These two are flattered, so we do not count the median of the three as meeting the target.** As all nodes started, the sound leader in the east was deposed, and the west then led for good. So the loss took no leader. That happened in two of eight starts. A sound leader was also deposed once while only the history was read.

The sweep can be under its limit, since it ends when the ledger has taken 99% of the coins, and not when it has mined them.

## Where the time goes

These are means in ms, from the run that lost its leader. [Its table](205-tables/east-1.md) has each phase's half, 90% and last, and why the last were last.

| | Typical | Slowest 1% |
|---|---|---|
| to the leader, and admitted | 22 | 36 |
| **until a proposal that holds** | 32 | **216** |
| its batch waits for a block | 35 | 2 |
| two rounds of votes | 199 | 319 |
| delivered, applied and synced | 18 | 57 |
| earlier payouts | 49 | 148 |
| the answers that sign | 106 | 101 |
| submitted and taken | 17 | 16 |
| unexplained | −3 | −3 |
| **the wait** | 474 | 892 |

Machines mostly waited for distance. In the second run, signers were 54% idle, replicas 70% and gateways 88%. Key generation had a long tail of 0.08 s, behind a machine that lost 37% of its time. The last signer ended its sweeps 0.2 s after 90% had.

## The run

It had all its options, 33, 27, 20, 12 and 8 members, and the bots on a machine of their own. The east was lost with the leader 84 s after activation, which left exactly 67 signers. **No checker judged it.** These figures are from the benchmark's progress, and from one gateway's `/metrics`, read every 10 s.

| | Before the loss | After it |
|---|---|---|
| withdrawals accepted a second, the bots' too | 3,460 | 3,340 |
| mean time from acceptance until most members had reported the payout, s | 1.09 | 1.48 |
| age of the oldest payout that they had not, s | 0.9 to 1.4 | 0.9 to 1.9 |
| coins planned into sweeps a second | 15,100 to 19,300 | 7,000 to 15,300 |

- The last coin was planned about 310 s after activation, and the old key retired at 326 s. By arithmetic the ledger allows about 260, so the sweep may be near its target of 1.25 times that.
- 1.1 million withdrawals were accepted, and all had settled at the end. The gateway's books balanced, and it had no alarm. No leader was deposed but the lost one.
- Processors were not the limit. The machines that we looked at were idle for 30 to 38% (a gateway), about 55% (a signer, the load, the bots) and about 60% (the leader).
- Signers peaked at 1,666 to 1,769 MiB. One took 31 s to restart, since it replayed the funding from position 0. Its snapshots wrote 30 MB in all.

## What stands in the way

1. **The hard case: a lost leader.** The log stands still for 520 to 680 ms, and the burst then queues for its turns. Without that the wait is 730 to 820.
2. **The run: honest requests queue behind the bots' accepted ones.** The storm keeps all turns full, so each accepted request finds about a second of payouts before it. That and its way to acceptance leave no room under 1.5 s. How long honest clients waited at the gateways is unmeasured.
3. **The rate's first 5 s** have a p99 of 1,047, with 374 ms of the slowest 1% spent in the gateway. Later ones have 510 to 600.

**Not run:** 128 signers, the west lost while it leads, three runs of any row but the east, and any code after `acf814d6`.

## The first two loans

Both had the three redesigns, but not yet the new admission, the lists of early members or coins in pages.

- **With seven signers and four million coins, the gateways broke first.** With 2 vCPUs, the two that we looked at soon had no idle time, at 8,200 connections and about 3,300 calls a second each. Applying a block took them 100 ms. The profile was flat: HTTP 30%, the index 20%, the tunnel 18%, the follower 9% and snapshots 7%. We gave them 4 vCPUs and changed no code for it. That run ended in the benchmark's own patience.
- **[With 100 signers, 500,000 coins and the storm](205-tables/first-storm.md), the wait was 21.6 s.** Bots took 1,300 of the 2,900 payments a second that were left, and the slowest 1% spent 11 s deferred. The load's machine added up to 3.7 s.
- **[The hard case](205-tables/first-east.md) waited 1,512 ms, and we had spoiled it.** Signers linked before the last delays were in force. A link keeps its quickest pong for ever, so three sites took Asia for a neighbour and never led, and the median stayed at 950 ms. A change of routes would do the same. [Entry 188](188-closing-and-racing.md) has a patch.
- **Deposits settle at 9,000 a second across regions,** since only 2,000 outputs are posted in each round of the log. So we found with the delays, which choose the early members, and then fund without them.

## What we mended in the measuring

| Trouble | Mend | Gain |
|---|---|---|
| Reading the history took over a minute | A statement's pages are fetched side by side, as the deposits' were | 18 to 26 s at 500,000 coins. **At four million it had not ended after 120 s** |
| Funding derived an address for each of two million deposits | Once for each address | about 100 s, by the miner's idle start |
| Each host took about a minute to make 20 million accounts, by arithmetic | One inversion for 4,096 | all unpacking takes 13 to 16 s |
| The vote replayed the whole log, under the storm | It uses the log that is being followed | 49 s to 2 |
| The benchmark gave a third of the sweep 180 s | It waits while the sweep goes on | |
| Beside the bots, the load's threads waited for 3.4 processors | `--bots` puts them on another host | each machine is half idle |
| `lab/hosts` did not say who was not ready | It names them, with their answers | |

The three mends of entry 131 now have tests, and each fails without its mend.

**Our wrong guess** was that the run's end would take 90 s. Bringing back the east, reading its stamps and reading the history took over 220, of which 38 were our own delay. The waits need only the log and the ledger's record, so the benchmark should write them before it reads the gateways' lists. That is not built.
