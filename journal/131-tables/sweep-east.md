# Where the time went in the handover to epoch 1

Clocks were up to 48.1 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 779 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1295 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 2.02 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 33.7 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 33.7 | 7.43 | the 1218 s that signers computed, on their 164 processors |
| The handover, s | 47.8 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 490 | 513 | 3.80 | 665 | 1295 | 574 | 6006 |
| 5 | 78.8 | 80.8 | 4.60 | 528 | 708 | 136 | 21483 |
| 10 | 261 | 190 | 3.80 | 968 | 1236 | 553 | 7722 |
| 15 | 30.4 | 99.4 | 2.80 | 715 | 1075 | 356 | 14619 |
| 20 | 67.2 | 39.6 | 2.60 | 752 | 1082 | 381 | 15213 |
| 25 | 46.6 | 55.2 | 2.80 | 812 | 1144 | 323 | 14685 |
| 30 | 30.2 | 49.2 | 2.60 | 720 | 1103 | 352 | 15642 |
| 35 | 34.4 | 32.6 | 2.60 | 805 | 1173 | 428 | 2334 |
| 40 | 28.8 | 28.8 | 2.60 | 762 | 1092 | 336 | 0 |
| 45 | 125 | 124 | 3.24 | 714 | 1030 | 293 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.22 | 0.24 | 0.30 | 0.07 |
| posted its verdict | 100 | 1.19 | 1.38 | 1.44 | 0.06 |
| proved its share | 100 | 1.79 | 1.82 | 1.91 | 0.10 |
| read the activation | 103 | 2.24 | 2.25 | 2.31 | 0.06 |
| its last sweep was taken, from activation | 80 | 32.8 | 33.7 | 33.8 | 0.14 |
| the same for all coins | 488522 | 17.8 | 30.9 | 35.3 | 4.41 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 316 | 347 | 347 | 0 |
| a signer has synced it | 82 | 337 | 356 | 377 | 20.4 |
| a member has answered for a payout, from the session's opening | 66 | 57.3 | 86.4 | 90.1 | 3.70 |
| the same for a sweep | 66 | 104 | 141 | 237 | 95.5 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 291 | 346 |
| in that one's queue, and for nonces | 1074 | 1107 |
| earlier parts, and sessions that failed | 179 | 69.7 |
| until the last part's answers are in | 383 | 428 |
| added up | 21.9 | 25.6 |
| submitted and taken | 39.6 | 51.5 |

## Single requests

These are means in ms, over the middle fifth of the 5683 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.62 | 0.97 |
| to a gateway | 34.2 | 69.5 |
| in the gateway | 2.59 | 0.17 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 17.1 | 11.1 |
| admitted | 0.97 | 1.01 |
| until a proposal that holds | 169 | 362 |
| its batch waits for a block | 26.5 | 262 |
| notarized | 165 | 185 |
| final | 103 | 80.5 |
| delivered to the coordinator | 16.2 | 63.5 |
| applied | 6.65 | 11.9 |
| synced | 1.52 | 2.59 |
| earlier payouts are taken | 50.5 | 67.0 |
| until a session opens | 0.63 | 0.13 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 169 | 158 |
| added up | 0.11 | 0.22 |
| until it is submitted | 4.04 | 1.65 |
| Bitcoin's node takes it | 18.3 | 15.5 |
| **all stages** | 786 | 1293 |
| **the measured wait** | 781 | 1290 |
| unexplained | -4.84 (-0.6%) | -2.45 (-0.2%) |

## What the machines did

