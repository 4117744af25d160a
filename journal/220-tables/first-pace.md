# Where the time went in the handover to epoch 1

Clocks were up to 78.5 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.7 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 9107 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 18428 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.77 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 111 | 64.8 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 111 | 28.8 | the 3975 s that signers computed, on their 138 processors |
| The handover, s | 134 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2032 | 3612 | 12.2 | 653 | 844 | 119 | 8844 |
| 5 | 2032 | 3213 | 11.2 | 529 | 741 | 88.5 | 25608 |
| 10 | 2058 | 3356 | 11.4 | 516 | 618 | 107 | 12705 |
| 15 | 2064 | 3334 | 11.4 | 557 | 667 | 87.3 | 15312 |
| 20 | 2083 | 1529 | 5.20 | 4223 | 11565 | 2570 | 7161 |
| 25 | 2045 | 1697 | 6.80 | 3733 | 4101 | 68.6 | 11781 |
| 30 | 2067 | 2115 | 7.40 | 5293 | 5888 | 161 | 11616 |
| 35 | 2034 | 2163 | 7.80 | 5915 | 7132 | 81.6 | 15972 |
| 40 | 2040 | 1964 | 8 | 6888 | 10662 | 159 | 8778 |
| 45 | 2039 | 1849 | 6.80 | 7498 | 8434 | 221 | 5379 |
| 50 | 2038 | 2011 | 7.60 | 8483 | 9061 | 150 | 2904 |
| 55 | 2043 | 1959 | 7.40 | 8679 | 9779 | 82.3 | 4818 |
| 60 | 2037 | 1993 | 7 | 9497 | 9935 | 135 | 6039 |
| 65 | 2032 | 2079 | 7.80 | 9782 | 10703 | 193 | 6270 |
| 70 | 2055 | 2028 | 7.20 | 10017 | 10453 | 228 | 4323 |
| 75 | 2048 | 2154 | 8.40 | 10543 | 12338 | 122 | 6336 |
| 80 | 2049 | 2154 | 8.80 | 10421 | 10928 | 88.9 | 6072 |
| 85 | 2065 | 2185 | 8.60 | 10543 | 12143 | 85.0 | 6468 |
| 90 | 2031 | 2134 | 8.20 | 10358 | 11859 | 184 | 5511 |
| 95 | 2057 | 2324 | 8.60 | 10415 | 11722 | 187 | 4884 |
| 100 | 2033 | 2337 | 8.80 | 10399 | 10860 | 84.9 | 5313 |
| 105 | 2030 | 2229 | 8.60 | 10472 | 11122 | 205 | 6105 |
| 110 | 2030 | 2264 | 8.80 | 10549 | 18428 | 79.4 | 7110 |
| 115 | 2058 | 2168 | 9 | 10096 | 10563 | 200 | 0 |
| 120 | 2067 | 2381 | 9 | 9794 | 11006 | 95.9 | 0 |
| 125 | 2035 | 2399 | 9.20 | 9010 | 9324 | 201 | 0 |
| 130 | 2091 | 2669 | 9.64 | 8661 | 9365 | 200 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.40 | 0.44 | 0.47 | 0.03 |
| posted its verdict | 100 | 1.07 | 1.21 | 1.26 | 0.06 |
| proved its share | 100 | 1.64 | 1.66 | 1.72 | 0.06 |
| read the activation | 103 | 2.09 | 2.14 | 2.23 | 0.09 |
| its last sweep was taken, from activation | 67 | 110 | 111 | 112 | 0.17 |
| the same for all coins | 976543 | 35.0 | 97.3 | 113 | 15.9 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 334 | 363 | 363 | 0 |
| a signer has synced it | 69 | 342 | 372 | 398 | 26.6 |
| a member has answered for a payout, from the session's opening | 66 | 151 | 205 | 222 | 17.0 |
| the same for a sweep | 66 | 90.3 | 130 | 650 | 520 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 318 | 367 |
| in that one's queue, and for nonces | 7084 | 23250 |
| earlier parts, and sessions that failed | 32.2 | 0.75 |
| until the last part's answers are in | 989 | 1332 |
| added up | 22.0 | 20.0 |
| submitted and taken | 36.8 | 32.9 |

## Single requests

These are means in ms, over the middle fifth of the 273602 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 7467 | 5240 |
| to a gateway | 65.3 | 56.7 |
| in the gateway | 790 | 6637 |
| deferred, and sent again | 0 | 116 |
| to the leader that proposes it | 97.9 | 437 |
| admitted | 2.04 | 1.37 |
| until a proposal that holds | 28.1 | 28.8 |
| its batch waits for a block | 59.3 | 63.3 |
| notarized | 188 | 184 |
| final | 138 | 138 |
| delivered to the coordinator | 15.5 | 11.6 |
| applied | 6.40 | 4.79 |
| synced | 1.11 | 0.89 |
| earlier payouts are taken | 215 | 151 |
| until a session opens | 0.01 | 0.05 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 102 | 112 |
| added up | 0.10 | 0.11 |
| until it is submitted | 1.65 | 1.58 |
| Bitcoin's node takes it | 15.5 | 18.8 |
| **all stages** | 9193 | 13201 |
| **the measured wait** | 9191 | 13197 |
| unexplained | -2.45 (-0.0%) | -4.00 (-0.0%) |

## What the machines did

