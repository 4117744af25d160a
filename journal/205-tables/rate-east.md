# Where the time went in the handover to epoch 1

Clocks were up to 74.3 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.5 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 656 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1123 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.14 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 29.1 | 30.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 29.1 | 9.62 | the 1577 s that signers computed, on their 164 processors |
| The handover, s | 43.5 | 37.0 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2057 | 2057 | 9.20 | 411 | 514 | 64.6 | 9735 |
| 5 | 2062 | 2069 | 9 | 429 | 549 | 73.9 | 25179 |
| 10 | 2049 | 1915 | 7.80 | 707 | 1122 | 653 | 7722 |
| 15 | 2028 | 2022 | 7.20 | 680 | 789 | 85.3 | 19899 |
| 20 | 2067 | 2077 | 7.40 | 698 | 804 | 105 | 16632 |
| 25 | 2031 | 2026 | 7.20 | 684 | 783 | 168 | 16269 |
| 30 | 2030 | 2079 | 7.40 | 652 | 735 | 58.0 | 2260 |
| 35 | 2029 | 2026 | 7.20 | 659 | 773 | 126 | 0 |
| 40 | 2051 | 1988 | 7.21 | 685 | 800 | 168 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.24 | 0.27 | 0.04 |
| posted its verdict | 100 | 0.69 | 0.72 | 0.73 | 0.01 |
| proved its share | 100 | 1.05 | 1.07 | 1.08 | 0.01 |
| read the activation | 103 | 1.34 | 1.37 | 1.37 | 0 |
| its last sweep was taken, from activation | 80 | 28.8 | 29.2 | 29.3 | 0.13 |
| the same for all coins | 488481 | 15.6 | 26.5 | 30.8 | 4.28 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 313 | 342 | 342 | 0 |
| a signer has synced it | 82 | 326 | 350 | 359 | 8.78 |
| a member has answered for a payout, from the session's opening | 66 | 88.0 | 148 | 153 | 4.87 |
| the same for a sweep | 66 | 126 | 168 | 255 | 87.6 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 269 | 329 |
| in that one's queue, and for nonces | 1146 | 986 |
| earlier parts, and sessions that failed | 62.6 | 0 |
| until the last part's answers are in | 422 | 291 |
| added up | 24.1 | 16.1 |
| submitted and taken | 34.7 | 29.6 |

## Single requests

These are means in ms, over the middle fifth of the 88872 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.42 | 0.36 |
| to a gateway | 36.7 | 35.7 |
| in the gateway | 4.25 | 33.1 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 8.04 | 13.3 |
| admitted | 1.18 | 1.57 |
| until a proposal that holds | 26.0 | 235 |
| its batch waits for a block | 48.6 | 115 |
| notarized | 174 | 177 |
| final | 104 | 99.6 |
| delivered to the coordinator | 3.12 | 39.5 |
| applied | 5.92 | 31.3 |
| synced | 1.60 | 1.47 |
| earlier payouts are taken | 110 | 148 |
| until a session opens | 0.01 | 0.64 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 116 | 112 |
| added up | 0.13 | 0.09 |
| until it is submitted | 2.04 | 1.56 |
| Bitcoin's node takes it | 16.8 | 16.4 |
| **all stages** | 658 | 1061 |
| **the measured wait** | 655 | 1058 |
| unexplained | -3.47 (-0.5%) | -2.87 (-0.3%) |

## What the machines did

