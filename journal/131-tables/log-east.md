# Where the time went in the handover to epoch 1

Clocks were up to 50.9 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.4 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 655 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1369 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.90 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 60.3 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 60.3 | 10.7 | the 1753 s that signers computed, on their 164 processors |
| The handover, s | 73.5 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 432 | 432 | 4.60 | 562 | 711 | 64.1 | 3333 |
| 5 | 33.6 | 34.2 | 4.20 | 552 | 987 | 61.5 | 8679 |
| 10 | 53 | 51.6 | 5 | 493 | 708 | 68.8 | 9075 |
| 15 | 30.6 | 32.8 | 5 | 517 | 727 | 66.5 | 9504 |
| 20 | 238 | 234 | 3.80 | 1048 | 1336 | 530 | 4554 |
| 25 | 134 | 120 | 4 | 682 | 853 | 81.1 | 7095 |
| 30 | 29.2 | 45.2 | 3.80 | 698 | 913 | 106 | 10197 |
| 35 | 58.8 | 52.6 | 3.80 | 714 | 926 | 151 | 8778 |
| 40 | 40.2 | 47 | 3.80 | 756 | 973 | 163 | 8151 |
| 45 | 40.2 | 38.2 | 3.60 | 722 | 968 | 109 | 6666 |
| 50 | 37.8 | 37.8 | 3.60 | 722 | 973 | 194 | 8906 |
| 55 | 108 | 109 | 3.60 | 751 | 1009 | 150 | 8610 |
| 60 | 24.6 | 25 | 3.80 | 712 | 905 | 85.6 | 4158 |
| 65 | 30.6 | 28 | 3.60 | 771 | 965 | 192 | 0 |
| 70 | 32.0 | 32.5 | 3.71 | 693 | 861 | 150 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.26 | 0.29 | 0.34 | 0.05 |
| posted its verdict | 100 | 0.81 | 0.86 | 1.33 | 0.48 |
| proved its share | 100 | 1.67 | 1.71 | 1.83 | 0.12 |
| read the activation | 103 | 2.13 | 2.16 | 2.53 | 0.37 |
| its last sweep was taken, from activation | 80 | 59.2 | 60.3 | 60.4 | 0.11 |
| the same for all coins | 488529 | 31.2 | 54.9 | 61.8 | 6.94 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 326 | 358 | 358 | 0 |
| a signer has synced it | 82 | 337 | 364 | 391 | 26.6 |
| a member has answered for a payout, from the session's opening | 66 | 58.0 | 87.1 | 96.2 | 9.05 |
| the same for a sweep | 66 | 107 | 141 | 648 | 507 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 287 | 333 |
| in that one's queue, and for nonces | 7429 | 18426 |
| earlier parts, and sessions that failed | 101 | 0 |
| until the last part's answers are in | 804 | 661 |
| added up | 26.4 | 22.7 |
| submitted and taken | 46.8 | 41.5 |

## Single requests

These are means in ms, over the middle fifth of the 6567 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.33 | 0.29 |
| to a gateway | 23.6 | 33.0 |
| in the gateway | 0.24 | 0.23 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 8.16 | 6.95 |
| admitted | 2.19 | 3.70 |
| until a proposal that holds | 15.6 | 238 |
| its batch waits for a block | 115 | 161 |
| notarized | 158 | 179 |
| final | 107 | 103 |
| delivered to the coordinator | 12.8 | 7.43 |
| applied | 1.57 | 4.22 |
| synced | 1.05 | 1.25 |
| earlier payouts are taken | 7.19 | 355 |
| until a session opens | 0.78 | 1.21 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 176 | 181 |
| added up | 0.10 | 0.12 |
| until it is submitted | 8.65 | 2.63 |
| Bitcoin's node takes it | 27.1 | 32.4 |
| **all stages** | 665 | 1311 |
| **the measured wait** | 657 | 1302 |
| unexplained | -8.81 (-1.3%) | -8.91 (-0.7%) |

## What the machines did