This is for the 97.3 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.45; 0.61 | 0.65; 0.76 | 0.91; 1.15 | 0.26; 0.63 | 1.50 |
| its threads waited for one | 0.18; 0.92 | 0.31; 0.40 | 0.64; 0.66 | 0.08; 0.83 | 0.20 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 32.6; 50.5 | 32.8; 37.0 | 32.9; 40.3 | 14.5; 43.2 | 22.4 |
| stolen by other tenants, % | 1.65; 33.7 | 7.21; 7.98 | 2.19; 8.25 | 4.48; 12.0 | 0.43 |
| waiting for a disk, % | 0.28; 0.57 | 0.38; 0.45 | 0.04; 0.05 | 0.04; 0.09 | 0.03 |
| idle, % | 63.5; 80.7 | 59.6; 65.2 | 58.8; 68.7 | 70.7; 87.3 | 77.2 |
| its disk was busy, % | 1.16; 5.77 | 3.27; 4.21 | 0.37; 0.46 | 0.27; 0.59 | 0.41 |
| it sent, MB/s | 2.78; 3.24 | 10.6; 16.5 | 4.69; 4.78 | 20.4; 64.2 | 4.99 |
| it received, MB/s | 5.26; 5.60 | 2.97; 3.34 | 3.36; 3.40 | 4.57; 10.5 | 12.7 |
| over its loopback, MB/s | 5.37; 5.85 | 4.64; 4.66 | 3.56; 3.61 | 4.68; 11.7 | 13.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 5.45 | 27.9 | 11.4; 29.2 |
| Signer | `syncing` | 69 | 1.17 | 9.05 | 2.51; 12.3 |
| Signer | `turn` | 69 | 0.69 | 461 | 58.3; 86.9 |
| Signer | `signing` | 7 | 291 | 1276 | 67.6; 88.8 |
| Signer | `background_turn` | 67 | 2.88 | 522 | 19.9; 71.1 |
| Signer | `background_signing` | 67 | 789 | 3974 | 81.7; 84.8 |
| Signer | `submission` | 69 | 17.5 | 65.6 | 18.6; 27.3 |
| Replica | `admission` | 5 | 1.28 | 6.61 | 18.0; 21.4 |
| Replica | `proposal` | 2 | 25.5 | 1530 | 2.53; 73.1 |
| Replica | `votes` | 5 | 253 | 402 | 99.5; 99.9 |
| Replica | `delivery` | 5 | 1.13 | 9.57 | 2.87; 3.63 |
| Replica | `applying` | 5 | 5.44 | 21.9 | 11.3; 13.9 |
| Gateway | `intake` | 4 | 733 | 8483 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 499 | 3000 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 4.73 | 18.0 | 10.4; 10.9 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s98 (east) | It was 75.3 ms after the median, and had the block 57.7 ms after it. *A slower machine:* % stolen, 13.8 against 0.73 |
| posted its verdict | s21 (east) | It was 199 ms after the median, and had the block 186 ms after it. *A slower machine:* % stolen, 43.3 against 0.63 |
| proved its share | s43 (europe) | It was 74.7 ms after the median, and had the block 43.9 ms after it. *A slower machine:* % stolen, 31.2 against 0.63 |
| read the activation | s98 (east) | It was 141 ms after the median, and had the block 141 ms after it. *A slower machine:* % stolen, 14.4 against 0.63 |
| its last sweep was taken, from activation | s79 (west) | It was 1535 ms after the median. Its machine was like the others |
| answering for payouts | s56 (asia) | It was last for 200 of 1145. Its median answer took it 0.97 ms, against 7.35. *A slower machine:* % stolen, 25.8 against 1.22 |
| answering for payouts | s50 (west) | It was last for 196 of 1145. Its median answer took it 123 ms, against 7.35. *A slower machine:* % stolen, 37.0 against 1.22 |
| answering for payouts | s19 (asia) | It was last for 141 of 1145. Its median answer took it 148 ms, against 7.35. *A slower machine:* % stolen, 17.3 against 1.22 |
| answering for sweeps | s50 (west) | It was last for 2248 of 5920. Its median answer took it 20.1 ms, against 2.84. *A slower machine:* % stolen, 37.0 against 1.22 |
| answering for sweeps | s19 (asia) | It was last for 515 of 5920. Its median answer took it 10.8 ms, against 2.84. *A slower machine:* % stolen, 17.3 against 1.22 |
| answering for sweeps | s12 (west) | It was last for 357 of 5920. Its median answer took it 6.31 ms, against 2.84. *A slower machine:* % stolen, 10.7 against 1.22 |
| the slowest 1% of requests |  | They waited 4006 ms more than the typical: 5847 in "in the gateway", 339 in "to the leader that proposes it", 116 in "deferred, and sent again" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 2570 | 22.1 | 294 kB by b2 (west) | 99.6 | 1 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 345 kB by b2 (west), 2 kB by b2 (west), 0 kB by b2 (west), 1 kB by b2 (west), 5 kB by b2 (west) |
| 228 | 74.7 | 1 kB by b3 (europe) | -280 |  |
| 224 | 24.7 | 13 kB by b3 (europe) | -109 |  |
| 221 | 45.5 | 0 kB by b3 (europe) | -270 |  |
| 219 | 45.7 | 16 kB by b3 (europe) | -299 |  |
| 205 | 106 | 32 kB by b3 (europe) | -275 |  |
