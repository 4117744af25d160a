# Where the time went in the handover to epoch 1

Clocks were up to 73.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 906 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1512 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 2.17 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 31.5 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 31.5 | 6.54 | the 1072 s that signers computed, on their 164 processors |
| The handover, s | 45.1 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 490 | 483 | 6 | 576 | 1083 | 76.9 | 7392 |
| 5 | 40.4 | 47 | 6.80 | 473 | 622 | 70.4 | 20262 |
| 10 | 238 | 88 | 4.60 | 1224 | 1424 | 632 | 8778 |
| 15 | 32.8 | 179 | 3.40 | 970 | 1571 | 112 | 15675 |
| 20 | 60.8 | 59.8 | 3.40 | 954 | 1162 | 82.7 | 15411 |
| 25 | 44 | 45.6 | 3.60 | 935 | 1164 | 183 | 16533 |
| 30 | 72.6 | 72.2 | 3.40 | 967 | 1211 | 178 | 13649 |
| 35 | 29.8 | 31.2 | 3.40 | 954 | 1195 | 169 | 0 |
| 40 | 34.8 | 36.3 | 3.52 | 962 | 1320 | 105 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.32 | 0.35 | 0.04 |
| posted its verdict | 100 | 0.71 | 1.35 | 1.67 | 0.32 |
| proved its share | 100 | 1.97 | 2.08 | 2.11 | 0.03 |
| read the activation | 103 | 2.38 | 2.48 | 2.51 | 0.03 |
| its last sweep was taken, from activation | 80 | 31.1 | 31.5 | 31.6 | 0.12 |
| the same for all coins | 488499 | 17.1 | 28.7 | 32.7 | 3.99 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 320 | 344 | 344 | 0 |
| a signer has synced it | 82 | 335 | 433 | 472 | 39.2 |
| a member has answered for a payout, from the session's opening | 66 | 101 | 138 | 154 | 15.4 |
| the same for a sweep | 66 | 103 | 134 | 184 | 50.2 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 303 | 377 |
| in that one's queue, and for nonces | 963 | 792 |
| earlier parts, and sessions that failed | 159 | 125 |
| until the last part's answers are in | 338 | 271 |
| added up | 15.2 | 13.3 |
| submitted and taken | 31.4 | 27.1 |

## Single requests

These are means in ms, over the middle fifth of the 5218 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.22 | 0.49 |
| to a gateway | 26.4 | 35.9 |
| in the gateway | 2.06 | 1.36 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 6.18 | 7.61 |
| admitted | 0.55 | 0.31 |
| until a proposal that holds | 24.5 | 76.4 |
| its batch waits for a block | 127 | 298 |
| notarized | 130 | 169 |
| final | 87.1 | 139 |
| delivered to the coordinator | 99.7 | 150 |
| applied | 2.46 | 2.04 |
| synced | 1.80 | 1.38 |
| earlier payouts are taken | 174 | 267 |
| until a session opens | 0.17 | 0.19 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 208 | 257 |
| added up | 0.17 | 0.11 |
| until it is submitted | 2.12 | 1.50 |
| Bitcoin's node takes it | 14.6 | 14.2 |
| **all stages** | 909 | 1422 |
| **the measured wait** | 907 | 1420 |
| unexplained | -2.47 (-0.3%) | -1.95 (-0.1%) |

## What the machines did

