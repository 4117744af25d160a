# 77. Rules 3, measured against the release

**The question.** What do entries [69](69-a-queue-of-full-batches.md), [71](71-the-hard-case.md) and [73](73-steady-load.md) give together, on seeds that they were not tuned to? The measurer wrote none of that code.

**Every target for a wait or a sweep is missed.** The default case's wait and sweep are half the release's. With 100 signers the sweep is 44% shorter, but the waits overlap. All 20 runs were correct and refused nothing.

## Method

`e6a74625`, the release, and `f6c80b26` were built with `cargo build --release --locked`. They ran `custody bench handover --json` on one virtual machine with 32 vCPUs (AMD EPYC, no IFMA) and 126 GiB, with no profiler, and with a `sync` after each run.
The table has every run, in order. "The wait" is the p99 in the worst 5 s. *Stolen* is the processor time that the host's other tenants took during the run, by `/proc/stat`.

The two commits do not do the same work. The release has flat fees, no numbered addresses and a slower stand-in ledger, and does not sign payouts in turn. Each ran its own benchmark, and the release's lacks the newer options and figures.

## Every run

| Options | Seed | Code | Wait, ms | Median | Longest | Acknowledgement p99 | Key, s | Sweep, s | Handover, s | Sent | vB | Signers, s | MiB | Log's longest gap, ms | Stolen, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| none | 7701 | release | 310 | 106 | 331 | | 0.37 | 8.9 | 20 | 1,744 | 17 | 271 | 151 | 109 | 15 |
| | | new | 160 | 77 | 207 | 93 | 0.37 | 4.6 | 25 | 1,984 | 16 | 187 | 174 | 119 | 6 |
| | 7702 | release | 215 | 101 | 249 | | 0.32 | 7.5 | 20 | 1,397 | 24 | 240 | 160 | 109 | 0 |
| | | new | 154 | 76 | 155 | 70 | 0.34 | 4.2 | 28 | 1,414 | 28 | 189 | 173 | 107 | 1 |
| | 7703 | release | 319 | 102 | 320 | | 0.35 | 8.1 | 19 | 1,042 | 28 | 256 | 162 | 109 | 8 |
| | | new | 156 | 79 | 158 | 83 | 0.35 | 4.2 | 22 | 1,108 | 25 | 167 | 175 | 107 | 1 |
| `--signers 100` | 7711 | release | 1,256 | 217 | 1,297 | | 0.81 | 12.3 | 20 | 1,049 | 29 | 411 | 160 | 119 | 1 |
| | | new | 533 | 93 | 672 | 166 | 0.86 | 7.5 | 27 | 1,384 | 25 | 320 | 172 | 138 | 2 |
| | 7712 | release | 2,203 | 205 | 2,260 | | 0.79 | 13.1 | 21 | 1,237 | 27 | 429 | 162 | 121 | 4 |
| | | new | 1,259 | 104 | 1,286 | 186 | 0.90 | 7.2 | 27 | 1,665 | 23 | 313 | 169 | 115 | 1 |
| | 7713 | release | 1,475 | 212 | 1,482 | | 0.82 | 12.9 | 21 | 1,045 | 37 | 424 | 161 | 109 | 1 |
| | | new | 1,411 | 89 | 1,415 | 223 | 0.85 | 7.1 | 25 | 1,345 | 26 | 294 | 169 | 106 | 1 |
| [the hard case](71-the-hard-case.md), losing no leader of the log | 7741 | new | 920 | 539 | 946 | 680 | 1.65 | 85.3 | 99 | 8,005 | 7 | 2,005 | 596 | 698 | 4 |
| `--network regions` | 7721 | release | 513 | 343 | 525 | | 1.10 | 7.4 | 22 | 1,433 | 27 | 243 | 151 | 145 | 0 |
| | | new | 3,171 | 1,149 | 3,205 | 2,495 | 1.55 | 17.1 | 33 | 1,481 | 7 | 278 | 169 | 1,938 | **844** |
| `--signers 128` | 7731 | release | 5,386 | 3,105 | 5,390 | | 2.51 | 37.6 | 47 | 2,642 | 12 | 866 | 162 | 1,286 | **945** |
| | | new | 2,833 | 311 | 2,851 | 1,135 | 3.01 | 18.0 | 33 | 1,452 | 15 | 516 | 172 | 366 | **532** |
| `--signers 100 --network providers` | 7751 | new | 913 | 513 | 933 | 573 | 1.71 | 10.3 | 29 | 1,601 | 12 | 324 | 165 | 450 | **112** |
| `--steady 30 --rate 10000` | 7771 | new | 23,185 | 5,988 | 29,076 | 19,928 | | | | 300,055 | 0.45 | 594 | 223 | 123 | **130** |
| `--signers 100 --network providers --absent 6` | 7761 | new | 1,213 | 570 | 1,295 | 658 | 9.40 | 10.7 | 38 | 1,775 | 15 | 522 | 170 | 2,594 | **137** |

**The last six runs were disturbed.** Others took 23 to 37% of the machine in the first three, and 4 to 6% in the rest. So they show neither a gain nor a loss, and we had no time to repeat them. A second run of the hard case did not fit either.

## What they show

- **10,000 a second is an overload.** Its p99 was 20.1 s, where ten seconds of it had given 1.7. Clients were told `awaiting_signatures` 46,435 times and `busy` 1,108 times; no other run had a retry.
  A request took 31 µs at each signer, 99 at each replica, 249 at each gateway, 86 at the ledger and 366 in the generator.
- **Across regions the new code may be slower than the release,** which met the target of 600 ms. Our only other run of it under rules 3, at `a1c3eba7`, waited 1,230 ms, with an acknowledgement p99 of 542, a key in 1.1 s and a sweep of 9.7 s. Repeat this case first.
- **With 100 signers, two of three runs waited longer than entry 71's 951 ms.** Each run's slowest request came as the sweep began, and spent 407, 876 and 1,032 ms between its planning and the ledger. That fits [a queue of turns](72-a-hundred-on-one-host.md).
- **Six absent members made key generation take 9.4 s,** against a target of 5. We did not look for the cause, nor for that of the log's gap of 2.6 s, which no wait shows.
- **The hard case depends on who is lost.** Its slowest request came before the loss. With a leader lost it [waited 1,449 ms](71-the-hard-case.md#the-result). The sweep was the same, so the log's fewer blocks were probably not what had shortened it there.
- **A whole handover takes 3 to 9 s longer than the release's,** although its sweep is shorter. The benchmark [now seasons coins](48-reshaping.md#numbers).
- **[Entry 64's stalls](64-waits.md#what-landed-and-its-runs) did not recur,** and stay unexplained. The release had waited 293, 247 and 232 ms at that time, with keys in 0.35, 0.40 and 0.34 s and sweeps of 7.7, 8.3 and 7.3 s. The stalled code's keys took 0.32, 0.37 and 0.38 s.

The series of earlier rules have moved from the performance page to [a file beside this one](77-earlier-series.md).
