# 285. The last series

**The hard case now meets its targets, whichever provider is lost. The run and 4,000 a second still miss theirs.** Every run kept every promise.

| The median of three runs | Target | [Entry 220](220-the-run-measured.md) | Now |
|---|---|---|---|
| the hard case, east; west, ms | 900 | 1,014; 1,035 | 826; 737 |
| its median, ms | 550 | 577; 531 | 530; 506 |
| 128 signers, ms | 1,000 | 901 | 977, with one run of 2,088 |
| 2,000 a second, east lost, ms | 1,200 | 1,022 | 854 |
| **4,000 a second, p99 in ms** | 900 | 2,013 | **4,645,** or 2,337 from another load machine |
| **the run, ms** | 1,500 | 2,005 | **1,815** |
| its sweep over its limit | 1.25 | 1.28 | 1.04 |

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

The pool could not start 256 machines at once. Ten minutes later we got 143, and then 113 more. They took 528 core-hours, and the failed start 34. The run had 123 of them, and the other rows ran beside it on the rest. For the west, an amendment first made its replica the leader.

**Every run kept every promise and refused nothing.** Each loss took the leader. It came 87 to 92 s into the run's sweep, and 12 to 15 s into the others', but 17 s in the west's third. Bold is the median of three. No run is left out.

