# Where the time went in the handover to epoch 1

Clocks were up to 74.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 632 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 854 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.15 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 29.1 | 30.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 29.1 | 9.16 | the 1502 s that signers computed, on their 164 processors |
| The handover, s | 62.1 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 2036 | 2036 | 9.20 | 422 | 497 | 98.8 | 12804 | 308 |
| 5 | 2044 | 2034 | 9.20 | 426 | 530 | 68.1 | 22242 | 295 |
| 10 | 2035 | 2052 | 9.20 | 403 | 489 | 71.4 | 15543 | 289 |
| 15 | 2037 | 1917 | 7.60 | 672 | 854 | 431 | 9735 | 713 |
| 20 | 2024 | 1971 | 7 | 658 | 786 | 102 | 20691 | 541 |
| 25 | 2114 | 2130 | 7.60 | 697 | 840 | 220 | 15104 | 573 |
| 30 | 2029 | 2079 | 7.40 | 639 | 743 | 58.4 | 1580 | 455 |
| 35 | 2042 | 2026 | 7.20 | 657 | 764 | 126 | 0 | 526 |
| 40 | 2043 | 2028 | 7.20 | 641 | 726 | 67.5 | 0 | 455 |
| 45 | 2032 | 2080 | 7.40 | 651 | 775 | 156 | 2.80 | 547 |
| 50 | 2035 | 2028 | 7.20 | 652 | 746 | 141 | 0 | 520 |
| 55 | 2070 | 2033 | 7.24 | 643 | 742 | 119 | 0 | 463 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.24 | 0.29 | 0.06 |
| posted its verdict | 100 | 0.68 | 0.71 | 0.71 | 0 |
| proved its share | 100 | 1.01 | 1.04 | 1.06 | 0.02 |
| read the activation | 103 | 1.35 | 1.38 | 1.39 | 0.01 |
| its last sweep was taken, from activation | 80 | 28.6 | 29.0 | 29.2 | 0.20 |
| the same for all coins | 488510 | 13.4 | 26.1 | 48.1 | 22.0 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 310 | 341 | 341 | 0 |
| a signer has synced it | 82 | 321 | 348 | 354 | 5.84 |
| a member has answered for a payout, from the session's opening | 66 | 79.6 | 125 | 133 | 8.22 |
| the same for a sweep | 54 | 109 | 138 | 158 | 19.9 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 244 | 342 |
| in that one's queue, and for nonces | 818 | 912 |
| earlier parts, and sessions that failed | 48.8 | 2.23 |
| until the last part's answers are in | 311 | 262 |
| added up | 17.0 | 13.2 |
| submitted and taken | 32.7 | 28.4 |

## Single requests

These are means in ms, over the middle fifth of the 126940 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.36 | 0.34 |
| to a gateway | 36.7 | 35.4 |
| in the gateway | 3.93 | 4.12 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 7.61 | 9.18 |
| admitted | 1.04 | 1.14 |
| until a proposal that holds | 26.1 | 91.1 |
| its batch waits for a block | 50.9 | 73.5 |
| notarized | 174 | 190 |
| final | 103 | 120 |
| delivered to the coordinator | 3.62 | 21.3 |
| applied | 5.14 | 13.9 |
| synced | 1.15 | 1.69 |
| earlier payouts are taken | 86.5 | 109 |
| until a session opens | 0 | 0.46 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 115 | 127 |
| added up | 0.11 | 0.11 |
| until it is submitted | 1.78 | 2.17 |
| Bitcoin's node takes it | 17.8 | 19.9 |
| **all stages** | 634 | 820 |
| **the measured wait** | 631 | 817 |
| unexplained | -3.43 (-0.5%) | -3.36 (-0.4%) |

## What the machines did

