# Where the time went in the handover to epoch 1

Clocks were up to 61.1 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 173 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 1079 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1984 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 2.25 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 33.2 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 33.2 | 12.2 | the 2000 s that signers computed, on their 164 processors |
| The handover, s | 67.4 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 452 | 469 | 5 | 724 | 862 | 80.3 | 726 |
| 5 | 33.6 | 34.2 | 5 | 708 | 886 | 70.4 | 20988 |
| 10 | 34 | 32.4 | 5.40 | 734 | 1781 | 157 | 18117 |
| 15 | 228 | 227 | 3.20 | 1497 | 1983 | 899 | 5181 |
| 20 | 29.4 | 28.6 | 3.60 | 1174 | 1349 | 162 | 17556 |
| 25 | 27.6 | 27.2 | 3.60 | 1155 | 1306 | 68.2 | 17325 |
| 30 | 53.8 | 55 | 3.80 | 1220 | 1459 | 353 | 15563 |
| 35 | 40.2 | 41.4 | 3.80 | 1147 | 1267 | 170 | 2230 |
| 40 | 49.2 | 47.4 | 3.80 | 1150 | 1373 | 282 | 0 |
| 45 | 44 | 26.6 | 4 | 1230 | 1496 | 347 | 0 |
| 50 | 53.2 | 71.2 | 4.20 | 1186 | 1392 | 84.6 | 4.40 |
| 55 | 33.8 | 25.8 | 3.80 | 1216 | 1398 | 344 | 0 |
| 60 | 64.6 | 62.6 | 3.91 | 1149 | 1323 | 199 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.40 | 0.45 | 0.53 | 0.08 |
| posted its verdict | 100 | 1.23 | 1.39 | 1.42 | 0.03 |
| proved its share | 100 | 2.06 | 2.10 | 2.12 | 0.02 |
| read the activation | 103 | 2.63 | 2.69 | 2.71 | 0.02 |
| its last sweep was taken, from activation | 80 | 32.4 | 33.3 | 33.5 | 0.25 |
| the same for all coins | 488456 | 19.0 | 30.4 | 51.8 | 21.5 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 618 | 677 | 677 | 0 |
| a signer has synced it | 82 | 629 | 682 | 695 | 12.7 |
| a member has answered for a payout, from the session's opening | 66 | 153 | 209 | 214 | 4.82 |
| the same for a sweep | 66 | 226 | 292 | 414 | 121 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 505 | 685 |
| in that one's queue, and for nonces | 2441 | 1951 |
| earlier parts, and sessions that failed | 105 | 7.51 |
| until the last part's answers are in | 668 | 604 |
| added up | 24.1 | 16.4 |
| submitted and taken | 33.6 | 29.2 |

## Single requests

These are means in ms, over the middle fifth of the 5875 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.22 | 1.20 |
| to a gateway | 58.7 | 79.0 |
| in the gateway | 0.45 | 592 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 4.64 | 21.7 |
| admitted | 0.86 | 2.04 |
| until a proposal that holds | 28.1 | 107 |
| its batch waits for a block | 70.2 | 46.9 |
| notarized | 313 | 345 |
| final | 189 | 255 |
| delivered to the coordinator | 4.37 | 3.25 |
| applied | 2.86 | 8.35 |
| synced | 1.29 | 1.14 |
| earlier payouts are taken | 117 | 211 |
| until a session opens | 0.04 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 229 | 246 |
| added up | 0.13 | 0.12 |
| until it is submitted | 2.03 | 1.79 |
| Bitcoin's node takes it | 14.7 | 13.6 |
| **all stages** | 1038 | 1935 |
| **the measured wait** | 1036 | 1933 |
| unexplained | -2.31 (-0.2%) | -1.76 (-0.1%) |

## What the machines did

