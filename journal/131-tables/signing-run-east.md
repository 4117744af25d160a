# Where the time went in the handover to epoch 1

Clocks were up to 50.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.6 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 1124 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 10803 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 4.84 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 55.3 | 32.0 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 55.3 | 10.5 | the 1717 s that signers computed, on their 164 processors |
| The handover, s | 72.7 | 38.9 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2053 | 1409 | 5 | 1561 | 2793 | 2126 | 0 |
| 5 | 2033 | 2756 | 9.80 | 630 | 1344 | 267 | 7194 |
| 10 | 2037 | 2033 | 7.40 | 599 | 743 | 213 | 11220 |
| 15 | 2030 | 2072 | 7.40 | 576 | 713 | 216 | 11055 |
| 20 | 2078 | 1910 | 6.80 | 922 | 1284 | 564 | 6105 |
| 25 | 2052 | 2026 | 7.20 | 1000 | 1154 | 360 | 9141 |
| 30 | 2058 | 2081 | 7.40 | 1068 | 1251 | 440 | 9108 |
| 35 | 2051 | 1631 | 5.80 | 1935 | 3890 | 537 | 8382 |
| 40 | 2026 | 1297 | 4.60 | 4269 | 8666 | 1388 | 11088 |
| 45 | 2036 | 1798 | 6.40 | 3735 | 9155 | 1370 | 8745 |
| 50 | 2043 | 2307 | 8.20 | 3334 | 6190 | 481 | 8570 |
| 55 | 2041 | 2417 | 8.60 | 2619 | 5234 | 351 | 5849 |
| 60 | 2048 | 2529 | 9 | 1848 | 2477 | 395 | 1243 |
| 65 | 2030 | 2363 | 8.40 | 980 | 1395 | 361 | 0 |
| 70 | 2079 | 1896 | 6.75 | 977 | 1116 | 372 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.25 | 0.30 | 0.33 | 0.03 |
| posted its verdict | 100 | 0.90 | 1.10 | 2.34 | 1.24 |
| proved its share | 100 | 4.42 | 4.50 | 4.78 | 0.28 |
| read the activation | 103 | 5.17 | 5.22 | 5.45 | 0.23 |
| its last sweep was taken, from activation | 80 | 53.4 | 55.3 | 55.4 | 0.14 |
| the same for all coins | 488498 | 27.5 | 48.4 | 57.8 | 9.40 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 337 | 366 | 366 | 0 |
| a signer has synced it | 82 | 374 | 402 | 454 | 52.2 |
| a member has answered for a payout, from the session's opening | 66 | 114 | 320 | 338 | 18.0 |
| the same for a sweep | 66 | 105 | 141 | 601 | 460 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 333 | 417 |
| in that one's queue, and for nonces | 5202 | 11916 |
| earlier parts, and sessions that failed | 78.6 | 3.31 |
| until the last part's answers are in | 694 | 804 |
| added up | 23.0 | 23.9 |
| submitted and taken | 31.4 | 31.2 |

## Single requests

These are means in ms, over the middle fifth of the 148622 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 19.2 | 1545 |
| to a gateway | 41.7 | 64.5 |
| in the gateway | 62.9 | 1151 |
| deferred, and sent again | 0 | 1851 |
| to the leader that proposes it | 20.6 | 1461 |
| admitted | 3.46 | 4.14 |
| until a proposal that holds | 179 | 425 |
| its batch waits for a block | 75.6 | 80.6 |
| notarized | 202 | 213 |
| final | 126 | 140 |
| delivered to the coordinator | 42.0 | 80.2 |
| applied | 18.8 | 26.7 |
| synced | 2.18 | 3.07 |
| earlier payouts are taken | 255 | 598 |
| until a session opens | 0.10 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 110 | 93.1 |
| added up | 0.11 | 0.14 |
| until it is submitted | 1.93 | 2.50 |
| Bitcoin's node takes it | 17.5 | 18.7 |
| **all stages** | 1178 | 7757 |
| **the measured wait** | 1174 | 7753 |
| unexplained | -3.39 (-0.3%) | -3.90 (-0.1%) |

## What the machines did