| | Wait, ms | p99 | Median | Key, s | Sweep, s | Longest gap | Stolen: signers | replicas | gateways | ledgers | load |
|---|---|---|---|---|---|---|---|---|---|---|---|
| *the run:* target | 1,500 |  |  |  | 1.25 of its limit | | | | | | |
| [first](285-tables/run-1.md) | 1,923 | 1,211 | 697 | 1.41 | 262, or 1.04 | 373 | 1; 16 | 2; 16 | 2; 16 | 1; 5 | 5 |
| [second](285-tables/run-2.md) | **1,815** | 1,345 | 706 | 1.65 | 260, or 1.04 | 359 | 1; 24 | 2; 15 | 4; 27 | 1; 8 | 12 |
| [third](285-tables/run-3.md) | 1,216 | 889 | 706 | 1.49 | 260, or 1.03 | 419 | 1; 31 | 2; 13 | 5; 23 | 3; 8 | 8 |
| *the same, with `payouts_per_turn=8`* |  |  |  |  |  | | | | | | |
| [first](285-tables/eight-1.md) | 1,481 | 798 | 612 | 1.31 | 268, or 1.04 | 774 | 1; 25 | 2; 21 | 4; 22 | 1; 9 | 4 |
| *the hard case, east lost:* target | 900 |  | 550 | 1.6 | 33 | | | | | | |
| [first](285-tables/east-1.md) | 818 | 757 | 532 | 1.20 | 27.7 | 384 | 1; 48 | 4; 14 | 1; 10 | 1; 21 | 2 |
| [second](285-tables/east-2.md) | **826** | 770 | 530 | 1.14 | 27.9 | 402 | 1; 36 | 3; 14 | 0; 7 | 2; 22 | 7 |
| [third](285-tables/east-3.md) | 842 | 809 | 507 | 1.30 | 28.0 | 401 | 1; 44 | 2; 7 | 1; 4 | 1; 45 | 10 |
| *the same, west lost* | 900 |  | 550 | 1.6 | 33 | | | | | | |
| [first](285-tables/west-1.md) | 727 | 656 | 506 | 1.20 | 27.7 | 383 | 1; 30 | 1; 6 | 0; 5 | 4; 20 | 4 |
| [second](285-tables/west-2.md) | 824 | 678 | 520 | 1.40 | 27.4 | 406 | 1; 18 | 3; 8 | 1; 14 | 3; 18 | 3 |
| [third](285-tables/west-3.md) | **737** | 677 | 503 | 1.20 | 27.8 | 381 | 1; 28 | 4; 18 | 1; 7 | 2; 43 | 5 |
| *128 signers:* target | 1,000 |  |  |  |  | | | | | | |
| [first](285-tables/most-1.md) | **977** | 795 | 560 | 1.46 | 27.9 | 434 | 3; 46 | 3; 32 | 2; 24 | 2; 18 | 3 |
| [second](285-tables/most-2.md) | 912 | 799 | 582 | 1.39 | 27.6 | 387 | 1; 47 | 4; 7 | 1; 17 | 1; 20 | 2 |
| [third](285-tables/most-3.md) | 2,088 | 1,954 | 562 | 1.52 | 27.8 | 633 | 1; 34 | 8; 57 | 1; 11 | 2; 20 | 2 |
| *2,000 a second, east lost:* target | 1,200 |  |  |  |  | | | | | | |
| [first](285-tables/rate-east-1.md) | 1,125 | 1,033 | 681 | 1.21 | 29.2 | 435 | 1; 29 | 3; 12 | 1; 3 | 3; 38 | 5 |
| [second](285-tables/rate-east-2.md) | **854** | 785 | 632 | 1.15 | 29.1 | 431 | 1; 18 | 2; 20 | 1; 3 | 1; 13 | 4 |
| [third](285-tables/rate-east-3.md) | 845 | 790 | 643 | 1.10 | 29.0 | 392 | 1; 18 | 1; 4 | 1; 10 | 4; 9 | 8 |
| *4,000 a second:* target |  | 900 |  |  |  | | | | | | |
| [first](285-tables/rate-1.md) | 5,485 | 3,375 | 905 |  |  | 117 | 1; 48 | 4; 10 | 1; 10 | 1; 30 | 13 |
| [second](285-tables/rate-2.md) | 7,577 | 4,900 | 922 |  |  | 124 | 1; 38 | 3; 13 | 2; 11 | 8; 16 | 16 |
| [third](285-tables/rate-3.md) | 6,454 | **4,645** | 967 |  |  | 127 | 1; 41 | 4; 17 | 2; 16 | 1; 22 | 10 |
| *the same, from another load machine* |  | 900 |  |  |  | | | | | | |
| [first](285-tables/other-1.md) | 5,726 | 4,909 | 926 |  |  | 157 | 1; 48 | 3; 10 | 1; 4 | 13; 20 | 13 |
| [second](285-tables/other-2.md) | 1,513 | 800 | 562 |  |  | 123 | 1; 49 | 3; 11 | 1; 2 | 5; 32 | 17 |
| [third](285-tables/other-3.md) | 2,859 | **2,337** | 695 |  |  | 145 | 1; 41 | 2; 6 | 0; 5 | 6; 25 | 13 |
| *4,000 a second from the first load machine, with `payouts_per_turn=8`* |  |  |  |  |  | | | | | | |
| [first](285-tables/rate-eight-1.md) | 1,652 | 1,475 | 424 |  |  | 135 | 1; 46 | 3; 15 | 1; 2 | 3; 12 | 4 |
| [second](285-tables/rate-eight-2.md) | 1,712 | 1,453 | 425 |  |  | 129 | 1; 42 | 3; 16 | 1; 52 | 1; 13 | 3 |
| *the hard case, ten signers robbed of 75%* |  |  |  |  |  | | | | | | |
| [first](285-tables/slow-1.md) | **955** | 838 | 618 | 1.29 | 28.2 | 412 | 1; 41 | 2; 9 | 0; 5 | 3; 9 | 3 |
| [second](285-tables/slow-2.md) | 1,022 | 852 | 647 | 1.31 | 28.1 | 454 | 1; 39 | 5; 23 | 2; 5 | 1; 11 | 2 |
| [third](285-tables/slow-3.md) | 900 | 871 | 594 | 1.30 | 28.4 | 426 | 1; 28 | 1; 28 | 0; 13 | 1; 21 | 1 |
| *the hard case, 1% of all packets lost* |  |  |  |  |  | | | | | | |
| [first](285-tables/lossy-1.md) | 2,358 | 1,809 | 865 | 1.61 | 32.3 | 833 | 1; 59 | 2; 46 | 0; 19 | 2; 24 | 1 |
| *5,000 a second* |  |  |  |  |  | | | | | | |
| [first](285-tables/five-1.md) | 18,902 | 15,280 | 3,905 |  |  | 130 | 3; 31 | 3; 14 | 3; 6 | 6; 18 | 8 |

