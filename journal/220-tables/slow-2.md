# Where the time went in the handover to epoch 1

Clocks were up to 61.1 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 547 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 912 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.42 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.4 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.4 | 12.0 | the 1973 s that signers computed, on their 164 processors |
| The handover, s | 59.9 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 434 | 434 | 7.60 | 464 | 559 | 88.6 | 6831 |
| 5 | 29.8 | 27.8 | 6.80 | 459 | 567 | 79.6 | 23562 |
| 10 | 52.6 | 53.2 | 7 | 558 | 672 | 118 | 18018 |
| 15 | 54.6 | 55.4 | 6.80 | 513 | 660 | 102 | 17556 |
| 20 | 62.8 | 63 | 7.20 | 530 | 722 | 133 | 16698 |
| 25 | 39.8 | 32.2 | 7.20 | 439 | 524 | 78.2 | 15019 |
| 30 | 45 | 51.6 | 7.20 | 477 | 800 | 302 | 0 |
| 35 | 301 | 277 | 7.20 | 684 | 908 | 153 | 0 |
| 40 | 77.2 | 79.6 | 6.40 | 627 | 761 | 171 | 1 |
| 45 | 33.8 | 55.6 | 6.20 | 624 | 731 | 94.3 | 3.40 |
| 50 | 30.6 | 27.4 | 6.40 | 658 | 759 | 155 | 0 |
| 55 | 89.2 | 89.2 | 6.29 | 643 | 736 | 158 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.25 | 0.30 | 0.05 |
| posted its verdict | 100 | 0.72 | 0.77 | 0.85 | 0.08 |
| proved its share | 100 | 1.19 | 1.24 | 1.35 | 0.11 |
| read the activation | 103 | 1.62 | 1.66 | 1.77 | 0.10 |
| its last sweep was taken, from activation | 80 | 27.1 | 27.4 | 27.5 | 0.14 |
| the same for all coins | 488444 | 13.7 | 25.0 | 45.7 | 20.7 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 224 | 241 | 241 | 0 |
| a signer has synced it | 82 | 239 | 257 | 358 | 101 |
| a member has answered for a payout, from the session's opening | 48 | 66.2 | 98.0 | 114 | 16.2 |
| the same for a sweep | 52 | 131 | 177 | 268 | 91.3 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 221 | 209 |
| in that one's queue, and for nonces | 898 | 494 |
| earlier parts, and sessions that failed | 16.9 | 3.83 |
| until the last part's answers are in | 442 | 305 |
| added up | 34.0 | 20.7 |
| submitted and taken | 35.6 | 33.6 |

## Single requests

These are means in ms, over the middle fifth of the 6247 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.39 | 0.39 |
| to a gateway | 11.9 | 85.0 |
| in the gateway | 0.43 | 0.21 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 10.3 | 14.8 |
| admitted | 2.12 | 1.24 |
| until a proposal that holds | 29.7 | 34.5 |
| its batch waits for a block | 42.6 | 240 |
| notarized | 124 | 175 |
| final | 77.4 | 117 |
| delivered to the coordinator | 21.6 | 9.34 |
| applied | 7.67 | 12.7 |
| synced | 2.69 | 8.21 |
| earlier payouts are taken | 70.1 | 0.20 |
| until a session opens | 0.06 | 0.58 |
| sessions that did not finish first | 0.04 | 0 |
| until the answers are in | 128 | 181 |
| added up | 0.15 | 0.16 |
| until it is submitted | 3.36 | 1.85 |
| Bitcoin's node takes it | 15.1 | 13.7 |
| **all stages** | 548 | 896 |
| **the measured wait** | 545 | 895 |
| unexplained | -2.79 (-0.5%) | -1.52 (-0.2%) |

## What the machines did

