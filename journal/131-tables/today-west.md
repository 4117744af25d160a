# Where the time went in the handover to epoch 1

Clocks were up to 78.4 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 768 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 2779 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 3.79 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 52.8 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 52.8 | 8.63 | the 1415 s that signers computed, on their 164 processors |
| The handover, s | 69.1 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 506 | 393 | 2.80 | 743 | 2779 | 2005 | 0 |
| 5 | 48.8 | 180 | 4 | 548 | 829 | 221 | 9405 |
| 10 | 96.4 | 97.6 | 4.20 | 583 | 788 | 217 | 8811 |
| 15 | 30.2 | 29.6 | 4 | 565 | 846 | 186 | 9603 |
| 20 | 262 | 58 | 3.40 | 1205 | 1785 | 1146 | 6138 |
| 25 | 32 | 234 | 2.80 | 794 | 1124 | 399 | 4620 |
| 30 | 32.4 | 36.2 | 2.60 | 750 | 1159 | 429 | 9438 |
| 35 | 35.2 | 30.8 | 2.60 | 780 | 1130 | 377 | 10428 |
| 40 | 35.4 | 38.6 | 2.80 | 765 | 1046 | 377 | 12276 |
| 45 | 26.6 | 24.8 | 2.60 | 754 | 1063 | 415 | 11814 |
| 50 | 27.2 | 27.8 | 2.80 | 743 | 1061 | 404 | 11544 |
| 55 | 27.2 | 25.2 | 2.60 | 738 | 1159 | 431 | 3630 |
| 60 | 60.8 | 37 | 3 | 834 | 1201 | 525 | 0 |
| 65 | 50.7 | 58.0 | 1.89 | 1130 | 1730 | 1019 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.24 | 0.25 | 0.35 | 0.10 |
| posted its verdict | 100 | 2.73 | 2.77 | 3.04 | 0.27 |
| proved its share | 100 | 3.50 | 3.52 | 3.81 | 0.29 |
| read the activation | 103 | 4.04 | 4.07 | 4.11 | 0.05 |
| its last sweep was taken, from activation | 80 | 52.0 | 52.8 | 52.9 | 0.12 |
| the same for all coins | 488535 | 31.6 | 48.4 | 54.6 | 6.20 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 275 | 336 | 336 | 0 |
| a signer has synced it | 82 | 311 | 352 | 384 | 31.9 |
| a member has answered for a payout, from the session's opening | 66 | 51.6 | 87.4 | 99.8 | 12.4 |
| the same for a sweep | 66 | 106 | 139 | 428 | 289 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 286 | 359 |
| in that one's queue, and for nonces | 6224 | 8341 |
| earlier parts, and sessions that failed | 139 | 1.55 |
| until the last part's answers are in | 661 | 563 |
| added up | 23.1 | 20.4 |
| submitted and taken | 31.4 | 26.4 |

## Single requests

These are means in ms, over the middle fifth of the 6315 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.69 | 0.68 |
| to a gateway | 4.16 | 4.95 |
| in the gateway | 0.69 | 0.14 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 31.2 | 6.84 |
| admitted | 0.73 | 0.62 |
| until a proposal that holds | 143 | 1728 |
| its batch waits for a block | 102 | 426 |
| notarized | 165 | 121 |
| final | 101 | 71.1 |
| delivered to the coordinator | 10.6 | 50.4 |
| applied | 4.96 | 20.6 |
| synced | 2.45 | 3.59 |
| earlier payouts are taken | 11.9 | 141 |
| until a session opens | 0.63 | 0.38 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 190 | 183 |
| added up | 0.11 | 0.15 |
| until it is submitted | 2.96 | 3.12 |
| Bitcoin's node takes it | 15.3 | 15.0 |
| **all stages** | 787 | 2776 |
| **the measured wait** | 785 | 2774 |
| unexplained | -2.35 (-0.3%) | -2.65 (-0.1%) |

## What the machines did