This is for the 30.9 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.41; 0.52 | 0.24; 0.29 | 0.13; 0.24 | 0.39; 0.61 | 0.44 |
| its threads waited for one | 0.18; 0.63 | 0.47; 1.30 | 0.05; 0.18 | 0.10; 0.58 | 0 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 31.6; 41.7 | 36.3; 37.4 | 13.6; 25.2 | 15.5; 25.4 | 13.4 |
| stolen by other tenants, % | 8.59; 57.1 | 6.07; 25.7 | 0.25; 6.54 | 3.27; 34.8 | 7.29 |
| waiting for a disk, % | 0.06; 0.24 | 0.55; 0.63 | 0; 0.02 | 0.04; 0.06 | 0.04 |
| idle, % | 58.1; 90.9 | 57.9; 61.7 | 76.9; 86.9 | 78.4; 88.7 | 79.3 |
| its disk was busy, % | 0.35; 2.83 | 3.94; 9.65 | 0; 0.03 | 0.25; 0.97 | 0.71 |
| it sent, MB/s | 6.65; 7.01 | 1.96; 2.71 | 0.43; 0.48 | 60.3; 66.4 | 3.17 |
| it received, MB/s | 6.65; 7.01 | 0.71; 1.11 | 0.43; 0.48 | 3.95; 7.55 | 3.17 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.65 | 21.8 | 1.91; 6.54 |
| Signer | `syncing` | 82 | 1.03 | 16.2 | 0.84; 5.70 |
| Signer | `turn` | 82 | 0.21 | 39.3 | 1.98; 7.35 |
| Signer | `signing` | 5 | 196 | 283 | 8.85; 38.7 |
| Signer | `background_turn` | 80 | 2.32 | 163 | 30.3; 54.2 |
| Signer | `background_signing` | 80 | 309 | 968 | 54.0; 73.0 |
| Signer | `submission` | 82 | 21.9 | 109 | 12.9; 20.8 |
| Replica | `admission` | 5 | 0.50 | 16.1 | 5.86; 13.8 |
| Replica | `proposal` | 5 | 107 | 502 | 10.9; 49.2 |
| Replica | `votes` | 5 | 168 | 360 | 91.8; 94.9 |
| Replica | `delivery` | 5 | 1.93 | 83.5 | 1.29; 10.8 |
| Replica | `applying` | 5 | 5.23 | 38.3 | 3.51; 6.26 |
| Gateway | `intake` | 4 | 0.20 | 7.46 | 4.00; 5.03 |
| Gateway | `decision` | 4 | 518 | 945 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 2.44 | 15.1 | 1.42; 2.67 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s82 (west) | It was 79.4 ms after the median, and had the block 51.6 ms after it. *A slower machine:* % stolen, 41.2 against 2.44 |
| posted its verdict | s15 (south) | It was 249 ms after the median, and had the block 235 ms after it. *A slower machine:* % stolen, 38.5 against 2.38 |
| proved its share | s61 (east) | It was 117 ms after the median, and had the block 63.9 ms after it. *A slower machine:* % stolen, 44.7 against 2.30 |
| read the activation | s81 (east) | It was 65.9 ms after the median, and had the block 65.9 ms after it. *A slower machine:* % stolen, 50.2 against 2.74 |
| its last sweep was taken, from activation | s65 (south) | It was 961 ms after the median. Its machine was like the others |
| answering for payouts | s70 (south) | It was last for 17 of 149. Its median answer took it 0.24 ms, against 0.21. *A slower machine:* % stolen, 24.4 against 8.10 |
| answering for payouts | s78 (europe) | It was last for 10 of 149. Its median answer took it 2.05 ms, against 0.21. *A slower machine:* % stolen, 45.3 against 8.10 |
| answering for payouts | s85 (south) | It was last for 9 of 149. Its median answer took it 0.24 ms, against 0.21. *A slower machine:* % stolen, 22.9 against 8.10 |
| answering for sweeps | s85 (south) | It was last for 164 of 2962. Its median answer took it 3.17 ms, against 2.30. *A slower machine:* % stolen, 22.9 against 8.10 |
| answering for sweeps | s25 (south) | It was last for 156 of 2962. Its median answer took it 3.67 ms, against 2.30. *A slower machine:* % stolen, 37.8 against 8.10 |
| answering for sweeps | s84 (asia) | It was last for 150 of 2962. Its median answer took it 3.52 ms, against 2.30. *A slower machine:* % stolen, 28.7 against 8.10 |
| the slowest 1% of requests |  | They waited 510 ms more than the typical: 236 in "its batch waits for a block", 193 in "until a proposal that holds", 47.3 in "delivered to the coordinator" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 574 | 0.39 | 436 kB by b3 (europe) | -63.9 |  |
| 553 | 13.5 | 140 kB by b2 (west) | 259 |  |
| 428 | 36.2 | 26 kB by b2 (west) | 9.75 |  |
| 381 | 22.3 | 9 kB by b3 (europe) | -87.1 |  |
| 356 | 14.9 | 10 kB by b2 (west) | 12.8 |  |
| 352 | 30.2 | 22 kB by b2 (west) | 54.9 |  |
