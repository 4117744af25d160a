# 284. The last series on one host

**A hundred signers that lose the east now wait 936 ms, where the release waits 1,398. The target is 900.** They sweep a quarter longer. The default case waits 9 ms longer than the release's, and two grey rows and the storm miss their targets.

The code is `c705ff3b`, in turn with `3cf1f59e`, on 32 vCPUs (AMD EPYC). Every run was correct, and refused nothing. No run is left out. Bold is the median of three, and brackets have the seconds that other tenants took from all vCPUs in that run.

## In turn with the release

| Row | Code | Wait, ms | Sweep, s | Signers' time, s | Target |
|---|---|---|---|---|---|
| no options | new | **145** (1); 146 (0); 144 (1) | 3.07; 2.81; **2.92** | **153**; 154; 152 | no worse: **missed** for the wait |
| | release | 134 (2); **136** (1); 149 (11) | 3.64; 3.27; **3.47** | 172; **171**; 165 | |
| 100 signers, the east lost | new | 947 (19); 908 (7); **936** (1) | 16.2; 14.9; **15.0** | 414; **383**; 360 | 900: **missed** |
| | release | 2,033 (26); 1,279 (3); **1,398** (75) | 13.1; 11.2; **11.8** | 340; 302; **326** | |
| syncs of 20 ms | new | **641** (0); 636 (1); 650 (3) | **5.11**; 5.00; 5.19 | 67; 65; **66** | |
| | release | 1,696 (0); **1,594** (7); 1,577 (4) | **5.11**; 5.15; 4.96 | 42; **41**; 41 | |

- The second row is `--network providers --signers 100 --burst 1000 --fault lose-provider`. The new code adds `--ledger-nodes own --lose east`. The release has one shared ledger and `--set batch_interval_ms=86`, and seeds 28403, 28426 and 28430 make it lose the east.
- The third is `--network providers --signers 16 --burst 1000 --set batch_interval_ms=86`, with `lab/outside/slow_syncs.c` built with `-DLINGER_US=20000` and preloaded. Each run slowed 63,000 to 66,000 syncs.
- All other rows have seeds 28500 to 28502.

**An hour earlier, on another machine, the second row did worse.** `e443f695`, which has all of [entry 280](280-the-start-of-a-sweep.md), waited **1,716 (47) and 1,606 (51)**, and swept in 17.5 s. The release waited 1,542 (3) there, and 1,550 (1) with slow syncs. We did not find whether the stolen time or later commits make the difference.

In the new code's three runs the worst request at the activation took 758 to 863 ms, and at the loss 879 to 954. A few took 1,016 to 1,065 in the last seconds of the run, which we did not trace.

## The new code alone

The release lacks these options. All have `--network providers --ledger-nodes own --signers 25`. Other tenants spoiled the second round.

| Options | Wait, ms | Target |
|---|---|---|
| `--burst 1000 --fault slow-leader` | **1,318** (1); 1,747 (460); 708 (26) | 1,000: **missed** |
| `--burst 1000 --fault deaf-leader` | 729 (3); 2,306 (1,700); **743** (56) | 1,000 |
| `--burst 1000 --fault flapping-leader` | **913** (1); 918 (276); 903 (5) | 1,000 |
| `--burst 1000 --fault slow-provider` | 1,663 (4); **1,295** (239); 630 (12) | 1,000: **missed** |
| `--link-mbit 100 --run 1000` | **568** (1); 1,596 (430); 541 (1) | 1,000 |
| `--run 500 --storm 10000` | **980** (68); 1,237 (256); 808 (3) | 900: **missed** |
| its `acceptance_gap_max_ms` | **89**; 145; 54 | 1,000 |

**Stolen time does not explain the first runs of the two grey rows that miss.** Their worst requests came 31 and 26 s into the load, long after the sweep and the bursts, with the fault still in force. The second run with a slow provider also had its worst at 31 s. The cause is not known.

## The other providers

These are the second row's options, with the new code alone on a third machine. There was no time for three runs each, or for the release.

| Lost | Wait, ms | Sweep, s | Target |
|---|---|---|---|
| the west | 944 (3); 953 (1) | 15.2; 14.7 | 900: **missed** |
| Europe | 767 (2) | 14.4 | 900 |
| Asia | 729 (1) | 14.1 | 900 |
| the south | 723 (1) | 14.2 | 900 |
