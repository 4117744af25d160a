# Where the time went in the handover to epoch 1

Clocks were up to 65.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 830 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1973 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.54 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 86.7 | 63.5 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 86.7 | 34.6 | the 4770 s that signers computed, on their 138 processors |
| The handover, s | 108 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2030 | 3051 | 10.4 | 613 | 931 | 188 | 6600 |
| 5 | 2048 | 2426 | 8.60 | 720 | 997 | 82.4 | 22440 |
| 10 | 2032 | 2760 | 9.60 | 498 | 818 | 73.1 | 18018 |
| 15 | 2038 | 2712 | 9.40 | 566 | 784 | 93.5 | 16038 |
| 20 | 2027 | 2120 | 7.40 | 1214 | 1391 | 586 | 6732 |
| 25 | 2065 | 2445 | 8.60 | 940 | 1208 | 156 | 8745 |
| 30 | 2046 | 2344 | 8.20 | 1009 | 1307 | 152 | 9933 |
| 35 | 2041 | 2236 | 7.80 | 928 | 1953 | 156 | 7920 |
| 40 | 2057 | 2557 | 9 | 996 | 1402 | 160 | 9372 |
| 45 | 2028 | 2359 | 8.20 | 897 | 1076 | 223 | 9273 |
| 50 | 2039 | 2529 | 8.80 | 886 | 1062 | 247 | 8514 |
| 55 | 2032 | 2530 | 8.80 | 924 | 1183 | 245 | 8778 |
| 60 | 2034 | 2357 | 8.20 | 1075 | 1325 | 154 | 11121 |
| 65 | 2049 | 2547 | 9 | 760 | 988 | 180 | 9702 |
| 70 | 2024 | 2471 | 8.60 | 803 | 1276 | 112 | 9801 |
| 75 | 2100 | 2328 | 8.20 | 976 | 1425 | 106 | 10395 |
| 80 | 2044 | 2419 | 8.60 | 944 | 1137 | 90.2 | 10164 |
| 85 | 2028 | 2872 | 10 | 869 | 1054 | 181 | 11754 |
| 90 | 2030 | 3226 | 11 | 776 | 1023 | 141 | 0 |
| 95 | 2035 | 3026 | 10.4 | 764 | 1022 | 162 | 0 |
| 100 | 2034 | 2973 | 10.2 | 722 | 849 | 112 | 0 |
| 105 | 2026 | 2654 | 9.17 | 716 | 843 | 105 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.37 | 0.41 | 0.44 | 0.03 |
| posted its verdict | 100 | 0.98 | 1.04 | 1.11 | 0.07 |
| proved its share | 100 | 1.39 | 1.43 | 1.44 | 0.01 |
| read the activation | 103 | 1.75 | 1.79 | 1.85 | 0.07 |
| its last sweep was taken, from activation | 67 | 86.2 | 86.8 | 86.9 | 0.08 |
| the same for all coins | 976499 | 38.9 | 79.5 | 88.3 | 8.84 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 316 | 346 | 346 | 0 |
| a signer has synced it | 69 | 327 | 355 | 368 | 13.1 |
| a member has answered for a payout, from the session's opening | 66 | 236 | 300 | 327 | 27.4 |
| the same for a sweep | 66 | 115 | 159 | 855 | 696 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 292 | 330 |
| in that one's queue, and for nonces | 5493 | 9126 |
| earlier parts, and sessions that failed | 24.6 | 0.34 |
| until the last part's answers are in | 860 | 743 |
| added up | 25.4 | 18.8 |
| submitted and taken | 65.6 | 50.4 |

## Single requests

These are means in ms, over the middle fifth of the 220934 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.52 | 0.94 |
| to a gateway | 35.8 | 41.6 |
| in the gateway | 6.86 | 460 |
| deferred, and sent again | 0 | 10.6 |
| to the leader that proposes it | 11.8 | 54.8 |
| admitted | 2.29 | 1.83 |
| until a proposal that holds | 26.7 | 26.4 |
| its batch waits for a block | 58.4 | 88.4 |
| notarized | 171 | 179 |
| final | 112 | 136 |
| delivered to the coordinator | 18.0 | 22.1 |
| applied | 10.2 | 11.1 |
| synced | 1.55 | 1.54 |
| earlier payouts are taken | 275 | 667 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 82.5 | 148 |
| added up | 0.14 | 0.11 |
| until it is submitted | 3.85 | 2.93 |
| Bitcoin's node takes it | 20.4 | 19.3 |
| **all stages** | 837 | 1873 |
| **the measured wait** | 833 | 1870 |
| unexplained | -4.19 (-0.5%) | -3.72 (-0.2%) |

## What the machines did

