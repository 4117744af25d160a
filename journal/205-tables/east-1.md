# Where the time went in the handover to epoch 1

Clocks were up to 67.9 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 86.8 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 448 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1092 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.25 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.5 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.5 | 8.30 | the 1361 s that signers computed, on their 164 processors |
| The handover, s | 41.8 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 438 | 439 | 9.20 | 399 | 459 | 72.9 | 10725 |
| 5 | 31 | 29.2 | 8.80 | 390 | 1092 | 73.0 | 24552 |
| 10 | 229 | 229 | 6.60 | 683 | 867 | 675 | 11649 |
| 15 | 31.8 | 30.6 | 6.40 | 579 | 672 | 57.7 | 18480 |
| 20 | 30.4 | 30.6 | 6 | 609 | 723 | 100 | 16401 |
| 25 | 27.4 | 27.2 | 6.40 | 594 | 718 | 127 | 15155 |
| 30 | 30.8 | 30.2 | 6.40 | 581 | 680 | 181 | 736 |
| 35 | 48.1 | 48.6 | 6.46 | 626 | 757 | 152 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.23 | 0.26 | 0.03 |
| posted its verdict | 100 | 0.72 | 0.73 | 0.76 | 0.03 |
| proved its share | 100 | 1.10 | 1.12 | 1.14 | 0.01 |
| read the activation | 103 | 1.44 | 1.47 | 1.47 | 0.01 |
| its last sweep was taken, from activation | 80 | 28.0 | 28.4 | 28.6 | 0.26 |
| the same for all coins | 488488 | 14.2 | 25.3 | 29.7 | 4.41 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 311 | 341 | 341 | 0 |
| a signer has synced it | 82 | 319 | 345 | 349 | 3.49 |
| a member has answered for a payout, from the session's opening | 66 | 76.8 | 93.1 | 97.2 | 4.05 |
| the same for a sweep | 66 | 117 | 152 | 185 | 32.5 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 272 | 321 |
| in that one's queue, and for nonces | 897 | 994 |
| earlier parts, and sessions that failed | 31.3 | 0.72 |
| until the last part's answers are in | 349 | 272 |
| added up | 18.9 | 13.7 |
| submitted and taken | 31.8 | 31.4 |

## Single requests

These are means in ms, over the middle fifth of the 4418 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.32 | 0.32 |
| to a gateway | 14.8 | 31.1 |
| in the gateway | 0.22 | 0.26 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.78 | 4.35 |
| admitted | 0.72 | 0.35 |
| until a proposal that holds | 31.5 | 216 |
| its batch waits for a block | 34.8 | 2.30 |
| notarized | 122 | 166 |
| final | 77.1 | 153 |
| delivered to the coordinator | 10.8 | 42.1 |
| applied | 5.16 | 13.8 |
| synced | 1.63 | 1.13 |
| earlier payouts are taken | 48.5 | 148 |
| until a session opens | 0.01 | 0.09 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 106 | 101 |
| added up | 0.14 | 0.13 |
| until it is submitted | 2.32 | 1.34 |
| Bitcoin's node takes it | 14.8 | 14.6 |
| **all stages** | 477 | 895 |
| **the measured wait** | 474 | 892 |
| unexplained | -2.58 (-0.5%) | -3.01 (-0.3%) |

## What the machines did

