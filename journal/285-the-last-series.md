# 285. The last series

## The questions

These were written before the machines were borrowed. One host cannot answer them: its 32 vCPUs are full as a sweep begins, and the run needs 180 GB.

**The first loan** has 143 machines and 328 vCPUs, the fewest that hold both maps of providers.

1. Do the mends of the pace, the log and the sweep hold on real machines?
2. [Entry 220](220-the-run-measured.md) had two runs over 16 s, each with a replica that lost 60% of its time. Does robbing one on purpose do the same, and by what way?
3. Why do gateways answer `catching_up` at a loss?

**The last loan** has 256 machines and 590 vCPUs, since the run and the other rows must go side by side.

4. How far is each row of the targets from its figure, and what stands in the way?
5. What does `payouts_per_turn` gain in the run?

## The method

A signer has 2 vCPUs, a replica or a gateway 4, a ledger node 3, and the load and the bots 8 each. Delays are simulated, and packets of 60,000 bytes go through tunnels on the same vCPUs. Each run restarts all nodes from funded folders, with a new seed, `--assembled` and `--hurry`. All rows but the run have 500,000 coins and 10 million depositors.

| Trouble in [entry 220](220-the-run-measured.md) | Mend in `lab/hosts` |
|---|---|
| A cut took 3 to 7 s to reach all machines, and some came late | `cut`: the lost hosts drop all packets from one instant on, within about 0.1 s of one another |
| Some losses took no leader | `lead` gives the log to the provider that is to be lost |
| Only chance robbed a machine | `rob` takes a share of each of a host's processors. It does not show as stolen time |
| Only the ends of logs were kept | All are whole, but the signers' |

**The burst still begins 0.1 s after the loss,** since the benchmark first hears that long a silence. On one host it begins at once.

**The load's 3,000 open calls for each gateway do not cause long waits, but they spread them.** Time in the client's queue counts as waiting, so they flatter nothing. They fill once answers take 0.75 s at 4,000 a second, where the product's client has room for 1.0 s. In entry 220's two better runs they cost the slowest 1% 31 and 139 ms. In its two collapses they held every request for 3 to 4 s. We may not raise the limit of 20,000 descriptors, so the bound stays.

## The first loan

