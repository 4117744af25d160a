# Where the time went in the handover to epoch 1

Clocks were up to 96.7 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.4 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 647 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1022 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.31 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.1 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.1 | 7.98 | the 1309 s that signers computed, on their 164 processors |
| The handover, s | 58.7 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 435 | 435 | 7.40 | 474 | 628 | 84.1 | 9372 | 309 |
| 5 | 56.8 | 55.8 | 8.20 | 438 | 593 | 69.0 | 25212 | 268 |
| 10 | 159 | 26.8 | 6.20 | 708 | 839 | 454 | 13101 | 563 |
| 15 | 124 | 253 | 6 | 734 | 850 | 151 | 13068 | 535 |
| 20 | 62.2 | 46.2 | 6 | 734 | 966 | 88.2 | 21318 | 477 |
| 25 | 46.2 | 65.4 | 6.20 | 718 | 829 | 172 | 15084 | 537 |
| 30 | 66.4 | 64.8 | 6.40 | 738 | 872 | 172 | 547 | 525 |
| 35 | 28.6 | 29 | 6 | 685 | 802 | 83.0 | 0 | 449 |
| 40 | 30.2 | 29.2 | 7.60 | 726 | 829 | 189 | 3.80 | 570 |
| 45 | 28 | 30.4 | 6.60 | 703 | 855 | 141 | 1 | 529 |
| 50 | 29.6 | 28.6 | 6 | 707 | 810 | 98.9 | 0 | 528 |
| 55 | 70.7 | 69.0 | 6.37 | 743 | 872 | 180 | 0 | 570 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.23 | 0.31 | 0.08 |
| posted its verdict | 100 | 0.68 | 0.71 | 0.80 | 0.09 |
| proved its share | 100 | 1.10 | 1.14 | 1.22 | 0.08 |
| read the activation | 103 | 1.50 | 1.53 | 1.59 | 0.06 |
| its last sweep was taken, from activation | 80 | 27.5 | 27.9 | 28.2 | 0.21 |
| the same for all coins | 488531 | 15.7 | 25.4 | 44.8 | 19.4 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 311 | 343 | 343 | 0 |
| a signer has synced it | 82 | 325 | 349 | 376 | 26.8 |
| a member has answered for a payout, from the session's opening | 66 | 107 | 146 | 168 | 22.6 |
| the same for a sweep | 66 | 113 | 143 | 195 | 51.9 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 253 | 332 |
| in that one's queue, and for nonces | 1085 | 913 |
| earlier parts, and sessions that failed | 51.3 | 4.84 |
| until the last part's answers are in | 348 | 279 |
| added up | 21.6 | 19.1 |
| submitted and taken | 36.1 | 33.9 |

## Single requests

These are means in ms, over the middle fifth of the 5583 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.41 | 0.44 |
| to a gateway | 26.3 | 39.9 |
| in the gateway | 0.41 | 0.26 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.72 | 4.04 |
| admitted | 0.54 | 0.29 |
| until a proposal that holds | 26.6 | 39.2 |
| its batch waits for a block | 37.7 | 126 |
| notarized | 150 | 176 |
| final | 87.8 | 116 |
| delivered to the coordinator | 23.7 | 33.8 |
| applied | 6.53 | 3.93 |
| synced | 3.32 | 10.1 |
| earlier payouts are taken | 103 | 142 |
| until a session opens | 0.16 | 0.22 |
| sessions that did not finish first | 0.01 | 0 |
| until the answers are in | 137 | 177 |
| added up | 1.79 | 1.87 |
| until it is submitted | 4.05 | 9.33 |
| Bitcoin's node takes it | 15.9 | 17.7 |
| **all stages** | 631 | 898 |
| **the measured wait** | 629 | 894 |
| unexplained | -2.08 (-0.3%) | -3.97 (-0.4%) |

## What the machines did