This is for the 25.3 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.57; 0.68 | 0.41; 0.45 | 0.26; 0.29 | 0.50; 0.58 | 0.55 |
| its threads waited for one | 0.24; 0.39 | 0.18; 0.27 | 0.02; 0.04 | 0.24; 0.47 | 0.03 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 43.3; 53.4 | 29.7; 32.3 | 11.5; 13.5 | 26.2; 36.2 | 11.5 |
| stolen by other tenants, % | 0.31; 20.9 | 2.56; 4.43 | 0.40; 6.22 | 1.05; 2.12 | 0.29 |
| waiting for a disk, % | 0.17; 0.33 | 0.32; 0.34 | 0; 0 | 0.05; 0.06 | 0.03 |
| idle, % | 55.0; 87.6 | 68.6; 71.1 | 87.6; 90.6 | 67.4; 84.2 | 88.1 |
| its disk was busy, % | 0.80; 2.39 | 2.67; 2.87 | 0; 0.02 | 0.26; 0.28 | 0.43 |
| it sent, MB/s | 5.19; 5.73 | 2.65; 3.21 | 0.35; 0.37 | 66.1; 75.2 | 0 |
| it received, MB/s | 8.50; 8.91 | 1.09; 1.20 | 0.40; 0.52 | 7.59; 20.2 | 13.0 |
| over its loopback, MB/s | 8.64; 9.05 | 1.68; 1.78 | 0.48; 0.60 | 5.54; 13.1 | 4.12 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.14 | 11.1 | 4.63; 6.72 |
| Signer | `syncing` | 82 | 0.87 | 4.59 | 1.97; 5.33 |
| Signer | `turn` | 82 | 0.36 | 135 | 28.5; 56.4 |
| Signer | `signing` | 6 | 180 | 309 | 10.1; 66.3 |
| Signer | `background_turn` | 80 | 4.26 | 144 | 37.7; 53.6 |
| Signer | `background_signing` | 80 | 316 | 905 | 46.1; 58.0 |
| Signer | `submission` | 82 | 15.3 | 69.8 | 17.2; 18.8 |
| Replica | `admission` | 5 | 0.38 | 2.25 | 4.46; 5.39 |
| Replica | `proposal` | 1 | 29.0 | 215 | 45.6 |
| Replica | `votes` | 5 | 253 | 344 | 99.9; 100.0 |
| Replica | `delivery` | 5 | 0.66 | 32.0 | 1.44; 23.8 |
| Replica | `applying` | 5 | 2.01 | 8.48 | 4.17; 4.45 |
| Gateway | `intake` | 4 | 0.17 | 7.78 | 2.54; 3.29 |
| Gateway | `decision` | 4 | 431 | 673 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 1.79 | 7.01 | 3.50; 4.07 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s65 (south) | It was 59.0 ms after the median, and had the block 44.8 ms after it. *A slower machine:* % stolen, 27.5 against 0.45 |
| posted its verdict | s73 (europe) | It was 39.6 ms after the median, and had the block 14.2 ms after it. *A slower machine:* % stolen, 14.8 against 0.44 |
| proved its share | s5 (south) | It was 36.5 ms after the median, and had the block 32.5 ms after it. *A slower machine:* threads that waited, 0.12 against 0.04 |
| read the activation | s45 (south) | It was 28.7 ms after the median, and had the block 28.7 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s33 (europe) | It was 599 ms after the median. Its machine was like the others |
| answering for payouts | s5 (south) | It was last for 30 of 294. Its median answer took it 0.23 ms, against 0.34. *The way there and back* |
| answering for payouts | s40 (south) | It was last for 27 of 294. Its median answer took it 0.22 ms, against 0.34. *The way there and back* |
| answering for payouts | s85 (south) | It was last for 25 of 294. Its median answer took it 0.26 ms, against 0.34. *The way there and back* |
| answering for sweeps | s29 (asia) | It was last for 268 of 2962. Its median answer took it 8.33 ms, against 4.20. *The way there and back* |
| answering for sweeps | s95 (south) | It was last for 183 of 2962. Its median answer took it 6.53 ms, against 4.20. *The way there and back* |
| answering for sweeps | s70 (south) | It was last for 135 of 2962. Its median answer took it 6.66 ms, against 4.20. *The way there and back* |
| the slowest 1% of requests |  | They waited 417 ms more than the typical: 184 in "until a proposal that holds", 99.2 in "earlier payouts are taken", 76.2 in "final" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 675 | 10.1 | 0 kB by b1 (east) | -135 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 181 | 32.7 | 13 kB by b2 (west) | -221 |  |
| 177 | 10.8 | 50 kB by b2 (west) | -95.1 |  |
| 168 | 32.8 | 0 kB by b2 (west) | -247 |  |
| 152 | 37.5 | 0 kB by b2 (west) | -239 |  |
| 129 | 39.7 | 0 kB by b2 (west) | -223 |  |
