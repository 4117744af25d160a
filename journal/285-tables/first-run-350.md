# Where the time went in the handover to epoch 1

Clocks were up to 80.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.8 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 1047 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 2871 | 0 | the same, without the nodes that a fault struck |
| Key generation, s | 1.66 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 73.3 | 63.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 73.3 | 24.5 | the 3378 s that signers computed, on their 138 processors |
| The handover, s | 99.7 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2029 | 4013 | 13.4 | 789 | 999 | 177 | 8877 |
| 5 | 2029 | 3137 | 10.8 | 976 | 1241 | 110 | 25608 |
| 10 | 2031 | 3462 | 11.8 | 759 | 980 | 113 | 12540 |
| 15 | 2086 | 3484 | 11.8 | 845 | 1091 | 115 | 15510 |
| 20 | 2049 | 3801 | 12.8 | 801 | 1476 | 105 | 15015 |
| 25 | 2059 | 2422 | 8.40 | 1329 | 2871 | 349 | 5379 |
| 30 | 2097 | 2581 | 9 | 1063 | 1274 | 134 | 11022 |
| 35 | 2062 | 2571 | 9 | 972 | 1182 | 175 | 10791 |
| 40 | 2031 | 2796 | 9.60 | 950 | 1101 | 102 | 12705 |
| 45 | 2033 | 2550 | 8.80 | 1257 | 2061 | 188 | 10824 |
| 50 | 2030 | 2772 | 9.60 | 924 | 1134 | 152 | 10791 |
| 55 | 2066 | 2657 | 9.20 | 1112 | 1309 | 112 | 13167 |
| 60 | 2059 | 2593 | 9 | 1166 | 1432 | 268 | 13398 |
| 65 | 2069 | 2556 | 8.80 | 1267 | 1677 | 197 | 13728 |
| 70 | 2044 | 2337 | 8.20 | 1419 | 2245 | 119 | 13646 |
| 75 | 2060 | 2511 | 8.80 | 1368 | 1567 | 122 | 2300 |
| 80 | 2059 | 2965 | 10.2 | 1008 | 1185 | 146 | 0.20 |
| 85 | 2033 | 2665 | 9.20 | 1227 | 1354 | 62.2 | 0 |
| 90 | 2049 | 2781 | 9.60 | 1074 | 1346 | 257 | 0 |
| 95 | 2070 | 2825 | 9.72 | 1060 | 1370 | 134 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.35 | 0.41 | 0.55 | 0.14 |
| posted its verdict | 100 | 0.96 | 1.00 | 1.04 | 0.04 |
| proved its share | 100 | 1.50 | 1.54 | 1.58 | 0.04 |
| read the activation | 103 | 2.02 | 2.07 | 2.23 | 0.15 |
| its last sweep was taken, from activation | 67 | 72.6 | 73.4 | 73.4 | 0.03 |
| the same for all coins | 976509 | 35.0 | 67.2 | 78.7 | 11.4 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 314 | 347 | 347 | 0 |
| a signer has synced it | 69 | 324 | 355 | 378 | 22.1 |
| a member has answered for a payout, from the session's opening | 66 | 438 | 514 | 545 | 30.8 |
| the same for a sweep | 66 | 88.8 | 127 | 458 | 331 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 282 | 341 |
| in that one's queue, and for nonces | 3337 | 5322 |
| earlier parts, and sessions that failed | 26.0 | 0 |
| until the last part's answers are in | 586 | 536 |
| added up | 18.2 | 17.6 |
| submitted and taken | 40.7 | 37.6 |

## Single requests

These are means in ms, over the middle fifth of the 204666 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.28 | 0.28 |
| to a gateway | 35.6 | 38.3 |
| in the gateway | 5.79 | 161 |
| deferred, and sent again | 0 | 237 |
| to the leader that proposes it | 10.4 | 373 |
| admitted | 1.69 | 1.89 |
| until a proposal that holds | 27.4 | 55.8 |
| its batch waits for a block | 50.7 | 44.2 |
| notarized | 172 | 183 |
| final | 102 | 109 |
| delivered to the coordinator | 23.6 | 31.0 |
| applied | 13.4 | 29.6 |
| synced | 2.78 | 2.39 |
| earlier payouts are taken | 501 | 757 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 83.3 | 96.3 |
| added up | 0.22 | 0.17 |
| until it is submitted | 3.34 | 3.44 |
| Bitcoin's node takes it | 15.4 | 14.8 |
| **all stages** | 1050 | 2139 |
| **the measured wait** | 1047 | 2137 |
| unexplained | -2.51 (-0.2%) | -2.20 (-0.1%) |

## What the machines did

