# 115. What this round's fixes cost

**The problem.** Rules 4 and its fixes added syncs, polls and checks, and made sweeps and sponsors pay sooner. Nobody had timed them. Nothing was tuned.

**Method.** The release, `3033b191`, and later code ran in turn on a fresh machine that ran nothing else: 32 vCPUs of an AMD EPYC without IFMA. Both were built with `cargo build --release --locked`.

## A handover

`custody bench handover --seed N --json`. Every run was correct and refused nothing. Each cell has its runs in order.

| Seeds 9401 to 9403 | Release | `aa6ed334` |
|---|---|---|
| wait, ms | 144, 140, 132 | 148, 141, 140 |
| median wait, ms | 78, 75, 76 | 73, 76, 74 |
| acknowledgement p99, ms | 80, 69, 73 | 75, 72, 78 |
| key generation, s | 0.33, 0.34, 0.37 | 0.33, 0.33, 0.32 |
| sweep, s | 3.7, 3.4, 3.2 | 3.6, 3.2, 3.3 |
| whole handover, s | 25, 28, 27 | 27, 27, 28 |
| signers' processor time, s | 173, 181, 167 | 180, 168, 175 |
| overhead, vB a withdrawal | 21, 23, 24 | 21, 30, 19 |
| largest signer, MiB | 164, 161, 163 | **170, 170, 173** |

Only memory shows a cost, of about 5%. We ran that series because the host's other tenants had disturbed the one before, which was worse:

| Seeds 9301 to 9303 | Release | `aa6ed334` |
|---|---|---|
| wait, ms | 151, 142, 188 | 143, **251**, 184 |
| sweep, s | 3.8, 3.6, 3.5 | 3.4, **4.8**, 4.2 |
| overhead, vB a withdrawal | 29, 18, 35 | 28, 20, 21 |
| largest signer, MiB | 162, 163, 161 | 176, 171, 171 |
| time that the vCPUs waited for the host, s | 14, 19, 43 | 4, 142, 37 |

From an earlier series we guessed that the overhead had grown, which those two do not bear out. It was at `f5dac279` on seeds 9101 to 9103:

| | Release | `f5dac279` |
|---|---|---|
| wait, ms | 138, 132, 140 | 139, 132, 129 |
| median wait, ms | 73, 69, 72 | 77, 72, 76 |
| sweep, s | 3.5, 3.2, 3.4 | 3.2, 3.1, 3.3 |
| overhead, vB a withdrawal | 19, 23, 21 | 28, 25, 32 |
| largest signer, MiB | 164, 163, 161 | 168, 170, 176 |

Outside testers ran the release five times on another quiet host without IFMA, and saw waits of 134 to 213 ms.

## Fees

`custody bench vault --reserve-btc 20 --seed 101 --seeds 3`, at the release and at `f5dac279`. Its time is virtual, so one run of each is exact. No request was refused or late. Each figure is the worst of its plays, in BTC.

| Scenario | Reserve at its least | At the end | Sponsor's fees | Handover's fees |
|---|---|---|---|---|
| `year` | 19.92, 19.92 | 103.69, 104.77 | 11.52, 11.06 | 3.51, 3.60 |
| `quarter` | 19.94, 19.94 | 545.55, 545.54 | 0, 0 | 0.94, 0.96 |
| `fee-market`, 20 s blocks | 19.97, 19.97 | 19.99, **19.35** | 1.31, **1.95** | 0.44, 0.44 |
| the same, a block a second | 19.63, 19.63 | 18.63, **17.95** | 1.09, **1.77** | 0.40, 0.40 |

The other scenarios gave the same figures to two decimals. So the sponsor pays half as much again, or a little more, in a spike on a fast ledger, and about the same at Bitcoin's pace. We did not trace which fix does that. At `aa6ed334` the fee markets gave the same figures.

Seeds 1 to 5 with the default reserves, and 9201 to 9203, agreed. In `year` the sponsor paid 12.5 BTC against 11.9 on the first, and 11.9 against 11.7 on the second. Its dearest month took 5.1 BTC at most, so the guide's 7 BTC still do, and so do the reserve's 20.
Both commits exited with 1 on those seeds, by a fault of the benchmark's `year` ([bug 685](bugs/685-the-year-counted-evicted-deposits.md)). At `aa6ed334` the default command exits with 0.

## What no benchmark shows

Each bug's file has its own cost. The largest is in availability: [a start takes no silence for a no](98-silence-is-no-answer.md).
