# Where the time went in the handover to epoch 1

Clocks were up to 60.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 885 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 2172 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.83 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 31.8 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 31.8 | 11.7 | the 1923 s that signers computed, on their 164 processors |
| The handover, s | 65.3 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 442 | 458 | 7 | 558 | 756 | 124 | 3630 |
| 5 | 53 | 67.2 | 6.60 | 576 | 707 | 138 | 21780 |
| 10 | 31.2 | 30.6 | 5.80 | 533 | 738 | 120 | 18579 |
| 15 | 221 | 29.4 | 6 | 1238 | 1490 | 641 | 15378 |
| 20 | 52.6 | 240 | 4 | 1250 | 1772 | 253 | 9834 |
| 25 | 29.8 | 28.8 | 4.80 | 1159 | 1658 | 444 | 17127 |
| 30 | 34 | 34.6 | 3.60 | 989 | 1536 | 286 | 11192 |
| 35 | 84.2 | 86.4 | 4.20 | 1099 | 1593 | 227 | 165 |
| 40 | 60.6 | 38.4 | 4 | 1417 | 2172 | 255 | 0 |
| 45 | 36.4 | 54.4 | 2.80 | 1075 | 1967 | 206 | 4.80 |
| 50 | 29.8 | 30.4 | 3.20 | 1196 | 1744 | 241 | 1.80 |
| 55 | 70.8 | 77 | 3.40 | 1262 | 1557 | 195 | 0 |
| 60 | 31.7 | 30.2 | 3.04 | 1209 | 2018 | 223 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.24 | 0.28 | 0.31 | 0.04 |
| posted its verdict | 100 | 0.83 | 0.84 | 0.91 | 0.07 |
| proved its share | 100 | 1.66 | 1.68 | 1.75 | 0.07 |
| read the activation | 103 | 2.05 | 2.07 | 2.08 | 0.02 |
| its last sweep was taken, from activation | 80 | 30.9 | 31.9 | 32.0 | 0.11 |
| the same for all coins | 488456 | 14.5 | 28.6 | 50.8 | 22.2 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 358 | 410 | 410 | 0 |
| a signer has synced it | 82 | 368 | 416 | 427 | 11.4 |
| a member has answered for a payout, from the session's opening | 66 | 112 | 213 | 258 | 45.1 |
| the same for a sweep | 54 | 125 | 167 | 400 | 233 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 278 | 419 |
| in that one's queue, and for nonces | 1811 | 3429 |
| earlier parts, and sessions that failed | 94.1 | 11.8 |
| until the last part's answers are in | 640 | 636 |
| added up | 20.0 | 13.7 |
| submitted and taken | 31.0 | 33.9 |

## Single requests

These are means in ms, over the middle fifth of the 5895 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.45 | 0.48 |
| to a gateway | 24.3 | 36.5 |
| in the gateway | 0.43 | 0.23 |
| deferred, and sent again | 0 | 10.9 |
| to the leader that proposes it | 6.04 | 172 |
| admitted | 1.06 | 0.52 |
| until a proposal that holds | 38.8 | 25.0 |
| its batch waits for a block | 91.7 | 805 |
| notarized | 156 | 178 |
| final | 124 | 176 |
| delivered to the coordinator | 19.1 | 65.1 |
| applied | 5.23 | 3.52 |
| synced | 1.34 | 2.26 |
| earlier payouts are taken | 142 | 42.5 |
| until a session opens | 0.22 | 0.63 |
| sessions that did not finish first | 0.02 | 0 |
| until the answers are in | 226 | 475 |
| added up | 0.14 | 0.16 |
| until it is submitted | 2.41 | 4.93 |
| Bitcoin's node takes it | 15.1 | 14.3 |
| **all stages** | 855 | 2012 |
| **the measured wait** | 853 | 2010 |
| unexplained | -2.53 (-0.3%) | -2.14 (-0.1%) |

## What the machines did

