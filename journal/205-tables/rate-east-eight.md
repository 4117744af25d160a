# Where the time went in the handover to epoch 1

Clocks were up to 85.1 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 603 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 960 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.16 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.9 | 30.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.9 | 9.19 | the 1508 s that signers computed, on their 164 processors |
| The handover, s | 42.9 | 37.0 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2029 | 2040 | 8.60 | 414 | 505 | 66.5 | 13398 |
| 5 | 2066 | 2033 | 8.60 | 416 | 959 | 75.4 | 21219 |
| 10 | 2032 | 1975 | 7.40 | 626 | 798 | 523 | 11088 |
| 15 | 2024 | 2026 | 7.40 | 625 | 713 | 112 | 18744 |
| 20 | 2032 | 2049 | 7.40 | 636 | 794 | 171 | 16434 |
| 25 | 2047 | 2001 | 7.20 | 624 | 730 | 61.3 | 15604 |
| 30 | 2057 | 2081 | 7.40 | 615 | 699 | 57.5 | 1208 |
| 35 | 2077 | 2079 | 7.40 | 621 | 753 | 151 | 0 |
| 40 | 2088 | 2022 | 7.15 | 618 | 740 | 129 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.22 | 0.24 | 0.31 | 0.07 |
| posted its verdict | 100 | 0.70 | 0.73 | 0.75 | 0.02 |
| proved its share | 100 | 1.05 | 1.08 | 1.09 | 0.01 |
| read the activation | 103 | 1.37 | 1.39 | 1.40 | 0 |
| its last sweep was taken, from activation | 80 | 28.5 | 28.8 | 29.1 | 0.30 |
| the same for all coins | 488474 | 14.6 | 26.2 | 31.4 | 5.21 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 311 | 341 | 341 | 0 |
| a signer has synced it | 82 | 322 | 348 | 351 | 2.88 |
| a member has answered for a payout, from the session's opening | 66 | 57.1 | 86.4 | 87.4 | 1.01 |
| the same for a sweep | 66 | 120 | 154 | 197 | 43.4 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 273 | 325 |
| in that one's queue, and for nonces | 938 | 976 |
| earlier parts, and sessions that failed | 57.2 | 0.86 |
| until the last part's answers are in | 339 | 280 |
| added up | 19.0 | 14.0 |
| submitted and taken | 36.0 | 35.2 |

## Single requests

These are means in ms, over the middle fifth of the 87948 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.33 | 0.44 |
| to a gateway | 37.8 | 30.4 |
| in the gateway | 4.61 | 4.56 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 8.03 | 14.7 |
| admitted | 1.26 | 1.38 |
| until a proposal that holds | 26.8 | 140 |
| its batch waits for a block | 49.3 | 101 |
| notarized | 175 | 183 |
| final | 99.4 | 138 |
| delivered to the coordinator | 2.34 | 12.7 |
| applied | 4.80 | 22.5 |
| synced | 1.16 | 2.72 |
| earlier payouts are taken | 64.2 | 61.0 |
| until a session opens | 0 | 0.73 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 111 | 122 |
| added up | 0.11 | 0.08 |
| until it is submitted | 1.51 | 0.61 |
| Bitcoin's node takes it | 18.6 | 17.3 |
| **all stages** | 606 | 854 |
| **the measured wait** | 602 | 851 |
| unexplained | -3.70 (-0.6%) | -3.09 (-0.4%) |

## What the machines did

