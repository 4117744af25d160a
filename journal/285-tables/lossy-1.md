# Where the time went in the handover to epoch 1

Clocks were up to 128 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 865 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 2358 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.61 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 32.3 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 32.3 | 8.28 | the 1359 s that signers computed, on their 164 processors |
| The handover, s | 64.9 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 426 | 424 | 5.60 | 606 | 734 | 115 | 5511 | 379 |
| 5 | 57 | 42.2 | 5.20 | 640 | 809 | 112 | 23397 | 336 |
| 10 | 40.8 | 55.8 | 5.20 | 580 | 716 | 150 | 16500 | 341 |
| 15 | 229 | 228 | 4.40 | 1229 | 1599 | 833 | 8481 | 1134 |
| 20 | 29 | 27.6 | 4 | 1218 | 1819 | 279 | 15939 | 784 |
| 25 | 38.6 | 39.6 | 3.80 | 1170 | 1857 | 295 | 17490 | 734 |
| 30 | 34.6 | 28.8 | 3.60 | 1354 | 1667 | 259 | 10089 | 907 |
| 35 | 29.4 | 32.4 | 3.80 | 1226 | 2091 | 263 | 297 | 785 |
| 40 | 55.4 | 57.6 | 3.40 | 1295 | 1856 | 252 | 0 | 786 |
| 45 | 43.8 | 44.6 | 4 | 1030 | 1456 | 202 | 1.80 | 664 |
| 50 | 32 | 30.6 | 3.60 | 1106 | 1469 | 227 | 1.80 | 661 |
| 55 | 30 | 26.8 | 3.40 | 1300 | 2358 | 223 | 0 | 689 |
| 60 | 42.6 | 44.3 | 2.89 | 1228 | 1632 | 460 | 0 | 793 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.27 | 0.30 | 0.04 |
| posted its verdict | 100 | 0.71 | 0.76 | 0.90 | 0.13 |
| proved its share | 100 | 1.38 | 1.41 | 1.53 | 0.11 |
| read the activation | 103 | 1.83 | 1.91 | 1.95 | 0.04 |
| its last sweep was taken, from activation | 80 | 30.9 | 32.0 | 32.4 | 0.33 |
| the same for all coins | 488538 | 14.4 | 28.6 | 50.4 | 21.8 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 385 | 442 | 442 | 0 |
| a signer has synced it | 82 | 401 | 450 | 497 | 47.3 |
| a member has answered for a payout, from the session's opening | 66 | 168 | 231 | 305 | 73.8 |
| the same for a sweep | 55 | 95.2 | 138 | 358 | 220 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 317 | 448 |
| in that one's queue, and for nonces | 1939 | 2880 |
| earlier parts, and sessions that failed | 84.8 | 5.17 |
| until the last part's answers are in | 626 | 630 |
| added up | 14.6 | 12.4 |
| submitted and taken | 36.1 | 32.1 |

## Single requests

These are means in ms, over the middle fifth of the 5434 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.52 | 1.04 |
| to a gateway | 23.7 | 49.1 |
| in the gateway | 0.33 | 0.27 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.74 | 3.11 |
| admitted | 0.50 | 0.31 |
| until a proposal that holds | 27.0 | 31.0 |
| its batch waits for a block | 111 | 742 |
| notarized | 165 | 224 |
| final | 134 | 217 |
| delivered to the coordinator | 25.1 | 25.1 |
| applied | 3.28 | 1.40 |
| synced | 1.17 | 0.72 |
| earlier payouts are taken | 147 | 361 |
| until a session opens | 0.16 | 0.81 |
| sessions that did not finish first | 0.03 | 0 |
| until the answers are in | 205 | 269 |
| added up | 0.11 | 0.09 |
| until it is submitted | 1.77 | 1.70 |
| Bitcoin's node takes it | 16.6 | 17.4 |
| **all stages** | 868 | 1945 |
| **the measured wait** | 865 | 1942 |
| unexplained | -2.57 (-0.3%) | -2.76 (-0.1%) |

## What the machines did

