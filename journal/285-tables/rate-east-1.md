# Where the time went in the handover to epoch 1

Clocks were up to 59.8 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 681 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1125 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.21 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 29.2 | 30.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 29.2 | 9.33 | the 1531 s that signers computed, on their 164 processors |
| The handover, s | 61.5 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 2066 | 2044 | 9 | 431 | 530 | 65.2 | 12045 | 300 |
| 5 | 2040 | 2063 | 9 | 438 | 616 | 85.4 | 22968 | 297 |
| 10 | 2028 | 1988 | 8.80 | 424 | 923 | 71.0 | 15180 | 726 |
| 15 | 2035 | 1878 | 6.80 | 801 | 1125 | 435 | 11319 | 553 |
| 20 | 2066 | 2074 | 7.40 | 719 | 904 | 103 | 17556 | 474 |
| 25 | 2044 | 2066 | 7.40 | 709 | 818 | 161 | 16071 | 571 |
| 30 | 2030 | 2060 | 7.40 | 698 | 812 | 142 | 2560 | 521 |
| 35 | 2032 | 2028 | 7.20 | 688 | 796 | 62.9 | 0 | 455 |
| 40 | 2029 | 2024 | 7.20 | 705 | 796 | 173 | 0 | 547 |
| 45 | 2054 | 2086 | 7.40 | 703 | 801 | 128 | 3.80 | 478 |
| 50 | 2031 | 2025 | 7.20 | 699 | 818 | 149 | 0 | 543 |
| 55 | 2036 | 2044 | 7.27 | 678 | 769 | 152 | 0 | 497 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.23 | 0.24 | 0.01 |
| posted its verdict | 100 | 0.68 | 0.71 | 0.73 | 0.02 |
| proved its share | 100 | 1.06 | 1.08 | 1.11 | 0.03 |
| read the activation | 103 | 1.42 | 1.43 | 1.44 | 0.01 |
| its last sweep was taken, from activation | 80 | 28.9 | 29.2 | 29.4 | 0.12 |
| the same for all coins | 488515 | 13.5 | 26.7 | 47.7 | 20.9 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 311 | 341 | 341 | 0 |
| a signer has synced it | 82 | 326 | 348 | 354 | 6.46 |
| a member has answered for a payout, from the session's opening | 66 | 87.6 | 167 | 183 | 15.8 |
| the same for a sweep | 54 | 109 | 140 | 176 | 35.7 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 251 | 342 |
| in that one's queue, and for nonces | 802 | 955 |
| earlier parts, and sessions that failed | 44.5 | 4.00 |
| until the last part's answers are in | 318 | 283 |
| added up | 17.6 | 13.5 |
| submitted and taken | 42.2 | 38.0 |

## Single requests

These are means in ms, over the middle fifth of the 125439 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.42 | 0.38 |
| to a gateway | 36.9 | 36.9 |
| in the gateway | 4.02 | 4.00 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 7.65 | 7.21 |
| admitted | 0.94 | 0.87 |
| until a proposal that holds | 26.8 | 27.0 |
| its batch waits for a block | 52.8 | 95.2 |
| notarized | 174 | 174 |
| final | 104 | 98.8 |
| delivered to the coordinator | 6.21 | 28.2 |
| applied | 5.08 | 7.23 |
| synced | 1.18 | 1.30 |
| earlier payouts are taken | 129 | 392 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 116 | 171 |
| added up | 0.11 | 0.11 |
| until it is submitted | 1.96 | 8.70 |
| Bitcoin's node takes it | 18.0 | 29.2 |
| **all stages** | 684 | 1082 |
| **the measured wait** | 681 | 1075 |
| unexplained | -3.50 (-0.5%) | -7.11 (-0.7%) |

## What the machines did

