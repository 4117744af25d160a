# Where the time went in the handover to epoch 1

Clocks were up to 113 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 560 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 977 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.46 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.9 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.9 | 8.54 | the 1777 s that signers computed, on their 208 processors |
| The handover, s | 59.2 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 437 | 436 | 7.40 | 427 | 541 | 99.4 | 10494 | 330 |
| 5 | 50.2 | 49.6 | 7 | 426 | 510 | 80.1 | 19305 | 284 |
| 10 | 38.2 | 27.8 | 6.40 | 425 | 564 | 90.9 | 19767 | 336 |
| 15 | 234 | 243 | 5.80 | 698 | 812 | 434 | 10824 | 657 |
| 20 | 46.6 | 48 | 6.40 | 665 | 828 | 132 | 22440 | 521 |
| 25 | 28.2 | 28 | 6 | 641 | 771 | 179 | 14179 | 541 |
| 30 | 39.6 | 40.4 | 6.60 | 626 | 751 | 138 | 680 | 509 |
| 35 | 60.8 | 58.4 | 6.40 | 622 | 735 | 152 | 0 | 505 |
| 40 | 41 | 43.4 | 6.40 | 634 | 764 | 182 | 2.60 | 524 |
| 45 | 48 | 46.8 | 6.20 | 634 | 738 | 122 | 1.80 | 521 |
| 50 | 79.4 | 77.2 | 6.40 | 668 | 758 | 155 | 0 | 567 |
| 55 | 36.2 | 34.2 | 6.11 | 612 | 711 | 81.5 | 0 | 464 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 128 | 0.20 | 0.23 | 0.25 | 0.01 |
| posted its verdict | 128 | 0.82 | 0.85 | 0.91 | 0.06 |
| proved its share | 128 | 1.22 | 1.25 | 1.35 | 0.10 |
| read the activation | 131 | 1.65 | 1.68 | 1.69 | 0.01 |
| its last sweep was taken, from activation | 102 | 27.4 | 27.8 | 28.0 | 0.17 |
| the same for all coins | 488468 | 13.4 | 25.5 | 44.9 | 19.4 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 314 | 348 | 348 | 0 |
| a signer has synced it | 104 | 327 | 354 | 362 | 8.39 |
| a member has answered for a payout, from the session's opening | 85 | 77.4 | 107 | 120 | 13.7 |
| the same for a sweep | 69 | 113 | 144 | 200 | 55.8 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 251 | 343 |
| in that one's queue, and for nonces | 897 | 824 |
| earlier parts, and sessions that failed | 68.9 | 8.68 |
| until the last part's answers are in | 360 | 271 |
| added up | 19.0 | 13.7 |
| submitted and taken | 36.6 | 32.6 |

## Single requests

These are means in ms, over the middle fifth of the 5662 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.46 | 0.47 |
| to a gateway | 26.8 | 42.6 |
| in the gateway | 0.33 | 1.78 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 4.95 | 17.8 |
| admitted | 0.57 | 0.60 |
| until a proposal that holds | 32.8 | 77.7 |
| its batch waits for a block | 28.1 | 85.2 |
| notarized | 152 | 193 |
| final | 92.6 | 147 |
| delivered to the coordinator | 8.59 | 10.4 |
| applied | 5.58 | 7.73 |
| synced | 1.39 | 4.45 |
| earlier payouts are taken | 41.8 | 66.3 |
| until a session opens | 0.32 | 0.57 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 141 | 145 |
| added up | 0.15 | 0.33 |
| until it is submitted | 2.21 | 3.31 |
| Bitcoin's node takes it | 15.1 | 15.0 |
| **all stages** | 554 | 820 |
| **the measured wait** | 552 | 817 |
| unexplained | -2.53 (-0.5%) | -2.50 (-0.3%) |

## What the machines did

