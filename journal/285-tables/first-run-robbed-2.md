# Where the time went in the handover to epoch 1

Clocks were up to 108 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.4 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 22606 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 66040 | unknown | the same, without the nodes that a fault struck |
| Key generation, s | 4.11 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 66.6 | 60.8 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 66.6 | 20.3 | the 2800 s that signers computed, on their 138 processors |
| The handover, s | 113 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 2031 | 4439 | 14.8 | 619 | 834 | 208 | 0 | 480 |
| 5 | 2099 | 3334 | 11.4 | 509 | 811 | 98.3 | 23001 | 344 |
| 10 | 2038 | 3287 | 11.4 | 498 | 632 | 113 | 16203 | 346 |
| 15 | 2066 | 3293 | 11.2 | 502 | 586 | 98.4 | 15807 | 352 |
| 20 | 2043 | 3480 | 11.8 | 467 | 611 | 93.5 | 15411 | 370 |
| 25 | 2042 | 1466 | 5 | 3876 | 11538 | 1125 | 5775 | 11270 |
| 30 | 2033 | 1173 | 4.60 | 7995 | 13749 | 718 | 13893 | 13055 |
| 35 | 2080 | 1101 | 3.80 | 11411 | 30008 | 373 | 14982 | 29710 |
| 40 | 2062 | 2126 | 7.40 | 13199 | 21335 | 448 | 16302 | 20041 |
| 45 | 2120 | 970 | 3.40 | 15900 | 39031 | 763 | 12210 | 38063 |
| 50 | 2030 | 2032 | 7.40 | 18999 | 30007 | 631 | 16137 | 29038 |
| 55 | 2039 | 1569 | 5.40 | 22681 | 66040 | 654 | 17886 | 65221 |
| 60 | 2045 | 1476 | 5.20 | 27798 | 45977 | 983 | 10593 | 45699 |
| 65 | 2044 | 1548 | 5.40 | 31577 | 63188 | 748 | 10626 | 62140 |
| 70 | 2060 | 1254 | 4.60 | 45422 | 51953 | 594 | 6473 | 50804 |
| 75 | 2028 | 1147 | 4 | 46108 | 56489 | 1959 | 2.20 | 55515 |
| 80 | 2028 | 1930 | 6.80 | 43800 | 51533 | 329 | 1.40 | 50763 |
| 85 | 2044 | 682 | 2.40 | 42719 | 50601 | 3951 | 0 | 49827 |
| 90 | 2075 | 1268 | 4.40 | 42154 | 58352 | 576 | 0.40 | 57431 |
| 95 | 2033 | 1209 | 4.40 | 41308 | 51967 | 407 | 0 | 50946 |
| 100 | 2030 | 346 | 1.20 | 39726 | 47191 | 704 | 0 | 46268 |
| 105 | 2045 | 0 | 0 | 38288 | 39146 | 0 | 0 | 38358 |
| 110 | 2033 | 1400 | 4.84 | 37379 | 37809 | 7597 | 0 | 36773 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.38 | 1.38 | 1.86 | 0.49 |
| posted its verdict | 100 | 1.71 | 1.95 | 4.32 | 2.37 |
| proved its share | 100 | 3.97 | 4.25 | 4.94 | 0.69 |
| read the activation | 103 | 4.30 | 4.35 | 5.70 | 1.35 |
| its last sweep was taken, from activation | 67 | 66.6 | 66.7 | 66.8 | 0.05 |
| the same for all coins | 976516 | 33.7 | 59.3 | 85.9 | 26.6 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 4 | 527 | 569 | 569 | 0 |
| a signer has synced it | 69 | 572 | 708 | 1343 | 635 |
| a member has answered for a payout, from the session's opening | 66 | 192 | 250 | 274 | 23.2 |
| the same for a sweep | 66 | 79.4 | 119 | 165 | 45.9 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 576 | 1076 |
| in that one's queue, and for nonces | 1244 | 2208 |
| earlier parts, and sessions that failed | 57.5 | 3.48 |
| until the last part's answers are in | 312 | 331 |
| added up | 13.4 | 12.6 |
| submitted and taken | 30.1 | 33.4 |

## Single requests

These are means in ms, over the middle fifth of the 231866 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 19509 | 30929 |
| to a gateway | 56.3 | 58.7 |
| in the gateway | 816 | 438 |
| deferred, and sent again | 265 | 13913 |
| to the leader that proposes it | 181 | 15183 |
| admitted | 2.36 | 0.95 |
| until a proposal that holds | 212 | 26.9 |
| its batch waits for a block | 97.0 | 58.1 |
| notarized | 501 | 121 |
| final | 407 | 84.0 |
| delivered to the coordinator | 45.6 | 19.4 |
| applied | 25.2 | 13.8 |
| synced | 2.06 | 2.46 |
| earlier payouts are taken | 847 | 789 |
| until a session opens | 5.84 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 157 | 83.6 |
| added up | 0.14 | 0.34 |
| until it is submitted | 1.82 | 1.94 |
| Bitcoin's node takes it | 14.5 | 13.9 |
| **all stages** | 23146 | 61738 |
| **the measured wait** | 23144 | 61736 |
| unexplained | -1.86 (-0.0%) | -1.75 (-0.0%) |

