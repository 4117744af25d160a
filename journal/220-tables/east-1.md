# Where the time went in the handover to epoch 1

Clocks were up to 66.2 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.9 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 594 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 925 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.70 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.5 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.5 | 11.3 | the 1847 s that signers computed, on their 164 processors |
| The handover, s | 61.6 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 462 | 464 | 8.20 | 432 | 523 | 86.3 | 7821 |
| 5 | 93.4 | 77.4 | 7.80 | 408 | 512 | 117 | 26169 |
| 10 | 257 | 113 | 6.40 | 668 | 830 | 416 | 11517 |
| 15 | 47.6 | 190 | 6.20 | 632 | 759 | 154 | 13860 |
| 20 | 67.2 | 84 | 6.20 | 628 | 719 | 107 | 19932 |
| 25 | 34.4 | 31.4 | 6 | 639 | 785 | 111 | 17010 |
| 30 | 35 | 37 | 6.40 | 621 | 712 | 163 | 1374 |
| 35 | 70.6 | 69.4 | 6.40 | 623 | 737 | 155 | 0 |
| 40 | 115 | 93.4 | 6.20 | 696 | 920 | 223 | 0.40 |
| 45 | 79.8 | 104 | 6.60 | 664 | 776 | 172 | 3.80 |
| 50 | 71.2 | 69.6 | 6.40 | 654 | 746 | 201 | 0 |
| 55 | 67.7 | 67.7 | 6.25 | 712 | 873 | 141 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.24 | 0.25 | 0.32 | 0.07 |
| posted its verdict | 100 | 0.77 | 0.80 | 1.23 | 0.43 |
| proved its share | 100 | 1.58 | 1.59 | 1.62 | 0.03 |
| read the activation | 103 | 1.93 | 1.94 | 1.96 | 0.03 |
| its last sweep was taken, from activation | 80 | 27.8 | 28.4 | 28.6 | 0.22 |
| the same for all coins | 488436 | 15.5 | 25.7 | 46.9 | 21.2 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 317 | 346 | 346 | 0 |
| a signer has synced it | 82 | 331 | 353 | 373 | 19.4 |
| a member has answered for a payout, from the session's opening | 66 | 78.2 | 104 | 113 | 8.69 |
| the same for a sweep | 66 | 137 | 192 | 288 | 95.6 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 264 | 334 |
| in that one's queue, and for nonces | 1025 | 968 |
| earlier parts, and sessions that failed | 62.5 | 4.30 |
| until the last part's answers are in | 420 | 350 |
| added up | 29.0 | 17.8 |
| submitted and taken | 37.6 | 52.5 |

## Single requests

These are means in ms, over the middle fifth of the 7110 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.80 | 1.26 |
| to a gateway | 33.4 | 38.0 |
| in the gateway | 0.46 | 0.44 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.22 | 10.1 |
| admitted | 1.09 | 0.61 |
| until a proposal that holds | 25.8 | 30.4 |
| its batch waits for a block | 22.1 | 91.2 |
| notarized | 173 | 215 |
| final | 103 | 179 |
| delivered to the coordinator | 5.41 | 31.8 |
| applied | 6.14 | 3.68 |
| synced | 2.06 | 1.32 |
| earlier payouts are taken | 58.2 | 67.7 |
| until a session opens | 0.16 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 133 | 185 |
| added up | 0.15 | 0.12 |
| until it is submitted | 2.78 | 2.08 |
| Bitcoin's node takes it | 14.8 | 14.1 |
| **all stages** | 588 | 872 |
| **the measured wait** | 585 | 870 |
| unexplained | -2.65 (-0.5%) | -1.91 (-0.2%) |

## What the machines did