This is for the 25.5 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.57; 0.76 | 0.43; 0.51 | 0.31; 0.36 | 0.48; 0.62 | 0.60 |
| its threads waited for one | 0.24; 1.66 | 0.14; 0.66 | 0.03; 0.13 | 0.25; 0.70 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 43.1; 58.8 | 29.9; 30.3 | 13.8; 16.8 | 27.8; 42.9 | 14.5 |
| stolen by other tenants, % | 2.91; 45.6 | 3.20; 32.5 | 2.25; 24.2 | 2.50; 17.6 | 2.56 |
| waiting for a disk, % | 0.15; 0.31 | 0.28; 0.49 | 0; 0 | 0.04; 0.09 | 0.04 |
| idle, % | 52.1; 81.3 | 68.0; 70.6 | 76.8; 85.4 | 64.9; 80.8 | 82.8 |
| its disk was busy, % | 0.77; 4.41 | 1.85; 6.76 | 0; 0 | 0.23; 0.42 | 0.55 |
| it sent, MB/s | 4.20; 4.87 | 2.97; 4.13 | 0.32; 0.37 | 85.8; 95.4 | 0.42 |
| it received, MB/s | 7.57; 9.74 | 1.12; 1.16 | 0.48; 0.62 | 5.05; 10.5 | 4.40 |
| over its loopback, MB/s | 7.72; 8.24 | 1.89; 2.02 | 0.62; 0.77 | 5.29; 10.6 | 4.54 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 104 | 3.82 | 24.0 | 5.94; 38.6 |
| Signer | `syncing` | 104 | 1.04 | 11.1 | 1.77; 13.5 |
| Signer | `turn` | 104 | 0.65 | 143 | 10.2; 52.7 |
| Signer | `signing` | 3 | 188 | 306 | 28.8; 64.0 |
| Signer | `background_turn` | 102 | 3.72 | 152 | 30.0; 61.3 |
| Signer | `background_signing` | 102 | 339 | 792 | 36.6; 51.1 |
| Signer | `submission` | 104 | 16.9 | 75.7 | 16.1; 33.1 |
| Replica | `admission` | 5 | 0.38 | 4.68 | 5.09; 11.8 |
| Replica | `proposal` | 1 | 34.6 | 187 | 35.3 |
| Replica | `votes` | 5 | 156 | 354 | 99.0; 99.2 |
| Replica | `delivery` | 5 | 0.76 | 10.2 | 1.43; 3.36 |
| Replica | `applying` | 5 | 3.41 | 16.8 | 5.17; 8.84 |
| Gateway | `intake` | 4 | 0.24 | 7.52 | 3.49; 3.97 |
| Gateway | `decision` | 4 | 331 | 678 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 3.31 | 12.1 | 5.28; 6.83 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101, s106, s111, s116, s121, s126, s129 | *A fault.* They read no block for over 3 s |
| posted its dealing | s131 (europe) | It was 47.9 ms after the median, and had the block 18.1 ms after it. *A slower machine:* threads that waited, 0.21 against 0.02 |
| posted its verdict | s52 (west) | It was 95.3 ms after the median, and had the block 52.0 ms after it. *A slower machine:* % stolen, 39.6 against 1.76 |
| proved its share | s52 (west) | It was 139 ms after the median, and had the block 99.4 ms after it. *A slower machine:* % stolen, 39.6 against 1.76 |
| read the activation | s20 (south) | It was 39.8 ms after the median, and had the block 39.8 ms after it. *A slower machine:* % stolen, 15.1 against 2.10 |
| its last sweep was taken, from activation | s20 (south) | It was 608 ms after the median. *A slower machine:* % stolen, 18.7 against 2.80 |
| answering for payouts | s20 (south) | It was last for 32 of 380. Its median answer took it 0.35 ms, against 0.65. *A slower machine:* % stolen, 17.1 against 3.11 |
| answering for payouts | s79 (asia) | It was last for 31 of 380. Its median answer took it 68.7 ms, against 0.65. *A slower machine:* % stolen, 40.8 against 3.11 |
| answering for payouts | s15 (south) | It was last for 19 of 380. Its median answer took it 0.49 ms, against 0.65. *A slower machine:* % stolen, 20.3 against 3.11 |
| answering for sweeps | s79 (asia) | It was last for 244 of 2970. Its median answer took it 9.24 ms, against 3.64. *A slower machine:* % stolen, 40.8 against 3.11 |
| answering for sweeps | s103 (europe) | It was last for 194 of 2970. Its median answer took it 22.1 ms, against 3.64. *A slower machine:* % stolen, 31.7 against 3.11 |
| answering for sweeps | s15 (south) | It was last for 169 of 2970. Its median answer took it 8.79 ms, against 3.64. *A slower machine:* % stolen, 20.3 against 3.11 |
| the slowest 1% of requests |  | They waited 265 ms more than the typical: 57.1 in "its batch waits for a block", 54.6 in "final", 44.8 in "until a proposal that holds" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 434 | 15.3 | 55 kB by b2 (west) | 161 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 234 | 16.3 | 16 kB by b2 (west) | -221 |  |
| 215 | 15.7 | 40 kB by b2 (west) | -96.1 | 0 kB by b1 (east) |
| 182 | 42.4 | 1 kB by b2 (west) | -219 |  |
| 179 | 27.5 | 0 kB by b2 (west) | -205 |  |
| 170 | 42.6 | 19 kB by b2 (west) | -268 |  |