This is for the 79.5 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.71; 0.89 | 0.78; 1.05 | 1.57; 1.61 | 0.32; 0.81 | 2.24 |
| its threads waited for one | 0.30; 1.15 | 0.37; 2.40 | 1.48; 1.80 | 0.14; 2.27 | 0.61 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 47.0; 64.2 | 38.5; 40.3 | 58.2; 59.7 | 19.4; 49.6 | 44.2 |
| stolen by other tenants, % | 1.54; 33.9 | 2.96; 41.9 | 3.21; 9.17 | 1.67; 33.2 | 5.41 |
| waiting for a disk, % | 0.32; 0.41 | 0.41; 0.74 | 0.05; 0.10 | 0.05; 0.08 | 0.03 |
| idle, % | 50.7; 79.4 | 57.6; 60.5 | 37.4; 38.0 | 77.5; 83.7 | 50.4 |
| its disk was busy, % | 1.31; 4.27 | 3.22; 15.8 | 0.60; 1.06 | 0.26; 1.31 | 0.52 |
| it sent, MB/s | 3.96; 4.47 | 10.2; 23.5 | 5.31; 5.34 | 26.6; 77.5 | 5.00 |
| it received, MB/s | 6.89; 7.33 | 3.73; 4.47 | 3.42; 3.51 | 5.30; 12.7 | 13.2 |
| over its loopback, MB/s | 7.01; 7.44 | 5.49; 5.53 | 3.72; 3.83 | 5.41; 13.8 | 13.8 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 8.07 | 34.0 | 15.9; 38.9 |
| Signer | `syncing` | 69 | 1.22 | 7.80 | 2.68; 9.04 |
| Signer | `turn` | 69 | 1.71 | 652 | 72.6; 97.2 |
| Signer | `signing` | 3 | 383 | 836 | 89.1; 91.9 |
| Signer | `background_turn` | 67 | 5.50 | 658 | 34.1; 83.5 |
| Signer | `background_signing` | 67 | 999 | 1749 | 84.0; 88.6 |
| Signer | `submission` | 69 | 19.3 | 153 | 18.2; 49.6 |
| Replica | `admission` | 5 | 1.78 | 89.9 | 24.7; 62.8 |
| Replica | `proposal` | 1 | 26.4 | 53.6 | 69.4 |
| Replica | `votes` | 5 | 259 | 467 | 99.7; 99.7 |
| Replica | `delivery` | 5 | 1.37 | 62.8 | 3.06; 20.5 |
| Replica | `applying` | 5 | 8.52 | 108 | 15.2; 41.7 |
| Gateway | `intake` | 4 | 6.29 | 2008 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 516 | 980 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 8.81 | 34.1 | 17.7; 19.9 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s101 (east) | It was 76.1 ms after the median, and had the block 16.7 ms after it. *A slower machine:* % stolen, 19.4 against 0.48 |
| posted its verdict | s69 (east) | It was 128 ms after the median, and had the block 44.5 ms after it. *A slower machine:* % stolen, 46.9 against 0.48 |
| proved its share | s59 (europe) | It was 52.4 ms after the median, and had the block 45.8 ms after it. *A slower machine:* % stolen, 18.4 against 0.49 |
| read the activation | s69 (east) | It was 97.7 ms after the median, and had the block 97.7 ms after it. *A slower machine:* % stolen, 48.1 against 0.75 |
| its last sweep was taken, from activation | s3 (europe) | It was 655 ms after the median. Its machine was like the others |
| answering for payouts | s82 (west) | It was last for 121 of 972. Its median answer took it 235 ms, against 70.2. *A slower machine:* % stolen, 26.6 against 1.34 |
| answering for payouts | s39 (asia) | It was last for 111 of 972. Its median answer took it 157 ms, against 70.2. *A slower machine:* % stolen, 13.3 against 1.34 |
| answering for payouts | s4 (asia) | It was last for 92 of 972. Its median answer took it 1.49 ms, against 70.2. *A slower machine:* threads that waited, 0.61 against 0.23 |
| answering for sweeps | s82 (west) | It was last for 3687 of 5920. Its median answer took it 850 ms, against 5.68. *A slower machine:* % stolen, 26.6 against 1.34 |
| answering for sweeps | s39 (asia) | It was last for 134 of 5920. Its median answer took it 7.24 ms, against 5.68. *A slower machine:* % stolen, 13.3 against 1.34 |
| answering for sweeps | s20 (south) | It was last for 126 of 5920. Its median answer took it 5.16 ms, against 5.68. *The way there and back* |
| the slowest 1% of requests |  | They waited 1037 ms more than the typical: 453 in "in the gateway", 392 in "earlier payouts are taken", 65.8 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 586 | 21.8 | 234 kB by b2 (west) | 164 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 8 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 247 | 52.8 | 35 kB by b2 (west) | -222 |  |
| 245 | 56.5 | 42 kB by b2 (west) | -338 |  |
| 223 | 47.1 | 27 kB by b2 (west) | -224 |  |
| 212 | 48.6 | 58 kB by b2 (west) | -227 |  |
| 199 | 55.2 | 17 kB by b2 (west) | -225 |  |