This is for the 25.7 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.79; 0.88 | 0.50; 0.64 | 0.34; 0.37 | 0.57; 0.69 | 0.56 |
| its threads waited for one | 0.34; 1.23 | 0.30; 0.34 | 0.03; 0.03 | 0.29; 0.91 | 0.04 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.2; 59.1 | 34.4; 38.7 | 12.6; 14.3 | 30.1; 36.8 | 12.2 |
| stolen by other tenants, % | 1.93; 51.6 | 1.02; 6.56 | 0.76; 2.62 | 1.35; 33.7 | 9.70 |
| waiting for a disk, % | 0.18; 0.46 | 0.33; 0.42 | 0; 0 | 0.04; 0.08 | 0.06 |
| idle, % | 44.2; 85.0 | 64.0; 66.5 | 85.5; 86.6 | 65.8; 86.3 | 78.0 |
| its disk was busy, % | 0.93; 8.56 | 2.79; 3.29 | 0; 0 | 0.31; 0.88 | 0.93 |
| it sent, MB/s | 5.09; 5.64 | 2.79; 3.49 | 0.36; 0.41 | 68.5; 75.1 | 0.55 |
| it received, MB/s | 8.37; 9.01 | 1.10; 1.18 | 0.43; 0.51 | 5.27; 19.7 | 3.90 |
| over its loopback, MB/s | 8.49; 9.14 | 1.75; 1.85 | 0.50; 0.58 | 5.42; 12.4 | 4.00 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.69 | 18.2 | 7.40; 23.1 |
| Signer | `syncing` | 82 | 1.08 | 9.24 | 2.41; 15.0 |
| Signer | `turn` | 82 | 0.76 | 140 | 15.0; 53.6 |
| Signer | `signing` | 3 | 184 | 304 | 25.4; 62.8 |
| Signer | `background_turn` | 80 | 9.13 | 249 | 51.5; 66.3 |
| Signer | `background_signing` | 80 | 420 | 850 | 54.9; 69.9 |
| Signer | `submission` | 82 | 17.2 | 111 | 16.4; 32.8 |
| Replica | `admission` | 5 | 0.48 | 2.86 | 6.03; 7.40 |
| Replica | `proposal` | 1 | 28.4 | 139 | 38.1 |
| Replica | `votes` | 5 | 246 | 346 | 99.4; 99.5 |
| Replica | `delivery` | 5 | 0.81 | 2.87 | 1.67; 1.92 |
| Replica | `applying` | 5 | 3.46 | 10.3 | 6.72; 7.41 |
| Gateway | `intake` | 4 | 0.24 | 7.03 | 4.02; 4.12 |
| Gateway | `decision` | 4 | 373 | 574 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 2.90 | 8.44 | 5.37; 5.63 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s89 (asia) | It was 85.1 ms after the median, and had the block 72.1 ms after it. *A slower machine:* % stolen, 59.1 against 0.45 |
| posted its verdict | s9 (asia) | It was 452 ms after the median, and had the block 240 ms after it. *A slower machine:* % stolen, 64.0 against 0.46 |
| proved its share | s89 (asia) | It was 44.7 ms after the median, and had the block 31.8 ms after it. *A slower machine:* % stolen, 58.0 against 0.68 |
| read the activation | s89 (asia) | It was 38.0 ms after the median, and had the block 38.0 ms after it. *A slower machine:* % stolen, 58.0 against 0.73 |
| its last sweep was taken, from activation | s67 (west) | It was 826 ms after the median. *A slower machine:* % stolen, 25.0 against 1.52 |
| answering for payouts | s50 (south) | It was last for 91 of 407. Its median answer took it 0.36 ms, against 0.76. *A slower machine:* % stolen, 22.6 against 1.61 |
| answering for payouts | s10 (south) | It was last for 66 of 407. Its median answer took it 0.37 ms, against 0.76. *A slower machine:* % stolen, 16.0 against 1.61 |
| answering for payouts | s89 (asia) | It was last for 29 of 407. Its median answer took it 75.7 ms, against 0.76. *A slower machine:* % stolen, 51.9 against 1.61 |
| answering for sweeps | s79 (asia) | It was last for 157 of 2971. Its median answer took it 17.3 ms, against 8.87. *A slower machine:* % stolen, 23.0 against 1.61 |
| answering for sweeps | s50 (south) | It was last for 141 of 2971. Its median answer took it 14.7 ms, against 8.87. *A slower machine:* % stolen, 22.6 against 1.61 |
| answering for sweeps | s89 (asia) | It was last for 126 of 2971. Its median answer took it 39.9 ms, against 8.87. *A slower machine:* % stolen, 51.9 against 1.61 |
| the slowest 1% of requests |  | They waited 285 ms more than the typical: 75.6 in "final", 69.1 in "its batch waits for a block", 52.7 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 416 | 13.9 | 1 kB by b2 (west) | 88.4 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 223 | 43.6 | 17 kB by b2 (west) | -281 |  |
| 205 | 43.4 | 2 kB by b2 (west) | -247 |  |
| 201 | 52.5 | 17 kB by b2 (west) | -237 |  |
| 172 | 45.6 | 7 kB by b2 (west) | -252 |  |
| 172 | 49.7 | 0 kB by b2 (west) | -235 |  |