This is for the 25.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.58; 0.73 | 0.44; 0.49 | 0.29; 0.34 | 0.46; 0.61 | 0.60 |
| its threads waited for one | 0.24; 2.22 | 0.14; 0.54 | 0.03; 0.04 | 0.24; 0.71 | 0.03 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 43.8; 91.8 | 27.9; 29.9 | 12.5; 16.2 | 26.4; 41.4 | 13.9 |
| stolen by other tenants, % | 1.08; 39.4 | 4.69; 22.9 | 1.67; 4.61 | 1.31; 11.1 | 1.61 |
| waiting for a disk, % | 0.15; 0.49 | 0.30; 0.57 | 0; 0 | 0.03; 0.08 | 0.03 |
| idle, % | 53.3; 84.7 | 68.4; 73.4 | 83.6; 87.1 | 70.8; 81.0 | 84.5 |
| its disk was busy, % | 0.82; 5.26 | 2.10; 7.05 | 0; 0.02 | 0.21; 0.49 | 0.52 |
| it sent, MB/s | 4.45; 4.91 | 2.48; 3.18 | 0.38; 0.39 | 70.3; 76.4 | 0.50 |
| it received, MB/s | 7.66; 7.99 | 1.09; 1.19 | 0.51; 0.53 | 5.40; 13.6 | 3.83 |
| over its loopback, MB/s | 7.83; 8.17 | 1.91; 1.93 | 0.65; 0.68 | 5.61; 13.8 | 3.99 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.98 | 33.0 | 5.90; 43.9 |
| Signer | `syncing` | 82 | 0.91 | 21.6 | 2.04; 16.8 |
| Signer | `turn` | 82 | 1.23 | 212 | 17.4; 81.1 |
| Signer | `signing` | 3 | 258 | 463 | 49.6; 63.0 |
| Signer | `background_turn` | 80 | 3.58 | 111 | 30.6; 52.2 |
| Signer | `background_signing` | 80 | 331 | 863 | 43.5; 69.5 |
| Signer | `submission` | 82 | 16.0 | 77.6 | 16.5; 50.0 |
| Replica | `admission` | 5 | 0.38 | 3.45 | 4.76; 9.56 |
| Replica | `proposal` | 1 | 28.8 | 356 | 37.7 |
| Replica | `votes` | 5 | 167 | 318 | 98.9; 99.1 |
| Replica | `delivery` | 5 | 0.68 | 6.21 | 1.44; 3.47 |
| Replica | `applying` | 5 | 2.69 | 14.7 | 5.11; 8.86 |
| Gateway | `intake` | 4 | 0.21 | 6.82 | 3.11; 3.56 |
| Gateway | `decision` | 4 | 425 | 592 | 99.7; 99.8 |
| Gateway | `applying` | 4 | 2.55 | 6.47 | 4.47; 5.30 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s52 (west) | It was 114 ms after the median, and had the block 49.2 ms after it. *A slower machine:* % stolen, 41.9 against 0.85 |
| posted its verdict | s103 (europe) | It was 114 ms after the median, and had the block 109 ms after it. *A slower machine:* % stolen, 32.5 against 0.85 |
| proved its share | s52 (west) | It was 117 ms after the median, and had the block 72.1 ms after it. *A slower machine:* % stolen, 38.0 against 0.77 |
| read the activation | s1 (east) | It was 84.5 ms after the median, and had the block 84.5 ms after it. *A slower machine:* % stolen, 69.0 against 0.85 |
| its last sweep was taken, from activation | s33 (europe) | It was 645 ms after the median. Its machine was like the others |
| answering for payouts | s75 (south) | It was last for 136 of 388. Its median answer took it 0.43 ms, against 4.64. *A slower machine:* threads that waited, 0.88 against 0.11 |
| answering for payouts | s63 (europe) | It was last for 23 of 388. Its median answer took it 0.45 ms, against 4.64. *A slower machine:* threads that waited, 1.01 against 0.11 |
| answering for payouts | s35 (south) | It was last for 19 of 388. Its median answer took it 0.56 ms, against 4.64. *A slower machine:* threads that waited, 0.88 against 0.11 |
| answering for sweeps | s44 (asia) | It was last for 229 of 2971. Its median answer took it 7.42 ms, against 3.53. *The way there and back* |
| answering for sweeps | s8 (europe) | It was last for 185 of 2971. Its median answer took it 9.46 ms, against 3.53. Its machine was like the others |
| answering for sweeps | s39 (asia) | It was last for 182 of 2971. Its median answer took it 5.63 ms, against 3.53. *A slower machine:* % stolen, 11.5 against 1.08 |
| the slowest 1% of requests |  | They waited 265 ms more than the typical: 88.4 in "its batch waits for a block", 40.0 in "until the answers are in", 39.6 in "earlier payouts are taken" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 454 | 14.3 | 37 kB by b2 (west) | 181 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 189 | 43.8 | 0 kB by b2 (west) | -232 |  |
| 180 | 55.2 | 12 kB by b2 (west) | -222 |  |
| 176 | 55.4 | 2 kB by b2 (west) | -253 |  |
| 173 | 14.8 | 42 kB by b2 (west) | -97.6 |  |
| 172 | 33.8 | 0 kB by b2 (west) | -227 |  |