This is for the 28.6 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.71; 0.84 | 0.52; 0.58 | 0.34; 0.44 | 0.50; 0.53 | 0.46 |
| its threads waited for one | 0.29; 0.74 | 0.23; 0.34 | 0.03; 0.35 | 0.22; 0.33 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 48.5; 57.8 | 35.1; 38.1 | 13.6; 18.9 | 25.9; 33.5 | 10.1 |
| stolen by other tenants, % | 2.98; 41.2 | 1.45; 1.65 | 1.21; 35.9 | 1.74; 2.66 | 1.84 |
| waiting for a disk, % | 0.17; 0.43 | 0.29; 0.34 | 0; 0.01 | 0.04; 0.07 | 0.03 |
| idle, % | 47.2; 79.3 | 63.1; 67.8 | 81.4; 86.3 | 71.9; 87.2 | 88.0 |
| its disk was busy, % | 0.92; 4.36 | 2.55; 2.88 | 0; 0.03 | 0.25; 0.42 | 0.50 |
| it sent, MB/s | 4.56; 5.12 | 2.54; 2.71 | 0.30; 0.32 | 66.5; 72.2 | 0.41 |
| it received, MB/s | 7.64; 8.21 | 1.08; 1.14 | 0.44; 0.54 | 4.62; 12.3 | 3.54 |
| over its loopback, MB/s | 7.74; 8.33 | 1.71; 1.79 | 0.51; 0.61 | 4.93; 12.3 | 3.62 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.74 | 20.9 | 6.75; 15.1 |
| Signer | `syncing` | 82 | 1.07 | 8.27 | 2.24; 8.66 |
| Signer | `turn` | 82 | 2.14 | 568 | 41.2; 75.9 |
| Signer | `signing` | 3 | 314 | 1040 | 50.6; 51.2 |
| Signer | `background_turn` | 80 | 5.66 | 205 | 39.2; 76.2 |
| Signer | `background_signing` | 80 | 659 | 1264 | 71.6; 85.1 |
| Signer | `submission` | 82 | 15.6 | 66.8 | 13.7; 16.9 |
| Replica | `admission` | 5 | 0.43 | 2.84 | 5.38; 6.51 |
| Replica | `proposal` | 1 | 31.0 | 578 | 27.6 |
| Replica | `votes` | 5 | 173 | 499 | 98.6; 98.8 |
| Replica | `delivery` | 5 | 0.83 | 5.95 | 1.81; 2.09 |
| Replica | `applying` | 5 | 3.41 | 14.3 | 6.34; 6.81 |
| Gateway | `intake` | 4 | 0.26 | 74.1 | 3.53; 5.90 |
| Gateway | `decision` | 4 | 351 | 804 | 99.8; 99.9 |
| Gateway | `applying` | 4 | 3.15 | 23.4 | 5.19; 10.9 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s4 (asia) | It was 77.4 ms after the median, and had the block 66.5 ms after it. *A slower machine:* % stolen, 22.5 against 1.47 |
| posted its verdict | s89 (asia) | It was 87.4 ms after the median, and had the block 56.4 ms after it. *A slower machine:* % stolen, 43.9 against 1.59 |
| proved its share | s83 (europe) | It was 83.0 ms after the median, and had the block 48.5 ms after it. *A slower machine:* % stolen, 29.9 against 1.53 |
| read the activation | s89 (asia) | It was 33.0 ms after the median, and had the block 33.0 ms after it. *A slower machine:* % stolen, 43.3 against 1.53 |
| its last sweep was taken, from activation | s60 (south) | It was 1065 ms after the median. Its machine was like the others |
| answering for payouts | s70 (south) | It was last for 20 of 292. Its median answer took it 111 ms, against 12.8. *A slower machine:* % stolen, 29.1 against 2.47 |
| answering for payouts | s67 (west) | It was last for 15 of 292. Its median answer took it 111 ms, against 12.8. *A slower machine:* % stolen, 24.7 against 2.47 |
| answering for payouts | s4 (asia) | It was last for 11 of 292. Its median answer took it 119 ms, against 12.8. *A slower machine:* % stolen, 14.8 against 2.47 |
| answering for sweeps | s67 (west) | It was last for 92 of 2971. Its median answer took it 52.6 ms, against 5.55. *A slower machine:* % stolen, 24.7 against 2.47 |
| answering for sweeps | s4 (asia) | It was last for 85 of 2971. Its median answer took it 7.47 ms, against 5.55. *A slower machine:* % stolen, 14.8 against 2.47 |
| answering for sweeps | s70 (south) | It was last for 77 of 2971. Its median answer took it 9.35 ms, against 5.55. *A slower machine:* % stolen, 29.1 against 2.47 |
| the slowest 1% of requests |  | They waited 1157 ms more than the typical: 713 in "its batch waits for a block", 249 in "until the answers are in", 166 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 641 | 19.1 | 90 kB by b2 (west) | 336 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 444 | 28.6 | 0 kB by b2 (west) | -233 |  |
| 286 | 34.5 | 0 kB by b2 (west) | -237 |  |
| 256 | 32.2 | 11 kB by b2 (west) | -331 |  |
| 255 | 43.6 | 6 kB by b2 (west) | -219 |  |
| 253 | 23.7 | 0 kB by b2 (west) | -236 |  |