This is for the 67.2 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.57; 0.81 | 0.79; 0.98 | 1.31; 1.52 | 0.40; 0.65 | 1.61 |
| its threads waited for one | 0.25; 1.93 | 0.48; 0.74 | 0.86; 2.58 | 0.30; 0.62 | 0.29 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 40.5; 63.2 | 38.2; 46.7 | 46.9; 56.6 | 24.9; 41.2 | 27.6 |
| stolen by other tenants, % | 1.90; 44.4 | 7.68; 16.2 | 0.91; 40.4 | 1.47; 20.2 | 3.42 |
| waiting for a disk, % | 0.33; 0.47 | 0.48; 0.53 | 0.05; 0.06 | 0.06; 0.08 | 0.03 |
| idle, % | 56.3; 74.8 | 50.7; 63.7 | 34.7; 52.7 | 68.5; 81.9 | 68.9 |
| its disk was busy, % | 1.43; 5.94 | 4.53; 5.89 | 0.57; 1.30 | 0.40; 0.53 | 0.42 |
| it sent, MB/s | 3.89; 4.17 | 13.8; 20.6 | 5.82; 5.85 | 30.2; 91.9 | 5.16 |
| it received, MB/s | 7.39; 7.69 | 4.27; 4.76 | 3.75; 3.79 | 6.31; 16.1 | 15.6 |
| over its loopback, MB/s | 7.52; 7.82 | 7.17; 7.18 | 4.08; 4.17 | 6.45; 16.2 | 16.3 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 7.78 | 51.7 | 15.7; 63.4 |
| Signer | `syncing` | 69 | 1.35 | 12.0 | 2.92; 13.2 |
| Signer | `turn` | 69 | 2.18 | 846 | 65.3; 100.0 |
| Signer | `signing` | 4 | 557 | 1112 | 12.9; 99.6 |
| Signer | `background_turn` | 67 | 2.71 | 390 | 21.0; 78.2 |
| Signer | `background_signing` | 67 | 619 | 1671 | 70.0; 76.8 |
| Signer | `submission` | 69 | 16.4 | 59.5 | 21.8; 37.1 |
| Replica | `admission` | 5 | 1.14 | 8.54 | 25.0; 30.8 |
| Replica | `proposal` | 1 | 26.6 | 55.1 | 66.5 |
| Replica | `votes` | 5 | 256 | 359 | 99.7; 99.8 |
| Replica | `delivery` | 5 | 1.39 | 13.6 | 3.41; 4.87 |
| Replica | `applying` | 5 | 7.68 | 29.3 | 16.6; 19.2 |
| Gateway | `intake` | 4 | 5.43 | 2773 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 511 | 971 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 8.27 | 57.3 | 14.4; 32.2 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s83 (east) | It was 205 ms after the median, and had the block 168 ms after it. *A slower machine:* % stolen, 47.9 against 1.95 |
| posted its verdict | s34 (asia) | It was 81.4 ms after the median, and had the block 61.1 ms after it. *A slower machine:* % stolen, 46.0 against 1.61 |
| proved its share | s4 (asia) | It was 77.0 ms after the median, and had the block 55.8 ms after it. *A slower machine:* % stolen, 14.3 against 2.03 |
| read the activation | s27 (west) | It was 203 ms after the median, and had the block 203 ms after it. *A slower machine:* % stolen, 39.3 against 2 |
| its last sweep was taken, from activation | s71 (europe) | It was 777 ms after the median. Its machine was like the others |
| answering for payouts | s27 (west) | It was last for 224 of 989. Its median answer took it 436 ms, against 235. *A slower machine:* % stolen, 39.6 against 2.35 |
| answering for payouts | s52 (asia) | It was last for 107 of 989. Its median answer took it 346 ms, against 235. *A slower machine:* % stolen, 17.7 against 2.35 |
| answering for payouts | s12 (west) | It was last for 76 of 989. Its median answer took it 434 ms, against 235. *A slower machine:* % stolen, 26.0 against 2.35 |
| answering for sweeps | s27 (west) | It was last for 2946 of 5927. Its median answer took it 531 ms, against 2.70. *A slower machine:* % stolen, 39.6 against 2.35 |
| answering for sweeps | s34 (asia) | It was last for 473 of 5927. Its median answer took it 66.6 ms, against 2.70. *A slower machine:* % stolen, 43.4 against 2.35 |
| answering for sweeps | s15 (south) | It was last for 203 of 5927. Its median answer took it 10.7 ms, against 2.70. *A slower machine:* % stolen, 12.4 against 2.35 |
| the slowest 1% of requests |  | They waited 1089 ms more than the typical: 363 in "to the leader that proposes it", 256 in "earlier payouts are taken", 237 in "deferred, and sent again" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 349 | 25.4 | 246 kB by b2 (west) | 72.8 | 4 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 268 | 62.0 | 90 kB by b2 (west) | -222 |  |
| 257 | 93.5 | 54 kB by b2 (west) | -238 |  |
| 197 | 69.2 | 39 kB by b2 (west) | -223 |  |
| 188 | 46.1 | 67 kB by b2 (west) | -240 |  |
| 184 | 25.8 | 108 kB by b2 (west) | -92.4 |  |