This is for the 30.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.71; 0.84 | 0.58; 0.60 | 0.34; 0.41 | 0.48; 0.53 | 0.47 |
| its threads waited for one | 0.34; 1.29 | 0.32; 0.41 | 0.05; 0.16 | 0.25; 0.42 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 48.4; 59.3 | 37.3; 41.5 | 13.6; 17.1 | 23.8; 34.3 | 10.7 |
| stolen by other tenants, % | 2.56; 55.4 | 2.17; 6.19 | 4.31; 20.7 | 1.23; 8.44 | 13.5 |
| waiting for a disk, % | 0.18; 0.46 | 0.36; 0.43 | 0; 0.01 | 0.05; 0.07 | 0.05 |
| idle, % | 47.0; 86.3 | 57.0; 60.4 | 79.7; 84.8 | 74.1; 87.3 | 75.7 |
| its disk was busy, % | 1.01; 7.75 | 3.08; 3.50 | 0.01; 0.02 | 0.22; 0.37 | 0.95 |
| it sent, MB/s | 4.47; 4.93 | 3.10; 3.52 | 0.28; 0.31 | 64.0; 67.6 | 0.41 |
| it received, MB/s | 7.43; 7.85 | 1.17; 1.20 | 0.55; 0.73 | 4.45; 11.7 | 3.10 |
| over its loopback, MB/s | 7.53; 7.96 | 1.86; 1.94 | 0.61; 0.80 | 4.56; 11.8 | 3.16 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.35 | 23.4 | 6.54; 22.5 |
| Signer | `syncing` | 82 | 1.07 | 13.2 | 2.41; 16.6 |
| Signer | `turn` | 82 | 1.13 | 277 | 18.0; 65.9 |
| Signer | `signing` | 3 | 354 | 576 | 14.9; 66.1 |
| Signer | `background_turn` | 80 | 6.80 | 251 | 43.8; 64.2 |
| Signer | `background_signing` | 80 | 658 | 1337 | 72.5; 84.1 |
| Signer | `submission` | 82 | 16.3 | 75.8 | 11.3; 20.0 |
| Replica | `admission` | 5 | 0.48 | 3.37 | 5.57; 6.32 |
| Replica | `proposal` | 1 | 37.5 | 501 | 39.2 |
| Replica | `votes` | 5 | 486 | 688 | 98.7; 98.8 |
| Replica | `delivery` | 5 | 0.84 | 3.96 | 1.78; 2.10 |
| Replica | `applying` | 5 | 3.22 | 13.4 | 6.04; 6.60 |
| Gateway | `intake` | 4 | 0.32 | 709 | 6.29; 6.74 |
| Gateway | `decision` | 4 | 848 | 1438 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 2.88 | 22.2 | 5.07; 7.71 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s70 (south) | It was 131 ms after the median, and had the block 103 ms after it. *A slower machine:* % stolen, 58.0 against 0.78 |
| posted its verdict | s70 (south) | It was 192 ms after the median, and had the block 160 ms after it. *A slower machine:* % stolen, 58.0 against 0.73 |
| proved its share | s4 (asia) | It was 61.1 ms after the median, and had the block 56.8 ms after it. *A slower machine:* % stolen, 36.9 against 0.66 |
| read the activation | s70 (south) | It was 82.7 ms after the median, and had the block 82.7 ms after it. *A slower machine:* % stolen, 58.9 against 0.73 |
| its last sweep was taken, from activation | s60 (south) | It was 1121 ms after the median. Its machine was like the others |
| answering for payouts | s75 (south) | It was last for 73 of 275. Its median answer took it 0.31 ms, against 1.08. *A slower machine:* % stolen, 31.2 against 2.82 |
| answering for payouts | s65 (south) | It was last for 15 of 275. Its median answer took it 0.34 ms, against 1.08. *A slower machine:* % stolen, 13.5 against 2.82 |
| answering for payouts | s14 (asia) | It was last for 14 of 275. Its median answer took it 146 ms, against 1.08. *A slower machine:* % stolen, 14.5 against 2.82 |
| answering for sweeps | s4 (asia) | It was last for 233 of 2970. Its median answer took it 23.1 ms, against 6.47. *A slower machine:* threads that waited, 0.33 against 0.15 |
| answering for sweeps | s75 (south) | It was last for 225 of 2970. Its median answer took it 13.0 ms, against 6.47. *A slower machine:* % stolen, 31.2 against 2.82 |
| answering for sweeps | s22 (west) | It was last for 123 of 2970. Its median answer took it 97.1 ms, against 6.47. *A slower machine:* % stolen, 54.7 against 2.82 |
| the slowest 1% of requests |  | They waited 897 ms more than the typical: 592 in "in the gateway", 93.5 in "earlier payouts are taken", 78.9 in "until a proposal that holds" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 899 | 15.4 | 149 kB by b2 (west) | 360 | 0 kB by b1 (east), 0 kB by b1 (east) |
| 368 | 16.3 | 63 kB by b2 (west) | -193 |  |
| 353 | 32.2 | 0 kB by b2 (west) | -486 |  |
| 347 | 46.4 | 0 kB by b2 (west) | -486 |  |
| 344 | 58.4 | 16 kB by b2 (west) | -488 |  |
| 318 | 58.8 | 0 kB by b2 (west) | -491 |  |