This is for the 54.9 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.31; 0.49 | 0.44; 0.49 | 0.23; 0.35 | 0.27; 0.52 | 0.41 |
| its threads waited for one | 0.12; 0.97 | 1.78; 2.04 | 0.08; 0.26 | 0.08; 1.34 | 0.01 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 24.9; 37.5 | 60.6; 67.6 | 19.4; 30.6 | 12.1; 20.3 | 11.8 |
| stolen by other tenants, % | 9.46; 61.9 | 15.5; 28.1 | 0.81; 4.85 | 3.81; 60.0 | 1.96 |
| waiting for a disk, % | 0.39; 0.71 | 0.78; 1.32 | 0; 0.01 | 0.03; 0.12 | 0.03 |
| idle, % | 64.9; 87.7 | 23.6; 27.9 | 72.1; 83.2 | 77.3; 87.2 | 86.2 |
| its disk was busy, % | 2.18; 12.0 | 7.56; 11.9 | 0.01; 0.02 | 0.20; 2.00 | 0.42 |
| it sent, MB/s | 3.86; 4.24 | 2.33; 2.82 | 0.61; 0.74 | 36.7; 38.8 | 2.86 |
| it received, MB/s | 3.86; 4.24 | 1.39; 2.25 | 0.61; 0.74 | 2.62; 5.65 | 2.86 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 0.49 | 7.59 | 2.38; 8.04 |
| Signer | `syncing` | 82 | 0.87 | 17.1 | 4.55; 26.9 |
| Signer | `turn` | 82 | 0.22 | 70 | 3.18; 11.1 |
| Signer | `signing` | 6 | 207 | 342 | 10.8; 45.0 |
| Signer | `background_turn` | 80 | 2.62 | 517 | 14.3; 89.8 |
| Signer | `background_signing` | 80 | 759 | 1851 | 50.1; 63.2 |
| Signer | `submission` | 82 | 20.1 | 175 | 9.77; 31.2 |
| Replica | `admission` | 5 | 1.05 | 25.1 | 14.2; 15.5 |
| Replica | `proposal` | 1 | 15.6 | 263 | 41.9 |
| Replica | `votes` | 5 | 261 | 384 | 100.0; 100.0 |
| Replica | `delivery` | 5 | 2.01 | 21.1 | 10.4; 12.1 |
| Replica | `applying` | 5 | 0.90 | 18.0 | 6.89; 8.37 |
| Gateway | `intake` | 4 | 0.18 | 8.36 | 1.91; 3.76 |
| Gateway | `decision` | 4 | 461 | 766 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 0.46 | 4.91 | 1.90; 3.55 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s89 (asia) | It was 75.9 ms after the median, and had the block 61.6 ms after it. *A slower machine:* % stolen, 47.8 against 5.04 |
| posted its verdict | s25 (south) | It was 524 ms after the median, and had the block 348 ms after it. *A slower machine:* % stolen, 65.0 against 4.92 |
| proved its share | s93 (europe) | It was 154 ms after the median, and had the block 83.0 ms after it. *A slower machine:* % stolen, 45.0 against 4.84 |
| read the activation | s25 (south) | It was 397 ms after the median, and had the block 397 ms after it. *A slower machine:* % stolen, 67.6 against 5.60 |
| its last sweep was taken, from activation | s34 (asia) | It was 1203 ms after the median. Its machine was like the others |
| answering for payouts | s5 (south) | It was last for 28 of 294. Its median answer took it 0.32 ms, against 0.22. *A slower machine:* % stolen, 44.4 against 7.25 |
| answering for payouts | s20 (south) | It was last for 21 of 294. Its median answer took it 0.22 ms, against 0.22. *A slower machine:* % stolen, 34.0 against 7.25 |
| answering for payouts | s70 (south) | It was last for 18 of 294. Its median answer took it 0.23 ms, against 0.22. *A slower machine:* % stolen, 20.0 against 7.25 |
| answering for sweeps | s77 (west) | It was last for 641 of 2962. Its median answer took it 288 ms, against 2.64. *A slower machine:* % stolen, 39.8 against 7.25 |
| answering for sweeps | s5 (south) | It was last for 590 of 2962. Its median answer took it 218 ms, against 2.64. *A slower machine:* % stolen, 44.4 against 7.25 |
| answering for sweeps | s48 (europe) | It was last for 299 of 2962. Its median answer took it 5.24 ms, against 2.64. *A slower machine:* % stolen, 27.1 against 7.25 |
| the slowest 1% of requests |  | They waited 645 ms more than the typical: 348 in "earlier payouts are taken", 222 in "until a proposal that holds", 46.1 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 530 | 21.9 | 0 kB by b1 (east) | -206 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 194 | 53.7 | 12 kB by b2 (west) | -209 |  |
| 192 | 66.1 | 0 kB by b2 (west) | -269 |  |
| 189 | 68.2 | 4 kB by b2 (west) | -279 |  |
| 185 | 22.4 | 48 kB by b2 (west) | -97.1 |  |
| 176 | 53.4 | 4 kB by b2 (west) | -333 |  |