- **The three runs from another load machine came after we had seen the first three.** They ask whether that machine was the cause, and do not replace them.
- Seventeen of the 128 signers ran on machines of the run. In their first run, its idle signers were still there.
- The ten robbed signers were all outside the east. The 1% of packets were lost inside providers too, and on the way to the miner.

In the run a signer peaked at 1,307 MiB. After each run one was killed, and was ready again in 3.6, 5.4 and 4.8 s.

## Where the time goes

These are the median runs. Their tables have all phases and stages: [the run](285-tables/run-2.md), [the hard case](285-tables/east-2.md).

| | The run | Its limit | The hard case | Its limit | How that is counted |
|---|---|---|---|---|---|
| the median wait, ms | 706 | 245 | 530 | 275 | the delays alone, before the loss |
| the wait, ms | 1,815 | 470 | 826 | 470 | the same after it. A change of leader makes it 650 |
| key generation, s | 1.65 | 0.89 | 1.14 | 0.92 | three rounds of the log, and one of signing |
| the sweep, s | 260 | 251 | 27.9 | 28.2 | our vbytes, at the pace of the ledger's blocks |

| Half; 90%; the last | The run | The hard case |
|---|---|---|
| posted its dealing, s | 0.39; 0.43; 0.48 | 0.20; 0.23; 0.26 |
| proved its share, s | 1.52; 1.55; 1.59 | 1.04; 1.07; 1.09 |
| coins swept, s | 128; 238; 264 | 14.8; 25.1; 45.2 |
| has synced a block, ms from its proposal | 324; 354; 362 | 321; 344; 348 |
| has answered for a payout, ms | 163; 211; 222 | 77; 92; 97 |
| has answered for a sweep, ms | 91; 129; 414 | 110; 138; 159 |

| Means, ms | The run: typical | Slowest 1% | The hard case: typical | Slowest 1% |
|---|---|---|---|---|
| in the client, and to a gateway | 38 | 96 | 27 | 59 |
| in the gateway, or deferred | 5 | **165** | 0 | 0 |
| to the leader, and into a proposal that holds | 37 | 48 | 32 | 69 |
| its batch waits for a block | 39 | 76 | 29 | 102 |
| two rounds of votes | **277** | 307 | **232** | **298** |
| delivered, applied and synced | 20 | 43 | 13 | 15 |
| earlier payouts | 191 | **647** | 45 | 85 |
| the answers that sign | 84 | 117 | 126 | 147 |
| submitted and taken | 18 | 19 | 19 | 20 |
| unexplained | −2 | −3 | −3 | −3 |
| **the wait** | 706 | 1,515 | 519 | 793 |

| The median machine until 90% were swept, %: computing; stolen; on disk; idle | The run | The hard case |
|---|---|---|
| a signer | 48; 1.5; 0.3; 51 | 41; 0.8; 0.2; 57 |
| a replica | 38; 2.4; 0.4; 61 | 27; 3.3; 0.3; 68 |
| a gateway | 58; 3.7; 0.1; 32 | 11; 0.3; 0; 86 |

Computing includes the tunnels' sending. In the run a signer sent 4 MB/s, a replica 13 and a gateway 6. Machines mostly waited for distance. The last ones were mostly slower machines: in the run, one in Asia was last for 48% of the sweeps' sessions. In the hard case the last for payouts were in the south, by distance alone. Its last coins are deposits that had to mature.

