# 97. Sweeps that really give way, and the last series

"The wait" is the p99 in the worst 5 s. Every run is `custody bench handover --json`, built with `--release`, on 32 vCPUs (AMD EPYC) that ran nothing else. Every one was correct and refused nothing.

## The problem

We had believed that [entry 72's patch](72-a-hundred-on-one-host.md#the-patch) took the wait of 100 signers to about 250 ms, but had timed only its trial. **The patch itself gained nothing that three pairs could show.**

| `--signers 100`, seeds 9701 to 9703, in turn | Wait, ms | Sweep, s | Key, s |
|---|---|---|---|
| `52375878` | 1,651; 664; 916 | 7.0; 8.4; 7.6 | 0.84; 0.90; 0.94 |
| `2bedf6c8`, with the patch and cheaper key generation | 1,117; 274; 966 | 7.3; 7.9; 8.1 | 0.69; 0.76; 0.75 |

These came later, on seeds 9711 to 9713, and not in turn with those.

| | Wait, ms | Sweep, s |
|---|---|---|
| `3ae1b352`, with [additions by AVX2](92-four-additions-at-a-time.md) | 1,348; 335; 866 | 6.6; 6.3; 6.1 |
| `e98a08ad`, with the rest of that and [entry 89](89-a-shorter-sweep.md), under `perf` and [a tracer](97-tracer.patch), each seed twice | 1,289; 341; 272; 629; 759; 294 | 6.3; 5.7; 5.8; 6.5; 6.0; 5.8 |

The slowest request mostly came a second into the sweep, while the log and the disk were quick. We guessed at the stand-in ledger's lock, at payouts with many inputs, and at a quorum that load made look far. The trace showed none of them.
Each slow payout had one input, and members took up to 540 ms even to see it. Meanwhile **the sweeps' threads still had 26 to 36% of the host,** though they should have stopped.

The patch let a sweep stop only for twice as long as it had rested, and a rest follows only a job that was interrupted. We infer that short jobs wait for a processor before they begin, and so earn next to nothing. Its savings also began at zero, and it looked only after a job.

## The options

[97-trials.patch](97-trials.patch) applies to `11eec7d0`, and has the switches. They ran in turn, on seeds 9721 to 9724. The last three begin with 300 ms saved, and look before each job.

| A sweep may stop for | Wait, ms | Sweep, s |
|---|---|---|
| twice its rests | 971; 600; 242 | 6.1; 6.0; 5.7 |
| **three times its jobs' length** | 221; 196; 240; 188 | 5.6; 5.8; 6.0; 5.9 |
| that, and only near stand-bys ping when a payout is late | 219; 191; 198; 187 | 5.5; 6.2; 5.7; 5.8 |
| ten times, with those fewer pings | 212; 222; 234; 180 | 5.5; 5.5; 5.6; 5.7 |

We took the second, since fewer pings gained too little to touch how stand-bys step in. It counts a job's processor time and rest in place of its length, which has no bound on a starved host.
**The cost:** while payouts stay unsigned with a near quorum, a sweep's arithmetic can take four times as long on an idle host, where it took no longer. On a busy one the bound rises from 10 times to 16.

## The series

`298b76cc` and the release `e6a74625` ran in turn on seeds 9731 to 9733, by [entry 77's method](77-rules-3-measured.md#method). *Stolen* is what the host's other tenants took.

| Options | Code | Wait, ms | Median | Key, s | Sweep, s | Handover, s | vB | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| none | release | 560; 223; 266 | 107; 89; 101 | 0.41; 0.32; 0.38 | 8.9; 7.3; 7.6 | 19; 20; 18 | 19; 23; 31 | 12; 1; 0 |
| | new | 133; 142; 127 | 72; 76; 73 | 0.37; 0.38; 0.34 | 3.48; 3.55; 3.18 | 27; 28; 28 | 15; 22; 22 | 2; 4; 0 |
| `--signers 100` | release | 1,541; 1,829; 970 | 256; 185; 103 | 0.94; 0.83; 0.89 | 15.7; 13.4; 12.9 | 22; 20; 21 | 35; 35; 22 | 24; 6; 2 |
| | new | 245; 210; 218 | 105; 83; 86 | 0.70; 0.68; 0.65 | 6.7; 5.7; 6.0 | 24; 27; 28 | 25; 17; 20 | 11; 2; 1 |
| `--signers 128` | new | 2,054; 1,775; 1,483 | 107; 106; 87 | 1.19; 1.12; 1.20 | 9.8; 8.4; 8.5 | 26; 26; 28 | 17; 22; 19 | 2; 0; 1 |

**With 128 signers the long waits remain,** and we did not trace them. `bench signing --signers 100 --batch 165` gave 1.15, 1.07 and 1.04 ms at `e98a08ad`.
One pair with `--network regions` waited 656 ms at `52375878` and 659 at `2bedf6c8`, and swept for 4.7 and 4.8 s.

## Over distance

These runs of `298b76cc` had another machine, whose **other tenants took up to about a fifth of its time.** So they are upper bounds, and cannot rule a regression out. No older code ran beside them.

| Options | Seeds | Wait, ms | Median | Key, s | Sweep, s | Log's longest gap, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| [the hard case](71-the-hard-case.md) | 9741 to 9743 | 3,361; 4,261; 2,431 | 986; 1,000; 804 | 2.1; 2.3; 2.0 | 125; 123; 127 | 2,826; 1,552; 709 | 2,535; 1,978; 1,516 |
| `--network regions` | the same | 1,635; 748; 742 | 465; 454; 441 | 1.8; 1.2; 1.1 | 9.2; 5.4; 5.2 | 278; 158; 145 | 458; 84; 71 |
| `--signers 100 --network providers` | 9741 | 2,139 | 608 | 2.2 | 12.6 | 382 | 552 |
| that, with `--absent 6` | 9742 | 1,886 | 586 | 6.7 | 10.5 | 671 | 357 |
| `--rate 3000`, with no distance | 9743 | 2,302 | 230 | 0.6 | 8.4 | 133 | 161 |

One more hard case had a quiet machine, with 17 s stolen. It had entry 71's seed 7103, which loses the east and a leader of the log. **Its sweep took 68 s against that entry's 84, but its wait 1,685 ms against 1,449.**
The median was 674 ms, the log's longest gap 794 ms, and the signers' time 1,593 s against 2,031. Those are single runs, and were not in turn.