This is for the 28.7 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.38; 0.56 | 0.33; 0.45 | 0.24; 0.30 | 0.37; 0.55 | 0.52 |
| its threads waited for one | 0.16; 0.75 | 0.14; 0.62 | 0.02; 0.30 | 0.16; 0.58 | 0.01 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 31.9; 49.2 | 24.0; 28.6 | 11.2; 16.2 | 19.7; 37.8 | 12.9 |
| stolen by other tenants, % | 3.41; 50.2 | 1.52; 39.0 | 2.81; 38.9 | 3.06; 13.8 | 7.64 |
| waiting for a disk, % | 0.20; 0.66 | 0.28; 0.72 | 0; 0 | 0.04; 0.07 | 0.05 |
| idle, % | 62.7; 85.2 | 69.8; 75.5 | 59.7; 87.1 | 68.8; 85.8 | 79.4 |
| its disk was busy, % | 1.08; 6.17 | 2.11; 10.0 | 0; 0.01 | 0.24; 0.45 | 0.90 |
| it sent, MB/s | 3.80; 4.20 | 2.07; 4.03 | 0.34; 0.39 | 55.6; 70.9 | 0.41 |
| it received, MB/s | 6.86; 7.23 | 0.30; 1.07 | 0.05; 0.49 | 0.14; 36.1 | 0.06 |
| over its loopback, MB/s | 7.00; 7.37 | 1.66; 1.73 | 0.54; 0.60 | 4.53; 8.48 | 3.88 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 1.05 | 7.23 | 2.21; 5.63 |
| Signer | `syncing` | 82 | 0.97 | 10.4 | 2.18; 14.0 |
| Signer | `turn` | 82 | 0.62 | 180 | 21.6; 38.2 |
| Signer | `signing` | 4 | 268 | 758 | 7.03; 54.5 |
| Signer | `background_turn` | 80 | 1.73 | 101 | 21.8; 49.4 |
| Signer | `background_signing` | 80 | 283 | 824 | 51.5; 61.9 |
| Signer | `submission` | 82 | 16.2 | 72.2 | 11.5; 14.0 |
| Replica | `admission` | 5 | 0.30 | 4.20 | 3.79; 10.7 |
| Replica | `proposal` | 1 | 29.5 | 171 | 40.4 |
| Replica | `votes` | 5 | 257 | 354 | 99.8; 99.9 |
| Replica | `delivery` | 5 | 0.56 | 5.98 | 1.33; 3.73 |
| Replica | `applying` | 5 | 0.95 | 6.15 | 1.91; 2.99 |
| Gateway | `intake` | 4 | 0.19 | 8.71 | 3.16; 4.39 |
| Gateway | `decision` | 4 | 494 | 714 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 1.07 | 9.29 | 2.06; 3.19 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s9 (asia) | It was 138 ms after the median, and had the block 135 ms after it. *A slower machine:* % stolen, 22.0 against 1.65 |
| posted its verdict | s48 (europe) | It was 959 ms after the median, and had the block 959 ms after it. *Waiting for the log* |
| proved its share | s54 (asia) | It was 133 ms after the median, and had the block 133 ms after it. *Waiting for the log* |
| read the activation | s54 (asia) | It was 128 ms after the median, and had the block 128 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s100 (south) | It was 536 ms after the median. Its machine was like the others |
| answering for payouts | s40 (south) | It was last for 19 of 191. Its median answer took it 45.6 ms, against 0.74. Its machine was like the others |
| answering for payouts | s80 (south) | It was last for 18 of 191. Its median answer took it 16.8 ms, against 0.74. Its machine was like the others |
| answering for payouts | s10 (south) | It was last for 13 of 191. Its median answer took it 0.29 ms, against 0.74. *The way there and back* |
| answering for sweeps | s49 (asia) | It was last for 272 of 2962. Its median answer took it 5.81 ms, against 1.70. *A slower machine:* % stolen, 16.0 against 2.71 |
| answering for sweeps | s9 (asia) | It was last for 240 of 2962. Its median answer took it 6.72 ms, against 1.70. *A slower machine:* % stolen, 20.6 against 2.71 |
| answering for sweeps | s24 (asia) | It was last for 164 of 2962. Its median answer took it 2.42 ms, against 1.70. *A slower machine:* % stolen, 22.4 against 2.71 |
| the slowest 1% of requests |  | They waited 513 ms more than the typical: 171 in "its batch waits for a block", 92.6 in "earlier payouts are taken", 52.0 in "final" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 632 | 13.5 | 0 kB by b1 (east) | -153 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 2 kB by b1 (east), 0 kB by b1 (east) |
| 190 | 14.1 | 43 kB by b2 (west) | -116 |  |
| 183 | 25.9 | 0 kB by b2 (west) | -273 |  |
| 178 | 30.6 | 2 kB by b2 (west) | -245 |  |
| 169 | 36.4 | 0 kB by b2 (west) | -248 |  |
| 159 | 30.4 | 1 kB by b2 (west) | -245 |  |