This is for the 48.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.29; 0.46 | 0.25; 0.28 | 0.17; 0.21 | 0.30; 0.40 | 0.34 |
| its threads waited for one | 0.09; 0.55 | 0.64; 1.31 | 0.16; 0.23 | 0.08; 0.29 | 0 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 23.3; 37.0 | 32.7; 38.6 | 16.7; 22.9 | 13.4; 17.7 | 9.78 |
| stolen by other tenants, % | 8.06; 48.9 | 11.2; 39.2 | 12.3; 23.3 | 6.26; 25.2 | 7.81 |
| waiting for a disk, % | 0.07; 0.18 | 0.54; 0.81 | 0; 0 | 0.03; 0.06 | 0.04 |
| idle, % | 67.5; 92.2 | 49.7; 59.9 | 60.0; 86.6 | 75.1; 93.5 | 82.4 |
| its disk was busy, % | 0.36; 1.86 | 5.17; 10.6 | 0; 0.02 | 0.29; 0.64 | 0.61 |
| it sent, MB/s | 4.31; 4.62 | 1.66; 1.91 | 0.35; 0.42 | 40.6; 44.0 | 2.05 |
| it received, MB/s | 4.31; 4.62 | 0.58; 0.59 | 0.35; 0.42 | 2.78; 5.95 | 2.05 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.19 | 22.1 | 1.43; 4.63 |
| Signer | `syncing` | 82 | 1.01 | 20.3 | 0.77; 3.86 |
| Signer | `turn` | 82 | 0.23 | 52.3 | 2.77; 5.92 |
| Signer | `signing` | 6 | 191 | 273 | 7.71; 44.7 |
| Signer | `background_turn` | 80 | 2.43 | 308 | 16.0; 68.0 |
| Signer | `background_signing` | 80 | 540 | 1622 | 48.4; 58.9 |
| Signer | `submission` | 82 | 19.9 | 82.7 | 9.06; 14.9 |
| Replica | `admission` | 5 | 0.58 | 12.3 | 7.64; 13.3 |
| Replica | `proposal` | 2 | 112 | 750 | 39.8; 45.7 |
| Replica | `votes` | 5 | 191 | 361 | 87.2; 96.4 |
| Replica | `delivery` | 5 | 2.53 | 26.0 | 1.68; 3.28 |
| Replica | `applying` | 5 | 5.03 | 31.8 | 3.10; 4.95 |
| Gateway | `intake` | 4 | 0.23 | 8.79 | 3.64; 4.21 |
| Gateway | `decision` | 4 | 474 | 1360 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.51 | 23.1 | 1.86; 2.65 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s55 (south) | It was 116 ms after the median, and had the block 90.3 ms after it. *A slower machine:* % stolen, 50.5 against 2.48 |
| posted its verdict | s4 (asia) | It was 311 ms after the median, and had the block 309 ms after it. *A slower machine:* % stolen, 11.3 against 3.42 |
| proved its share | s82 (west) | It was 308 ms after the median, and had the block 237 ms after it. *A slower machine:* % stolen, 51.2 against 4.20 |
| read the activation | s55 (south) | It was 70.0 ms after the median, and had the block 70.0 ms after it. *A slower machine:* % stolen, 50 against 4.95 |
| its last sweep was taken, from activation | s61 (east) | It was 946 ms after the median. *A slower machine:* threads that waited, 0.25 against 0.08 |
| answering for payouts | s29 (asia) | It was last for 32 of 210. Its median answer took it 0.47 ms, against 0.23. *A slower machine:* % stolen, 33.2 against 7.78 |
| answering for payouts | s39 (asia) | It was last for 25 of 210. Its median answer took it 1.66 ms, against 0.23. *A slower machine:* % stolen, 35.8 against 7.78 |
| answering for payouts | s84 (asia) | It was last for 19 of 210. Its median answer took it 2.26 ms, against 0.23. *A slower machine:* % stolen, 44.9 against 7.78 |
| answering for sweeps | s29 (asia) | It was last for 644 of 2962. Its median answer took it 51.0 ms, against 2.43. *A slower machine:* % stolen, 33.2 against 7.78 |
| answering for sweeps | s82 (west) | It was last for 478 of 2962. Its median answer took it 959 ms, against 2.43. *A slower machine:* % stolen, 40.7 against 7.78 |
| answering for sweeps | s39 (asia) | It was last for 360 of 2962. Its median answer took it 22.9 ms, against 2.43. *A slower machine:* % stolen, 35.8 against 7.78 |
| the slowest 1% of requests |  | They waited 1989 ms more than the typical: 1585 in "until a proposal that holds", 323 in "its batch waits for a block", 129 in "earlier payouts are taken" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 2005 | 0.59 | 624 kB by b1 (east) | 1798 | 404 kB by b2 (west), 617 kB by b3 (europe) |
| 1146 | 23.8 | 210 kB by b3 (europe) | 800 |  |
| 1019 | 68.0 | 5 kB by b3 (europe) | 40.8 |  |
| 525 | 63.6 | 15 kB by b3 (europe) | 57.0 |  |
| 446 | 65.7 | 24 kB by b3 (europe) | 105 |  |
| 440 | 60.0 | 21 kB by b3 (europe) | 49.3 |  |