This is for the 26.2 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.61; 0.72 | 0.59; 0.62 | 0.94; 0.98 | 0.54; 0.66 | 2.17 |
| its threads waited for one | 0.27; 0.36 | 0.22; 0.32 | 0.44; 0.60 | 0.31; 1.08 | 0.49 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 46.0; 52.4 | 34.8; 36.5 | 37.7; 39.1 | 29.0; 43.8 | 41.1 |
| stolen by other tenants, % | 0.18; 8.10 | 0.34; 8.02 | 2.63; 14.9 | 0.55; 15.9 | 2.50 |
| waiting for a disk, % | 0.22; 0.39 | 0.31; 0.50 | 0.01; 0.02 | 0.05; 0.06 | 0.03 |
| idle, % | 53.1; 80.7 | 63.1; 68.2 | 57.4; 62.0 | 69.6; 86.5 | 56.4 |
| its disk was busy, % | 0.95; 1.69 | 2.71; 3.72 | 0.10; 0.12 | 0.27; 0.71 | 0.44 |
| it sent, MB/s | 5.29; 6.03 | 13.1; 13.6 | 4.23; 4.25 | 70.2; 75.8 | 5.02 |
| it received, MB/s | 8.85; 9.36 | 3.47; 3.76 | 2.18; 2.26 | 8.32; 17.5 | 12.5 |
| over its loopback, MB/s | 8.99; 9.51 | 5.01; 5.14 | 2.41; 2.48 | 8.52; 17.6 | 13.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 4.92 | 15.3 | 9.97; 13.2 |
| Signer | `syncing` | 82 | 1.03 | 3.99 | 2.20; 3.43 |
| Signer | `turn` | 82 | 0.31 | 3.99 | 1.51; 2.68 |
| Signer | `signing` | 5 | 174 | 256 | 12.7; 66.9 |
| Signer | `background_turn` | 80 | 4.81 | 145 | 40.5; 53.4 |
| Signer | `background_signing` | 80 | 326 | 792 | 43.6; 58.9 |
| Signer | `submission` | 82 | 17.0 | 77.1 | 19.5; 27.9 |
| Replica | `admission` | 5 | 1.10 | 3.13 | 14.4; 15.5 |
| Replica | `proposal` | 1 | 26.9 | 184 | 60.1 |
| Replica | `votes` | 5 | 255 | 353 | 99.9; 100.0 |
| Replica | `delivery` | 5 | 0.86 | 3.47 | 1.74; 2.22 |
| Replica | `applying` | 5 | 4.68 | 12.2 | 9.56; 10.2 |
| Gateway | `intake` | 4 | 4.51 | 8.39 | 98.0; 98.1 |
| Gateway | `decision` | 4 | 469 | 673 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 4.94 | 14.3 | 9.58; 10.6 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 98.9 ms after the median, and had the block 15.7 ms after it. *A slower machine:* threads that waited, 0.25 against 0.03 |
| posted its verdict | s90 (south) | It was 46.7 ms after the median, and had the block 30.7 ms after it. *Waiting for the log* |
| proved its share | s100 (south) | It was 38.1 ms after the median, and had the block 29.0 ms after it. *Waiting for the log* |
| read the activation | s40 (south) | It was 26.3 ms after the median, and had the block 26.3 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s44 (asia) | It was 575 ms after the median. Its machine was like the others |
| answering for payouts | s40 (south) | It was last for 28 of 330. Its median answer took it 0.31 ms, against 0.29. *The way there and back* |
| answering for payouts | s25 (south) | It was last for 25 of 330. Its median answer took it 0.31 ms, against 0.29. *The way there and back* |
| answering for payouts | s75 (south) | It was last for 24 of 330. Its median answer took it 0.31 ms, against 0.29. *The way there and back* |
| answering for sweeps | s59 (asia) | It was last for 171 of 2962. Its median answer took it 9.71 ms, against 4.67. Its machine was like the others |
| answering for sweeps | s9 (asia) | It was last for 169 of 2962. Its median answer took it 9.53 ms, against 4.67. *The way there and back* |
| answering for sweeps | s34 (asia) | It was last for 168 of 2962. Its median answer took it 10.5 ms, against 4.67. Its machine was like the others |
| the slowest 1% of requests |  | They waited 248 ms more than the typical: 113 in "until a proposal that holds", 51.9 in "its batch waits for a block", 39.0 in "final" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 523 | 10.0 | 27 kB by b1 (east) | -167 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 171 | 23.4 | 27 kB by b2 (west) | -282 |  |
| 155 | 10.6 | 58 kB by b2 (west) | -119 |  |
| 151 | 38.7 | 30 kB by b2 (west) | -218 |  |
| 143 | 38.9 | 26 kB by b2 (west) | -218 |  |
| 135 | 22.2 | 26 kB by b2 (west) | -221 |  |