This is for the 25.0 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.77; 0.90 | 0.55; 0.59 | 0.35; 0.44 | 0.56; 0.61 | 0.34 |
| its threads waited for one | 0.38; 2.21 | 0.29; 1.03 | 0.04; 0.34 | 0.31; 0.68 | 0.01 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 52.5; 60.4 | 36.2; 39.1 | 14.3; 18.5 | 28.8; 40.3 | 8.90 |
| stolen by other tenants, % | 2.29; 50.2 | 6.50; 43.0 | 3.60; 42.6 | 1.54; 4.83 | 1.98 |
| waiting for a disk, % | 0.17; 0.55 | 0.35; 0.86 | 0; 0 | 0.06; 0.09 | 0.03 |
| idle, % | 42.6; 78.7 | 55.9; 62.3 | 81.7; 85.6 | 67.8; 82.2 | 89.1 |
| its disk was busy, % | 0.95; 7.52 | 3.41; 13.1 | 0.02; 0.02 | 0.31; 0.40 | 0.38 |
| it sent, MB/s | 4.66; 5.37 | 2.71; 3.38 | 0.27; 0.32 | 70.7; 73.8 | 0.39 |
| it received, MB/s | 7.99; 8.75 | 1.14; 1.18 | 0.46; 0.53 | 5.37; 13.7 | 4.11 |
| over its loopback, MB/s | 8.11; 8.89 | 1.81; 1.97 | 0.53; 0.61 | 5.79; 13.8 | 4.22 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 4.03 | 37.5 | 7.69; 30.9 |
| Signer | `syncing` | 103 | 1.16 | 18.7 | 2.51; 17.3 |
| Signer | `turn` | 103 | 1.81 | 193 | 41.0; 72.1 |
| Signer | `signing` | 6 | 211 | 350 | 29.5; 65.9 |
| Signer | `background_turn` | 100 | 8.51 | 329 | 51.1; 72.2 |
| Signer | `background_signing` | 100 | 408 | 940 | 51.1; 79.7 |
| Signer | `submission` | 103 | 16.0 | 89.7 | 16.2; 49.6 |
| Replica | `admission` | 7 | 0.47 | 8.30 | 6.65; 15.9 |
| Replica | `proposal` | 1 | 27.6 | 60.1 | 71.9 |
| Replica | `votes` | 7 | 153 | 233 | 99.8; 100 |
| Replica | `delivery` | 7 | 0.91 | 9.77 | 1.77; 6.38 |
| Replica | `applying` | 7 | 3.66 | 16.0 | 7.07; 12.1 |
| Gateway | `intake` | 5 | 0.26 | 1.68 | 2.29; 3.80 |
| Gateway | `decision` | 5 | 319 | 434 | 99.7; 99.9 |
| Gateway | `applying` | 5 | 3.10 | 19.3 | 5.66; 12.3 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s70 (south) | It was 89.1 ms after the median, and had the block 52.2 ms after it. *A slower machine:* % stolen, 53.2 against 0.44 |
| posted its verdict | s18 (europe) | It was 132 ms after the median, and had the block 54.5 ms after it. *A slower machine:* threads that waited, 0.66 against 0.03 |
| proved its share | s83 (europe) | It was 168 ms after the median, and had the block 128 ms after it. *A slower machine:* % stolen, 38.6 against 0.42 |
| read the activation | s3 (europe) | It was 140 ms after the median, and had the block 140 ms after it. *A slower machine:* % stolen, 63.2 against 0.45 |
| its last sweep was taken, from activation | s8 (europe) | It was 453 ms after the median. *A slower machine:* threads that waited, 0.91 against 0.37 |
| answering for payouts | s15 (south) | It was last for 101 of 412. Its median answer took it 0.43 ms, against 0.94. *A slower machine:* % stolen, 20.2 against 1.74 |
| answering for payouts | s10 (south) | It was last for 59 of 412. Its median answer took it 0.37 ms, against 0.94. *A slower machine:* threads that waited, 0.62 against 0.17 |
| answering for payouts | s13 (europe) | It was last for 21 of 412. Its median answer took it 0.53 ms, against 0.94. *A slower machine:* % stolen, 20.8 against 1.74 |
| answering for sweeps | s54 (asia) | It was last for 189 of 2971. Its median answer took it 8.49 ms, against 7.83. *The way there and back* |
| answering for sweeps | s23 (europe) | It was last for 179 of 2971. Its median answer took it 37.1 ms, against 7.83. *A slower machine:* % stolen, 12.9 against 1.74 |
| answering for sweeps | s94 (asia) | It was last for 148 of 2971. Its median answer took it 23.4 ms, against 7.83. *A slower machine:* % stolen, 39.7 against 1.74 |
| the slowest 1% of requests |  | They waited 350 ms more than the typical: 197 in "its batch waits for a block", 73.1 in "to a gateway", 53.0 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 302 | 33.6 | 39 kB by b2 (west) | 126 | 12 kB by b1 (east), 17 kB by b1 (east) |
| 171 | 41.2 | 1 kB by b2 (west) | -236 |  |
| 169 | 41.0 | 14 kB by b2 (west) | -219 |  |
| 158 | 56.6 | 4 kB by b2 (west) | -226 |  |
| 155 | 54.8 | 1 kB by b2 (west) | -232 |  |
| 153 | 38.2 | 1 kB by b2 (west) | -221 |  |