This is for the 26.7 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.60; 0.78 | 0.59; 0.63 | 0.89; 1.05 | 0.48; 0.67 | 2.48 |
| its threads waited for one | 0.25; 1.18 | 0.21; 0.30 | 0.24; 0.45 | 0.25; 1.09 | 0.74 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 43.7; 68.3 | 33.4; 34.6 | 32.0; 39.5 | 27.5; 44.4 | 44.9 |
| stolen by other tenants, % | 1.44; 29.3 | 3.11; 11.7 | 0.67; 3.23 | 2.57; 38.0 | 4.97 |
| waiting for a disk, % | 0.21; 0.35 | 0.29; 0.33 | 0.01; 0.03 | 0.05; 0.08 | 0.03 |
| idle, % | 54.2; 84.5 | 64.2; 65.7 | 60.0; 70.0 | 70.6; 81.3 | 50.1 |
| its disk was busy, % | 0.90; 3.12 | 2.43; 3.63 | 0.06; 0.10 | 0.23; 0.84 | 0.55 |
| it sent, MB/s | 4.17; 4.59 | 12.3; 13.0 | 4.41; 4.45 | 69.8; 73.9 | 5.22 |
| it received, MB/s | 7.65; 8.05 | 3.79; 3.98 | 2.22; 2.32 | 8.34; 18.0 | 12.6 |
| over its loopback, MB/s | 7.82; 8.23 | 5.67; 5.78 | 2.49; 2.58 | 8.55; 18.2 | 13.3 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 6.30 | 26.2 | 12.1; 43.9 |
| Signer | `syncing` | 82 | 1.10 | 6.95 | 2.38; 8.62 |
| Signer | `turn` | 82 | 1.43 | 268 | 19.8; 92.2 |
| Signer | `signing` | 3 | 253 | 591 | 56.7; 70.2 |
| Signer | `background_turn` | 80 | 3.62 | 116 | 27.6; 54.4 |
| Signer | `background_signing` | 80 | 311 | 658 | 39.7; 54.8 |
| Signer | `submission` | 82 | 17.8 | 102 | 19.2; 37.4 |
| Replica | `admission` | 5 | 0.90 | 2.81 | 13.7; 14.6 |
| Replica | `proposal` | 1 | 27.1 | 217 | 44.4 |
| Replica | `votes` | 5 | 159 | 322 | 99.1; 99.3 |
| Replica | `delivery` | 5 | 0.91 | 3.21 | 1.87; 2.49 |
| Replica | `applying` | 5 | 5.74 | 14.6 | 11.1; 12.4 |
| Gateway | `intake` | 4 | 4.20 | 7.65 | 97.8; 97.9 |
| Gateway | `decision` | 4 | 336 | 610 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 5.29 | 13.1 | 9.23; 11.8 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 40.8 ms after the median, and had the block 18.9 ms after it. *A slower machine:* threads that waited, 0.16 against 0.03 |
| posted its verdict | s55 (south) | It was 50.2 ms after the median, and had the block 41.2 ms after it. *A slower machine:* % stolen, 12.3 against 0.83 |
| proved its share | s65 (south) | It was 55.2 ms after the median, and had the block 47.9 ms after it. *A slower machine:* % stolen, 10.7 against 0.90 |
| read the activation | s70 (south) | It was 21.5 ms after the median, and had the block 21.5 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s52 (west) | It was 477 ms after the median. *A slower machine:* threads that waited, 1.19 against 0.23 |
| answering for payouts | s40 (south) | It was last for 55 of 471. Its median answer took it 0.42 ms, against 7.86. *A slower machine:* threads that waited, 0.25 against 0.12 |
| answering for payouts | s39 (asia) | It was last for 38 of 471. Its median answer took it 119 ms, against 7.86. *A slower machine:* % stolen, 29.7 against 1.09 |
| answering for payouts | s74 (asia) | It was last for 33 of 471. Its median answer took it 119 ms, against 7.86. *A slower machine:* % stolen, 15.6 against 1.09 |
| answering for sweeps | s39 (asia) | It was last for 390 of 2969. Its median answer took it 12.1 ms, against 3.56. *A slower machine:* % stolen, 29.7 against 1.09 |
| answering for sweeps | s74 (asia) | It was last for 207 of 2969. Its median answer took it 8.60 ms, against 3.56. *A slower machine:* % stolen, 15.6 against 1.09 |
| answering for sweeps | s40 (south) | It was last for 164 of 2969. Its median answer took it 6.13 ms, against 3.56. *A slower machine:* threads that waited, 0.25 against 0.12 |
| the slowest 1% of requests |  | They waited 394 ms more than the typical: 263 in "earlier payouts are taken", 55.3 in "until the answers are in", 42.4 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 435 | 15.0 | 171 kB by b2 (west) | 162 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 1 kB by b1 (east), 1 kB by b1 (east) |
| 180 | 15.5 | 90 kB by b2 (west) | -95.4 |  |
| 173 | 41.2 | 46 kB by b2 (west) | -232 |  |
| 161 | 29.0 | 26 kB by b2 (west) | -221 |  |
| 152 | 54.9 | 28 kB by b2 (west) | -217 |  |
| 149 | 53.8 | 33 kB by b2 (west) | -274 |  |