This is for the 26.5 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.64; 0.72 | 0.59; 0.70 | 0.94; 0.97 | 0.54; 0.63 | 2.28 |
| its threads waited for one | 0.31; 0.58 | 0.25; 0.42 | 0.39; 0.42 | 0.36; 0.75 | 0.61 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 47.6; 55.8 | 36.0; 38.9 | 37.8; 39.6 | 29.2; 43.2 | 39.8 |
| stolen by other tenants, % | 1.01; 30.6 | 1.23; 6.28 | 2.47; 6.00 | 1.14; 6.47 | 3.49 |
| waiting for a disk, % | 0.23; 0.45 | 0.38; 0.45 | 0; 0.02 | 0.04; 0.07 | 0.02 |
| idle, % | 50.1; 82.4 | 61.7; 66.7 | 58.0; 63.5 | 66.9; 84.2 | 56.7 |
| its disk was busy, % | 1.08; 5.22 | 2.83; 3.74 | 0.09; 0.11 | 0.28; 0.58 | 0.58 |
| it sent, MB/s | 5.25; 5.77 | 12.7; 13.7 | 4.30; 4.34 | 70.3; 75.6 | 5.12 |
| it received, MB/s | 8.76; 9.24 | 3.75; 3.79 | 2.21; 2.27 | 8.44; 18.2 | 12.6 |
| over its loopback, MB/s | 8.90; 9.39 | 5.12; 5.20 | 2.43; 2.49 | 8.64; 18.3 | 13.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 5.31 | 19.0 | 10.8; 20.2 |
| Signer | `syncing` | 82 | 1.14 | 5.95 | 2.51; 10.0 |
| Signer | `turn` | 82 | 0.55 | 181 | 54.9; 87.2 |
| Signer | `signing` | 6 | 253 | 406 | 52.3; 66.2 |
| Signer | `background_turn` | 80 | 6.31 | 235 | 44.9; 66.0 |
| Signer | `background_signing` | 80 | 387 | 1092 | 52.4; 68.4 |
| Signer | `submission` | 82 | 16.8 | 70.9 | 20.6; 26.6 |
| Replica | `admission` | 5 | 1.11 | 3.39 | 13.9; 20.5 |
| Replica | `proposal` | 1 | 26.8 | 340 | 55.0 |
| Replica | `votes` | 5 | 251 | 327 | 99.8; 99.9 |
| Replica | `delivery` | 5 | 0.90 | 3.02 | 1.75; 2.34 |
| Replica | `applying` | 5 | 4.80 | 13.6 | 9.52; 11.4 |
| Gateway | `intake` | 4 | 4.46 | 36.8 | 98.1; 98.4 |
| Gateway | `decision` | 4 | 461 | 798 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 4.77 | 14.9 | 9.38; 9.74 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 62.8 ms after the median, and had the block 23.6 ms after it. *A slower machine:* threads that waited, 0.21 against 0.03 |
| posted its verdict | s98 (europe) | It was 36.9 ms after the median, and had the block 20.4 ms after it. *Waiting for the log* |
| proved its share | s55 (south) | It was 34.6 ms after the median, and had the block 29.7 ms after it. *A slower machine:* threads that waited, 0.17 against 0.05 |
| read the activation | s90 (south) | It was 33.7 ms after the median, and had the block 33.7 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s60 (south) | It was 458 ms after the median. Its machine was like the others |
| answering for payouts | s14 (asia) | It was last for 25 of 338. Its median answer took it 100 ms, against 0.52. Its machine was like the others |
| answering for payouts | s39 (asia) | It was last for 23 of 338. Its median answer took it 102 ms, against 0.52. Its machine was like the others |
| answering for payouts | s55 (south) | It was last for 23 of 338. Its median answer took it 0.57 ms, against 0.52. *The way there and back* |
| answering for sweeps | s90 (south) | It was last for 168 of 2962. Its median answer took it 25.1 ms, against 6.06. Its machine was like the others |
| answering for sweeps | s50 (south) | It was last for 156 of 2962. Its median answer took it 8.62 ms, against 6.06. *The way there and back* |
| answering for sweeps | s73 (europe) | It was last for 141 of 2962. Its median answer took it 23.8 ms, against 6.06. *A slower machine:* % stolen, 34.7 against 1.07 |
| the slowest 1% of requests |  | They waited 404 ms more than the typical: 209 in "until a proposal that holds", 66.5 in "its batch waits for a block", 38.6 in "earlier payouts are taken" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 653 | 11.5 | 21 kB by b1 (east) | -133 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 178 | 12.2 | 79 kB by b2 (west) | -96.3 |  |
| 168 | 41.0 | 25 kB by b2 (west) | -233 |  |
| 168 | 25.1 | 21 kB by b2 (west) | -226 |  |
| 163 | 40.8 | 25 kB by b2 (west) | -224 |  |
| 160 | 25.3 | 25 kB by b2 (west) | -248 |  |
