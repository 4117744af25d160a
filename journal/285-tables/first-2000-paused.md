# Where the time went in the handover to epoch 1

Clocks were up to 71.2 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 745 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1344 | 0 | the same, without the nodes that a fault struck |
| Key generation, s | 1.31 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.9 | 30.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.9 | 8.63 | the 1415 s that signers computed, on their 164 processors |
| The handover, s | 60.8 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2030 | 2008 | 8.80 | 452 | 558 | 80.3 | 13761 |
| 5 | 2028 | 2068 | 9.20 | 438 | 555 | 89.6 | 21483 |
| 10 | 2029 | 1836 | 7.40 | 770 | 1265 | 615 | 8778 |
| 15 | 2114 | 2025 | 7.40 | 787 | 1018 | 123 | 18975 |
| 20 | 2045 | 2206 | 8.40 | 749 | 879 | 112 | 16500 |
| 25 | 2057 | 2022 | 7.40 | 805 | 1344 | 154 | 16203 |
| 30 | 2042 | 2063 | 8 | 756 | 981 | 198 | 1989 |
| 35 | 2029 | 2067 | 7.60 | 745 | 1232 | 110 | 0 |
| 40 | 2053 | 2011 | 7.60 | 767 | 1183 | 111 | 0 |
| 45 | 2081 | 2092 | 7.80 | 747 | 864 | 184 | 6 |
| 50 | 2046 | 2016 | 7.40 | 744 | 867 | 145 | 0 |
| 55 | 2031 | 2073 | 7.98 | 770 | 1040 | 178 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.27 | 0.31 | 0.04 |
| posted its verdict | 100 | 0.68 | 0.79 | 0.86 | 0.06 |
| proved its share | 100 | 1.16 | 1.22 | 1.27 | 0.05 |
| read the activation | 103 | 1.51 | 1.54 | 1.56 | 0.02 |
| its last sweep was taken, from activation | 80 | 28.6 | 28.8 | 29.0 | 0.16 |
| the same for all coins | 488477 | 14.8 | 26.1 | 46.8 | 20.7 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 340 | 415 | 415 | 0 |
| a signer has synced it | 82 | 356 | 430 | 459 | 29.3 |
| a member has answered for a payout, from the session's opening | 66 | 118 | 176 | 186 | 9.54 |
| the same for a sweep | 66 | 104 | 137 | 182 | 45.7 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 299 | 386 |
| in that one's queue, and for nonces | 782 | 939 |
| earlier parts, and sessions that failed | 42.4 | 3.19 |
| until the last part's answers are in | 311 | 280 |
| added up | 16.0 | 12.5 |
| submitted and taken | 35.2 | 26.3 |

## Single requests

These are means in ms, over the middle fifth of the 124467 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.26 | 0.26 |
| to a gateway | 37.5 | 32.9 |
| in the gateway | 4.48 | 4.71 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 9.12 | 11.1 |
| admitted | 1.51 | 1.49 |
| until a proposal that holds | 27.1 | 107 |
| its batch waits for a block | 51.0 | 104 |
| notarized | 203 | 198 |
| final | 115 | 112 |
| delivered to the coordinator | 14.9 | 24.2 |
| applied | 12.3 | 20.5 |
| synced | 4.21 | 3.36 |
| earlier payouts are taken | 139 | 439 |
| until a session opens | 0 | 0.70 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 109 | 195 |
| added up | 0.22 | 0.11 |
| until it is submitted | 3.57 | 2.75 |
| Bitcoin's node takes it | 13.9 | 13.7 |
| **all stages** | 747 | 1270 |
| **the measured wait** | 745 | 1268 |
| unexplained | -1.82 (-0.2%) | -1.70 (-0.1%) |

## What the machines did