This is for the 28.6 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.49; 0.71 | 0.41; 0.52 | 0.26; 0.33 | 0.42; 0.52 | 0.55 |
| its threads waited for one | 0.16; 1.35 | 0.12; 1.15 | 0.02; 0.12 | 0.20; 0.52 | 0.03 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 37.0; 60.1 | 27.8; 28.4 | 11.9; 17.8 | 24.6; 37.5 | 12.5 |
| stolen by other tenants, % | 0.81; 58.7 | 2.05; 45.9 | 0.34; 18.7 | 1.92; 23.7 | 1.43 |
| waiting for a disk, % | 0.13; 0.44 | 0.27; 0.70 | 0; 0 | 0.03; 0.10 | 0.03 |
| idle, % | 61.1; 88.6 | 70.5; 72.7 | 84.7; 90.3 | 72.1; 83.5 | 86.0 |
| its disk was busy, % | 0.62; 7.10 | 1.89; 12.9 | 0; 0.01 | 0.23; 0.63 | 0.62 |
| it sent, MB/s | 3.83; 4.30 | 2.54; 2.94 | 0.31; 0.35 | 67.0; 71.2 | 0.41 |
| it received, MB/s | 6.87; 7.37 | 1.05; 1.08 | 0.47; 0.53 | 4.81; 12.6 | 3.38 |
| over its loopback, MB/s | 7.02; 7.52 | 1.80; 1.85 | 0.61; 0.67 | 5.00; 12.7 | 3.51 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.95 | 29.9 | 4.90; 29.4 |
| Signer | `syncing` | 82 | 0.88 | 10.9 | 1.60; 14.4 |
| Signer | `turn` | 82 | 1.68 | 539 | 25.9; 67.6 |
| Signer | `signing` | 3 | 343 | 1213 | 48.4; 54.3 |
| Signer | `background_turn` | 80 | 2.89 | 74.6 | 22.8; 62.0 |
| Signer | `background_signing` | 80 | 642 | 1468 | 71.5; 85.6 |
| Signer | `submission` | 82 | 16.4 | 93.0 | 12.8; 22.3 |
| Replica | `admission` | 5 | 0.39 | 27.3 | 4.02; 17.8 |
| Replica | `proposal` | 1 | 34.6 | 689 | 34.9 |
| Replica | `votes` | 5 | 202 | 532 | 98.0; 98.2 |
| Replica | `delivery` | 5 | 0.76 | 21.1 | 1.40; 7.61 |
| Replica | `applying` | 5 | 2.96 | 51.5 | 4.64; 13.6 |
| Gateway | `intake` | 4 | 0.23 | 7.00 | 3.71; 4.26 |
| Gateway | `decision` | 4 | 394 | 1174 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 2.65 | 12.3 | 4.08; 5.59 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s55 (south) | It was 102 ms after the median, and had the block 89.0 ms after it. *A slower machine:* % stolen, 36.6 against 0.49 |
| posted its verdict | s45 (south) | It was 181 ms after the median, and had the block 181 ms after it. *Waiting for the log* |
| proved its share | s60 (south) | It was 147 ms after the median, and had the block 143 ms after it. *A slower machine:* % stolen, 19.2 against 0.60 |
| read the activation | s66 (east) | It was 121 ms after the median, and had the block 121 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s80 (south) | It was 1461 ms after the median. Its machine was like the others |
| answering for payouts | s55 (south) | It was last for 15 of 266. Its median answer took it 3.86 ms, against 8.27. *A slower machine:* % stolen, 28.1 against 0.82 |
| answering for payouts | s97 (west) | It was last for 15 of 266. Its median answer took it 101 ms, against 8.27. *A slower machine:* % stolen, 48.2 against 0.82 |
| answering for payouts | s52 (west) | It was last for 9 of 266. Its median answer took it 107 ms, against 8.27. *A slower machine:* % stolen, 21.2 against 0.82 |
| answering for sweeps | s55 (south) | It was last for 185 of 2969. Its median answer took it 26.1 ms, against 2.86. *A slower machine:* % stolen, 28.1 against 0.82 |
| answering for sweeps | s52 (west) | It was last for 173 of 2969. Its median answer took it 112 ms, against 2.86. *A slower machine:* % stolen, 21.2 against 0.82 |
| answering for sweeps | s97 (west) | It was last for 106 of 2969. Its median answer took it 37.3 ms, against 2.86. *A slower machine:* % stolen, 48.2 against 0.82 |
| the slowest 1% of requests |  | They waited 1077 ms more than the typical: 631 in "its batch waits for a block", 214 in "earlier payouts are taken", 82.9 in "final" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 833 | 16.6 | 141 kB by b2 (west) | 421 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 460 | 63.6 | 14 kB by b2 (west) | -274 |  |
| 312 | 62.8 | 1 kB by b2 (west) | -274 |  |
| 295 | 26.8 | 3 kB by b2 (west) | -230 |  |
| 279 | 23.5 | 0 kB by b2 (west) | -238 |  |
| 270 | 24.3 | 0 kB by b2 (west) | -256 |  |