This is for the 48.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.34; 0.49 | 0.38; 0.40 | 0.52; 0.72 | 0.34; 0.46 | 1.71 |
| its threads waited for one | 0.11; 0.64 | 1.04; 1.18 | 0.54; 1.25 | 0.10; 0.37 | 0.02 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 25.9; 38.4 | 42.2; 44.8 | 45.3; 61.2 | 14.9; 22.7 | 37.5 |
| stolen by other tenants, % | 6.38; 50.0 | 19.1; 21.3 | 0.85; 9.79 | 4.14; 19.2 | 9.93 |
| waiting for a disk, % | 0.07; 0.15 | 0.38; 0.41 | 0.01; 0.02 | 0.03; 0.05 | 0.03 |
| idle, % | 67.3; 89.6 | 40.4; 55.2 | 44.9; 54.5 | 69.8; 93.3 | 52.6 |
| its disk was busy, % | 0.32; 1.16 | 5.19; 5.46 | 0.13; 0.16 | 0.13; 0.57 | 0.66 |
| it sent, MB/s | 4.93; 5.37 | 11.1; 40.7 | 2.31; 2.37 | 45.3; 47.6 | 11.8 |
| it received, MB/s | 4.93; 5.37 | 2.98; 4.08 | 2.31; 2.37 | 5.74; 8.74 | 11.8 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 11.2 | 75.5 | 5.32; 14.3 |
| Signer | `syncing` | 82 | 1.29 | 15.3 | 0.65; 2.64 |
| Signer | `turn` | 80 | 0.85 | 870 | 69.0; 71.1 |
| Signer | `signing` | 6 | 417 | 1339 | 61.9; 73.2 |
| Signer | `background_turn` | 80 | 2.55 | 469 | 16.4; 71.9 |
| Signer | `background_signing` | 80 | 668 | 1541 | 48.0; 55.3 |
| Signer | `submission` | 82 | 16.6 | 73.0 | 15.5; 21.9 |
| Replica | `admission` | 5 | 1.55 | 36.2 | 22.7; 23.4 |
| Replica | `proposal` | 2 | 145 | 1709 | 56.5; 61.3 |
| Replica | `votes` | 5 | 189 | 467 | 81.2; 85.6 |
| Replica | `delivery` | 5 | 4.73 | 48.7 | 2.55; 5.94 |
| Replica | `applying` | 5 | 20.1 | 114 | 11.1; 12.7 |
| Gateway | `intake` | 4 | 5.96 | 2919 | 97.5; 97.7 |
| Gateway | `decision` | 4 | 630 | 2132 | 99.1; 100.0 |
| Gateway | `applying` | 4 | 17.1 | 80.0 | 6.34; 13.8 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s81 (east) | It was 84.4 ms after the median, and had the block 74.9 ms after it. *A slower machine:* % stolen, 20.2 against 3.45 |
| posted its verdict | s59 (asia) | It was 1441 ms after the median, and had the block 1434 ms after it. *A slower machine:* % stolen, 46.6 against 3.15 |
| proved its share | s78 (europe) | It was 357 ms after the median, and had the block 324 ms after it. *A slower machine:* % stolen, 46.4 against 2.91 |
| read the activation | s78 (europe) | It was 276 ms after the median, and had the block 276 ms after it. *A slower machine:* % stolen, 46.4 against 2.92 |
| its last sweep was taken, from activation | s2 (west) | It was 1976 ms after the median. Its machine was like the others |
| answering for payouts | s73 (europe) | It was last for 69 of 528. Its median answer took it 148 ms, against 1.39. *A slower machine:* % stolen, 42.1 against 5.28 |
| answering for payouts | s70 (south) | It was last for 36 of 528. Its median answer took it 0.84 ms, against 1.39. *A slower machine:* % stolen, 42.7 against 5.28 |
| answering for payouts | s78 (europe) | It was last for 29 of 528. Its median answer took it 130 ms, against 1.39. *A slower machine:* % stolen, 41.9 against 5.28 |
| answering for sweeps | s78 (europe) | It was last for 659 of 2962. Its median answer took it 153 ms, against 2.53. *A slower machine:* % stolen, 41.9 against 5.28 |
| answering for sweeps | s29 (asia) | It was last for 428 of 2962. Its median answer took it 13.3 ms, against 2.53. *A slower machine:* % stolen, 34.0 against 5.28 |
| answering for sweeps | s89 (asia) | It was last for 317 of 2962. Its median answer took it 22.6 ms, against 2.53. *A slower machine:* % stolen, 31.1 against 5.28 |
| the slowest 1% of requests |  | They waited 6578 ms more than the typical: 1851 in "deferred, and sent again", 1525 in "in the client", 1441 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 2126 | 2.08 | 879 kB by b2 (west) | 1862 | 567 kB by b3 (europe), 605 kB by b1 (east) |
| 1388 | 42.3 | 665 kB by b2 (west) | 1034 |  |
| 1375 | 40.2 | 574 kB by b2 (west) | 1013 |  |
| 1370 | 44.5 | 748 kB by b2 (west) | 1030 | 672 kB by b3 (europe) |
| 564 | 22.3 | 323 kB by b2 (west) | 256 |  |
| 537 | 39.1 | 275 kB by b2 (west) | 61.8 |  |