This is for the 26.1 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.59; 0.79 | 0.60; 0.62 | 0.91; 1.04 | 0.47; 0.65 | 2.43 |
| its threads waited for one | 0.23; 1.64 | 0.22; 0.43 | 0.25; 0.44 | 0.22; 0.84 | 0.69 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 42.2; 69.1 | 32.7; 33.7 | 34.1; 39.5 | 27.0; 44.9 | 48.4 |
| stolen by other tenants, % | 1.04; 17.5 | 2.39; 19.6 | 0.82; 2.90 | 0.69; 13.2 | 4.40 |
| waiting for a disk, % | 0.20; 0.36 | 0.31; 0.39 | 0.01; 0.02 | 0.04; 0.06 | 0.02 |
| idle, % | 55.9; 84.4 | 64.1; 67.4 | 61.5; 66.9 | 66.0; 83.2 | 47.2 |
| its disk was busy, % | 0.83; 3.16 | 2.29; 4.36 | 0.07; 0.13 | 0.27; 0.43 | 0.64 |
| it sent, MB/s | 4.21; 4.49 | 12.5; 13.5 | 4.45; 4.46 | 70.2; 75.9 | 5.31 |
| it received, MB/s | 7.66; 8.00 | 3.79; 4.09 | 2.24; 2.26 | 8.90; 18.3 | 12.9 |
| over its loopback, MB/s | 7.81; 8.16 | 5.75; 5.81 | 2.51; 2.53 | 9.12; 18.4 | 13.6 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 6.11 | 24.3 | 11.8; 57.4 |
| Signer | `syncing` | 82 | 1.04 | 6.25 | 2.19; 11.3 |
| Signer | `turn` | 82 | 1.21 | 157 | 23.0; 82.5 |
| Signer | `signing` | 3 | 190 | 323 | 28.2; 65.2 |
| Signer | `background_turn` | 80 | 3.35 | 88.8 | 26.1; 54.3 |
| Signer | `background_signing` | 80 | 297 | 727 | 39.1; 57.9 |
| Signer | `submission` | 82 | 16.5 | 65.7 | 18.9; 35.7 |
| Replica | `admission` | 5 | 0.92 | 3.25 | 12.8; 17.9 |
| Replica | `proposal` | 1 | 27.6 | 253 | 39.7 |
| Replica | `votes` | 5 | 158 | 329 | 99.2; 99.2 |
| Replica | `delivery` | 5 | 0.94 | 4.18 | 2.07; 3.07 |
| Replica | `applying` | 5 | 5.72 | 14.2 | 11.3; 13.1 |
| Gateway | `intake` | 4 | 4.18 | 7.75 | 97.6; 98.0 |
| Gateway | `decision` | 4 | 321 | 612 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 5.24 | 11.9 | 9.33; 11.3 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s52 (west) | It was 86.5 ms after the median, and had the block 48.5 ms after it. *A slower machine:* % stolen, 16.1 against 0.92 |
| posted its verdict | s35 (south) | It was 30.8 ms after the median, and had the block 29.8 ms after it. *A slower machine:* % stolen, 14.0 against 0.89 |
| proved its share | s66 (east) | It was 44.2 ms after the median, and had the block 33.5 ms after it. *A slower machine:* % stolen, 19.3 against 1.24 |
| read the activation | s20 (south) | It was 40.1 ms after the median, and had the block 40.1 ms after it. *A slower machine:* % stolen, 16.2 against 1.26 |
| its last sweep was taken, from activation | s9 (asia) | It was 638 ms after the median. Its machine was like the others |
| answering for payouts | s15 (south) | It was last for 33 of 483. Its median answer took it 0.42 ms, against 2.67. *A slower machine:* threads that waited, 0.24 against 0.12 |
| answering for payouts | s39 (asia) | It was last for 27 of 483. Its median answer took it 98.8 ms, against 2.67. *A slower machine:* % stolen, 10.6 against 1.25 |
| answering for payouts | s4 (asia) | It was last for 24 of 483. Its median answer took it 69.5 ms, against 2.67. *A slower machine:* threads that waited, 0.29 against 0.12 |
| answering for sweeps | s4 (asia) | It was last for 202 of 2970. Its median answer took it 5.99 ms, against 3.32. *A slower machine:* threads that waited, 0.29 against 0.12 |
| answering for sweeps | s39 (asia) | It was last for 199 of 2970. Its median answer took it 5.25 ms, against 3.32. *A slower machine:* % stolen, 10.6 against 1.25 |
| answering for sweeps | s12 (west) | It was last for 198 of 2970. Its median answer took it 16.4 ms, against 3.32. *A slower machine:* threads that waited, 0.37 against 0.12 |
| the slowest 1% of requests |  | They waited 185 ms more than the typical: 65.1 in "until a proposal that holds", 22.6 in "its batch waits for a block", 22.3 in "earlier payouts are taken" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 431 | 16.1 | 179 kB by b2 (west) | 160 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 220 | 28.3 | 32 kB by b2 (west) | -243 |  |
| 183 | 24.8 | 22 kB by b2 (west) | -217 |  |
| 176 | 16.5 | 80 kB by b2 (west) | -94.6 |  |
| 156 | 46.5 | 27 kB by b2 (west) | -244 |  |
| 153 | 46.3 | 25 kB by b2 (west) | -238 |  |