## What the machines did

This is for the 59.3 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.53; 0.77 | 0.68; 0.90 | 1.12; 1.35 | 0.31; 0.61 | 1.72 |
| its threads waited for one | 0.20; 0.56 | 0.28; 0.93 | 0.71; 1.04 | 0.14; 0.42 | 0.64 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 38.1; 58.0 | 34.6; 44.3 | 39.6; 49.2 | 19.7; 36.7 | 29.7 |
| stolen by other tenants, % | 0.52; 32.6 | 3.00; 25.3 | 0.82; 5.49 | 1.53; 3.36 | 19.6 |
| waiting for a disk, % | 0.20; 0.38 | 0.27; 0.46 | 0.07; 0.09 | 0.05; 0.07 | 0.05 |
| idle, % | 60.3; 77.5 | 49.8; 69.0 | 54.9; 59.2 | 78.1; 81.5 | 50.7 |
| its disk was busy, % | 0.85; 2.94 | 2.36; 6.68 | 0.60; 0.77 | 0.24; 0.37 | 1.31 |
| it sent, MB/s | 4.22; 4.60 | 10.0; 25.4 | 4.35; 4.51 | 28.5; 98.2 | 4.34 |
| it received, MB/s | 7.94; 8.36 | 3.19; 3.67 | 3.21; 3.23 | 5.90; 14.9 | 13.0 |
| over its loopback, MB/s | 8.08; 8.50 | 5.51; 5.58 | 3.49; 3.51 | 6.04; 15.1 | 13.4 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 8.18 | 60.5 | 11.1; 21.2 |
| Signer | `syncing` | 69 | 1.21 | 5.85 | 1.73; 4.57 |
| Signer | `turn` | 69 | 1.59 | 1480 | 44.5; 85.6 |
| Signer | `signing` | 6 | 286 | 1947 | 14.1; 72.7 |
| Signer | `background_turn` | 67 | 2.26 | 107 | 20.8; 50.3 |
| Signer | `background_signing` | 67 | 280 | 860 | 39.0; 53.4 |
| Signer | `submission` | 69 | 15.7 | 50.0 | 16.5; 20.5 |
| Replica | `admission` | 4 | 1.30 | 13.0 | 14.7; 28.4 |
| Replica | `proposal` | 1 | 32.1 | 35310 | 79.3 |
| Replica | `votes` | 4 | 442 | 1841 | 99.6; 99.7 |
| Replica | `delivery` | 4 | 1.80 | 43.7 | 3.11; 6.47 |
| Replica | `applying` | 4 | 9.19 | 84.8 | 10.7; 18.2 |
| Gateway | `intake` | 4 | 6.44 | 8618 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 370 | 2800 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 8.02 | 58.5 | 11.1; 14.2 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b3, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s51 (europe) | It was 1487 ms after the median, and had the block 1483 ms after it. *Waiting for the log* |
| posted its verdict | s77 (europe) | It was 2615 ms after the median, and had the block 2368 ms after it. *Waiting for the log* |
| proved its share | s59 (europe) | It was 968 ms after the median, and had the block 959 ms after it. *Waiting for the log* |
| read the activation | s43 (europe) | It was 1399 ms after the median, and had the block 1399 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s33 (europe) | It was 170 ms after the median. Its machine was like the others |
| answering for payouts | s92 (west) | It was last for 41 of 690. Its median answer took it 132 ms, against 45.3. *A slower machine:* threads that waited, 0.28 against 0.12 |
| answering for payouts | s29 (asia) | It was last for 39 of 690. Its median answer took it 0.70 ms, against 45.3. *A slower machine:* % stolen, 10.6 against 0.62 |
| answering for payouts | s103 (europe) | It was last for 30 of 690. Its median answer took it 22.6 ms, against 45.3. *A slower machine:* % stolen, 29.1 against 0.62 |
| answering for sweeps | s28 (europe) | It was last for 1528 of 5931. Its median answer took it 53.4 ms, against 2.26. *A slower machine:* threads that waited, 0.30 against 0.12 |
| answering for sweeps | s4 (asia) | It was last for 423 of 5931. Its median answer took it 3.78 ms, against 2.26. *A slower machine:* threads that waited, 0.33 against 0.12 |
| answering for sweeps | s48 (asia) | It was last for 307 of 5931. Its median answer took it 3.01 ms, against 2.26. *The way there and back* |
| the slowest 1% of requests |  | They waited 38592 ms more than the typical: 15002 in "to the leader that proposes it", 13649 in "deferred, and sent again", 11420 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 7597 | 102 | 65 kB by b2 (west) | -203 |  |
| 3951 | 83.3 | 31 kB by b2 (west) | -747 |  |
| 1959 | 73.1 | 83 kB by b2 (west) | -916 |  |
| 1125 | 26.8 | 271 kB by b2 (west) | 269 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 983 | 63.5 | 110 kB by b2 (west) | -1023 |  |
| 795 | 62.2 | 1 kB by b2 (west) | -395 |  |