## What each change gained

The old code did not run beside the series, and entry 220's machines lost more to other tenants: 1 to 3% of the median signer against about 1%, and up to 62% of a replica against 20% in the rows of 100 signers that have a target. So only these can be told apart.

| Change | Evidence |
|---|---|
| [The pace](270-a-pace-that-confirmed-itself.md) | With the same three robberies, a p99 of 783 to 838 in place of 3,240, in near forms of it. In the run's slowest 1%, 165 ms in the gateway in place of 477 |
| [Readiness](275-a-gateway-that-only-lags.md) | No `catching_up` in three runs of the run, where one had 29,454 |
| The reader's choice | 19 of 20 signers left the lost provider once, where all 20 had twice |
| The sweep's mends, together | The run's sweep takes 1.04 times its limit in place of 1.28, and a signer 1,307 MiB in place of 1,733. The worst signer lost 17 to 31% of its time, and then 18 to 35% |
| A sharp cut | Not the product's. The log's gap was 359 to 435 ms at all losses but one in the rows with a target, where it had been 200 to 2,500. Part of the hard case's gain may be that |

## What stands in the way

1. **The run: a pause of any one of 67 signers.** After the loss all are needed. Of 171 windows, three had a p99 over 1,500, and the median one had 810. The loss itself cost 934 to 1,401. In the first run, 105 s after it, blocks were final as usual but were confirmed a second late. In the second, 12 s after it, payouts came 0.8 s late, and took 6 s to recover. **We did not find which member paused, or why:** no signer logged anything unusual in the first, and the tables keep no single session. A snapshot had ended 1.6 s before the first, and none was near the second. No design can spare a needed member. What is left is to recover faster, with more payouts to a turn or nothing for bots meanwhile.
   - **With `payouts_per_turn=8` the run waited 1,481 ms,** in one run. Only the loss's window was over 1,000, and the log's gap there was 774 ms, behind a first block of 464 kB. The slowest 1% waited 172 ms for earlier payouts in place of 647. Bots then got 1,760 payments a second in place of 1,000. One run cannot show that it would have met a pause better.
2. **4,000 a second: turns carry only 4,200 on these machines.** With a queue standing, 14.8 to 15.2 payouts were signed a second, while signers were 80% idle. So a second's backlog takes 20 s to drain, and the eight busy accounts bear it: the log defers them, and gateways tell them `busy`.
   - **The first three runs' load machine was spoiled.** It needed 910 µs a request, where the first loan's needed 550, and its own schedule was 630 to 790 ms late at the step. That made the backlog.
   - Another load machine kept its schedule within 76 ms, and two of three runs still missed. In the worst, turns carried only 3,600 to 3,900, with 26 to 47% stolen from the members that were most often last.
   - With `payouts_per_turn=8` and the spoiled machine, the same backlog was gone within 5 s, and all later windows had 494 to 606 ms. So the chain of turns is the limit. Those runs miss by their first 5 s.
   - The first loan's machines met the target in three of four runs with a new pace. **None of those had the landed setting,** so we cannot rule out that it does harm.
3. **A needed replica at a fifth of its speed** stops the run from keeping up, as the first loan showed. Nothing has mended that.
4. **One run of 128 signers waited 2,088 ms,** though the median of three meets the target. A replica had 57% of its time stolen. The burst at the loss was accepted in 0.3 s, and its batch then waited 1,070 ms for the block that closed it. **That is unexplained.**
5. **Beyond the targets,** 5,000 a second breaks at the turns: 3,900 were paid, and the queue grew. With 1% of packets lost, the slowest requests' batches again wait 740 ms for a block, as in entry 220. Ten signers at a quarter of their speed cost the hard case 130 ms.

**Not measured:** the old code beside the new, a second run with `payouts_per_turn=8`, longer distances, thin links and slow disks. The new commands of `lab/hosts` have no test but these runs and a rehearsal on one host.