It took 280 core-hours. Each row is one run, and **all kept every promise and refused nothing.** The run has a million coins here. The first column names [the gateways' pace](270-a-pace-that-confirmed-itself.md). *Old* is `842a36f7`, and all other rows have the first mends of readiness and of the sweep. Stolen time is in percent, for the median machine and the worst.

| Code | Row | Wait, ms | p99 | Median | Sweep over its limit | Longest gap | Stolen: signers | replicas | gateways | ledgers | load |
|---|---|---|---|---|---|---|---|---|---|---|---|
| old | [4,000 a second, `b3` paused for 60% of the time](285-tables/first-rate-paused.md) | 683 | 628 | 492 |  | 135 | 2; 44 | 2; 20 | 7; 27 | 1; 5 | 7 |
| old | [2,000 a second, `b5` paused for 60%](285-tables/first-2000-paused.md) | 1,344 | 1,215 | 745 | 0.96 | 615 | 1; 51 | 8; 15 | 1; 15 | 2; 17 | 6 |
| old | [the same, `b5` robbed of 60%](285-tables/first-2000-robbed.md) | 1,275 | 1,164 | 781 | 0.96 | 448 | 1; 47 | 1; 2 | 0; 9 | 1; 33 | 1 |
| old pace | [4,000 a second, `b6` robbed of 80%, `b3` of 60% and `g1` of 50%](285-tables/first-rate-old.md) | 8,790 | 3,240 | 714 |  | 135 | 2; 39 | 4; 19 | 4; 29 | 3; 17 | 6 |
| 350 | [the same](285-tables/first-rate-350.md) | 1,583 | 838 | 637 |  | 158 | 3; 41 | 2; 25 | 2; 39 | 2; 30 | 11 |
| 125 and six | [the same](285-tables/first-rate-125.md) | 815 | 783 | 606 |  | 127 | 1; 40 | 2; 5 | 2; 9 | 2; 7 | 8 |
| 60 and five | [the same. The leader was deposed after 25 s](285-tables/first-rate-60.md) | 3,743 | 2,628 | 598 |  | 403 | 0; 23 | 2; 17 | 1; 7 | 1; 9 | 13 |
| 125 and six, an early form | [4,000 a second](285-tables/first-rate.md) | 1,485 | 839 | 483 |  | 156 | 3; 38 | 10; 23 | 6; 18 | 3; 26 | 1 |
| 350 | [the hard case, east](285-tables/first-east.md) | 844 | 818 | 556 | 0.98 | 502 | 3; 45 | 4; 23 | 3; 3 | 1; 6 | 1 |
| 350 | [the run](285-tables/first-run-350.md) | 2,871 | 1,695 | 1,047 | 1.16 | 349 | 2; 44 | 8; 16 | 1; 40 | 1; 20 | 3 |
| 125 and six, an early form | [the run](285-tables/first-run-125.md) | 1,874 | 1,428 | 769 | 1.01 | 444 | 3; 23 | 4; 15 | 2; 13 | 2; 13 | 1 |
| 125 and six | [the run. A signer's reader stood still](285-tables/first-run-reader.md) | 6,885 | 4,128 | 839 | 1.06 | 463 | 2; 21 | 4; 49 | 3; 20 | 2; 11 | 1 |
| 60 and five | [the run](285-tables/first-run-60.md) | 1,559 | 1,428 | 694 | 0.98 | 708 | 1; 17 | 1; 9 | 8; 19 | 3; 12 | 1 |
| 60 and five | [the run, `b3` robbed of 80%†](285-tables/first-run-robbed.md) | 41,719 | 27,655 | 14,753 | 1.08 | 1,325 | 1; 12 | 3; 17 | 1; 12 | 0; 9 | 9 |
| the same, and the reader's mend | [the same†](285-tables/first-run-robbed-2.md) | 66,040 | 55,840 | 22,606 | 1.10 | 7,597 | 1; 33 | 3; 25 | 1; 5 | 2; 3 | 20 |

† Some hosts got the order too late, and fell silent 2 s after the rest. The last loan allows more time for it.

One more run had no loss and no figures, since the hosts lacked `nft`, and its leftovers made us stop the next at its start. These tables give the limits of waits as 0, since a sponsor stood nearer than its provider.

- **One robbed replica does not start a collapse.** We had guessed that it would. With 60% gone from one, the gateways held nothing back. It took three robbed machines and a hiccup, in which one replica's state fell 0.85 s behind. From then on the old pace passed 3,000 to 3,600 of 4,000 a second, while the signers had no queue. With the same robbery the new pace has a p99 of 783 to 838 in place of 3,240, if no leader is deposed.
- **One signer's reader can stop the run for 3 s.** A signer in Europe had left its own replica, which other tenants robbed, for one in the east. After the loss it left that one after 1.0 s, chose the east's other, and left that after 1.7 s more. All 67 were needed, so nothing was confirmed or signed, though the log's gap was only 463 ms. Robbing Europe's replica made all 20 of its signers do the same. With `0e90b45f`, 19 of 20 left the east once. This may be entry 220's unexplained `catching_up`, which we cannot show.
- **`catching_up` was otherwise rare.** The hard case's 42 all came from the gateway that had been cut off, and were true.
- **A needed replica at a fifth of its speed cannot carry the run.** Two rounds of votes take 730 to 910 ms in place of 280, fewer are paid than are sent, and the wait grows for as long as that lasts. The reader's mend does not help: that run was the worse of the two.
- **After a loss, signing has hiccups of about 450 ms,** two or three times a minute, also while the machines idle. That is a session's timeout. They and not the loss made the worst 5 s of both runs at 2,000 a second.

## The series, at `c705ff3b`

The pool could not start 256 machines at once. Ten minutes later we got 143, and then 113 more. The run had 123 of them, and the other rows ran beside it on the rest.

**Every run kept every promise and refused nothing.** Each loss took the leader. Bold is the median of three. No run is left out.

| | Wait, ms | p99 | Median | Key, s | Sweep, s | Longest gap | Stolen: signers | replicas | gateways | ledgers | load |
|---|---|---|---|---|---|---|---|---|---|---|---|
| *the run:* target | 1,500 |  |  |  | 1.25 of its limit | | | | | | |
| [first](285-tables/run-1.md) | 1,923 | 1,211 | 697 | 1.41 | 262, or 1.04 | 373 | 1; 16 | 2; 16 | 2; 16 | 1; 5 | 5 |
| *the hard case, east lost:* target | 900 |  | 550 | 1.6 | 33 | | | | | | |
| [first](285-tables/east-1.md) | 818 | 757 | 532 | 1.20 | 27.7 | 384 | 1; 48 | 4; 14 | 1; 10 | 1; 21 | 2 |
| [second](285-tables/east-2.md) | **826** | 770 | 530 | 1.14 | 27.9 | 402 | 1; 36 | 3; 14 | 0; 7 | 2; 22 | 7 |
| [third](285-tables/east-3.md) | 842 | 809 | 507 | 1.30 | 28.0 | 401 | 1; 44 | 2; 7 | 1; 4 | 1; 45 | 10 |
| *the same, west lost* | 900 |  | 550 | 1.6 | 33 | | | | | | |
| [first](285-tables/west-1.md) | 727 | 656 | 506 | 1.20 | 27.7 | 383 | 1; 30 | 1; 6 | 0; 5 | 4; 20 | 4 |
| [second](285-tables/west-2.md) | 824 | 678 | 520 | 1.40 | 27.4 | 406 | 1; 18 | 3; 8 | 1; 14 | 3; 18 | 3 |
| *4,000 a second:* target |  | 900 |  |  |  | | | | | | |
| [first](285-tables/rate-1.md) | 5,485 | 3,375 | 905 |  |  | 117 | 1; 48 | 4; 10 | 1; 10 | 1; 30 | 13 |
| [second](285-tables/rate-2.md) | 7,577 | 4,900 | 922 |  |  | 124 | 1; 38 | 3; 13 | 2; 11 | 8; 16 | 16 |
| [third](285-tables/rate-3.md) | 6,454 | **4,645** | 967 |  |  | 127 | 1; 41 | 4; 17 | 2; 16 | 1; 22 | 10 |

The series is still under way.