This is for the 26.1 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.57; 0.74 | 0.65; 0.76 | 0.90; 1.14 | 0.40; 0.75 | 1.72 |
| its threads waited for one | 0.27; 1.32 | 0.37; 1.40 | 0.51; 0.85 | 0.26; 1.02 | 0.37 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 41.9; 58.7 | 37.1; 39.2 | 34.7; 42.9 | 26.3; 40.8 | 35.5 |
| stolen by other tenants, % | 1.10; 51.3 | 7.56; 15.0 | 0.91; 14.7 | 1.68; 16.7 | 6.07 |
| waiting for a disk, % | 0.26; 0.45 | 0.37; 0.44 | 0.04; 0.05 | 0.06; 0.09 | 0.04 |
| idle, % | 54.9; 87.5 | 54.9; 74.0 | 52.5; 64.7 | 69.6; 82.4 | 58.3 |
| its disk was busy, % | 1.19; 6.01 | 4.04; 4.46 | 0.27; 0.31 | 0.22; 1.01 | 0.52 |
| it sent, MB/s | 4.30; 4.65 | 13.1; 13.5 | 4.32; 4.34 | 72.1; 76.1 | 5.25 |
| it received, MB/s | 7.83; 8.30 | 3.86; 4.10 | 2.23; 2.40 | 8.55; 17.5 | 12.5 |
| over its loopback, MB/s | 7.97; 8.45 | 5.71; 5.97 | 2.48; 2.66 | 8.74; 17.6 | 13.1 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 6.53 | 38.7 | 12.3; 33.9 |
| Signer | `syncing` | 82 | 1.30 | 13.7 | 2.63; 12.5 |
| Signer | `turn` | 82 | 12.2 | 279 | 29.9; 87.6 |
| Signer | `signing` | 3 | 256 | 745 | 68.8; 71.3 |
| Signer | `background_turn` | 80 | 2.71 | 111 | 23.9; 56.2 |
| Signer | `background_signing` | 80 | 309 | 674 | 40.3; 54.6 |
| Signer | `submission` | 82 | 16.1 | 85.0 | 17.9; 32.9 |
| Replica | `admission` | 5 | 1.11 | 18.6 | 16.1; 35.1 |
| Replica | `proposal` | 1 | 28.2 | 394 | 54.3 |
| Replica | `votes` | 5 | 276 | 385 | 98.6; 98.7 |
| Replica | `delivery` | 5 | 1.24 | 61.9 | 3.32; 13.4 |
| Replica | `applying` | 5 | 6.20 | 81.0 | 12.2; 26.3 |
| Gateway | `intake` | 4 | 4.41 | 9.73 | 96.5; 97.6 |
| Gateway | `decision` | 4 | 542 | 911 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 6 | 20.6 | 10.4; 13.9 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s15 (south) | It was 104 ms after the median, and had the block 83.9 ms after it. *A slower machine:* % stolen, 14.5 against 0.93 |
| posted its verdict | s70 (south) | It was 174 ms after the median, and had the block 164 ms after it. *A slower machine:* % stolen, 48.7 against 0.97 |
| proved its share | s70 (south) | It was 114 ms after the median, and had the block 92.0 ms after it. *A slower machine:* % stolen, 48.7 against 0.97 |
| read the activation | s99 (asia) | It was 53.4 ms after the median, and had the block 53.4 ms after it. *A slower machine:* % stolen, 35.7 against 0.97 |
| its last sweep was taken, from activation | s5 (south) | It was 418 ms after the median. Its machine was like the others |
| answering for payouts | s70 (south) | It was last for 54 of 482. Its median answer took it 0.45 ms, against 24.9. *A slower machine:* % stolen, 23.7 against 1.25 |
| answering for payouts | s15 (south) | It was last for 53 of 482. Its median answer took it 1.04 ms, against 24.9. *A slower machine:* threads that waited, 0.32 against 0.13 |
| answering for payouts | s34 (asia) | It was last for 51 of 482. Its median answer took it 124 ms, against 24.9. *A slower machine:* % stolen, 39.4 against 1.25 |
| answering for sweeps | s99 (asia) | It was last for 299 of 2972. Its median answer took it 11.5 ms, against 2.65. *A slower machine:* % stolen, 31.4 against 1.25 |
| answering for sweeps | s94 (asia) | It was last for 297 of 2972. Its median answer took it 11.0 ms, against 2.65. *A slower machine:* % stolen, 43.8 against 1.25 |
| answering for sweeps | s34 (asia) | It was last for 249 of 2972. Its median answer took it 17.8 ms, against 2.65. *A slower machine:* % stolen, 39.4 against 1.25 |
| the slowest 1% of requests |  | They waited 523 ms more than the typical: 300 in "earlier payouts are taken", 85.4 in "until the answers are in", 80.3 in "until a proposal that holds" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 615 | 12.2 | 246 kB by b2 (west) | 315 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 210 | 12.8 | 121 kB by b2 (west) | -92.5 |  |
| 199 | 13.0 | 24 kB by b2 (west) | -249 |  |
| 198 | 31.5 | 27 kB by b2 (west) | -250 |  |
| 184 | 48.3 | 42 kB by b2 (west) | -307 |  |
| 178 | 59.6 | 29 kB by b2 (west) | -235 |  |
