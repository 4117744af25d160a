# Where the time went in the handover to epoch 1

Clocks were up to 95.1 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 86.5 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 694 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1559 | 0 | the same, without the nodes that a fault struck |
| Key generation, s | 1.82 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 60.5 | 61.8 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 60.5 | 19.9 | the 2751 s that signers computed, on their 138 processors |
| The handover, s | 100 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2030 | 4043 | 13.6 | 600 | 807 | 120 | 10032 |
| 5 | 2073 | 3288 | 11.4 | 469 | 635 | 70.6 | 24420 |
| 10 | 2049 | 3675 | 12.4 | 427 | 493 | 96.6 | 13893 |
| 15 | 2059 | 3609 | 12.2 | 446 | 526 | 67.0 | 15345 |
| 20 | 2028 | 2818 | 9.60 | 554 | 1210 | 708 | 10527 |
| 25 | 2041 | 2710 | 9.40 | 726 | 892 | 168 | 15543 |
| 30 | 2036 | 2402 | 8.40 | 715 | 828 | 192 | 16830 |
| 35 | 2026 | 2473 | 8.60 | 706 | 791 | 150 | 15543 |
| 40 | 2039 | 2285 | 8.20 | 752 | 1131 | 108 | 15246 |
| 45 | 2033 | 2150 | 7.60 | 739 | 1330 | 122 | 14718 |
| 50 | 2031 | 2458 | 8.80 | 1016 | 1555 | 70.4 | 16137 |
| 55 | 2054 | 2423 | 8.60 | 702 | 793 | 151 | 17490 |
| 60 | 2032 | 2451 | 8.60 | 719 | 1264 | 153 | 9575 |
| 65 | 2035 | 2472 | 8.80 | 821 | 1520 | 96.9 | 0.80 |
| 70 | 2146 | 2569 | 9 | 696 | 795 | 133 | 2.60 |
| 75 | 2031 | 2467 | 8.60 | 684 | 767 | 118 | 0.80 |
| 80 | 2081 | 2524 | 8.80 | 691 | 779 | 175 | 0.40 |
| 85 | 2131 | 2518 | 8.80 | 693 | 780 | 145 | 0 |
| 90 | 2116 | 2505 | 8.80 | 698 | 882 | 173 | 0 |
| 95 | 2032 | 2517 | 8.78 | 696 | 793 | 96.7 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.34 | 0.37 | 0.51 | 0.14 |
| posted its verdict | 100 | 0.98 | 1.19 | 1.36 | 0.16 |
| proved its share | 100 | 1.67 | 1.73 | 1.86 | 0.13 |
| read the activation | 103 | 2.13 | 2.18 | 2.25 | 0.07 |
| its last sweep was taken, from activation | 67 | 60.2 | 60.5 | 60.6 | 0.13 |
| the same for all coins | 976516 | 30.4 | 55.3 | 79.8 | 24.5 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 314 | 349 | 349 | 0 |
| a signer has synced it | 69 | 322 | 357 | 364 | 6.96 |
| a member has answered for a payout, from the session's opening | 66 | 134 | 192 | 198 | 6.54 |
| the same for a sweep | 66 | 77.3 | 117 | 143 | 25.5 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 273 | 330 |
| in that one's queue, and for nonces | 980 | 1246 |
| earlier parts, and sessions that failed | 20.0 | 2.47 |
| until the last part's answers are in | 264 | 235 |
| added up | 13.1 | 11.3 |
| submitted and taken | 34.7 | 27.6 |

## Single requests

These are means in ms, over the middle fifth of the 205532 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.26 | 0.24 |
| to a gateway | 37.1 | 36.7 |
| in the gateway | 4.81 | 255 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 10.3 | 37.1 |
| admitted | 1.42 | 1.51 |
| until a proposal that holds | 26.6 | 29.3 |
| its batch waits for a block | 52.4 | 87.9 |
| notarized | 180 | 179 |
| final | 103 | 103 |
| delivered to the coordinator | 6.21 | 20.4 |
| applied | 8.33 | 13.5 |
| synced | 1.86 | 1.63 |
| earlier payouts are taken | 151 | 714 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 96.2 | 137 |
| added up | 0.14 | 0.11 |
| until it is submitted | 2.34 | 2.26 |
| Bitcoin's node takes it | 14.5 | 15.4 |
| **all stages** | 696 | 1634 |
| **the measured wait** | 694 | 1632 |
| unexplained | -2.12 (-0.3%) | -2.20 (-0.1%) |

## What the machines did

This is for the 55.3 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.57; 0.83 | 0.79; 1.00 | 1.23; 1.49 | 0.36; 0.66 | 1.84 |
| its threads waited for one | 0.22; 0.82 | 0.36; 0.82 | 1.01; 1.65 | 0.24; 0.54 | 0.32 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 40.8; 61.3 | 38.6; 48.1 | 46.4; 55.5 | 20.9; 40.2 | 48.2 |
| stolen by other tenants, % | 0.62; 16.6 | 1.48; 8.73 | 8.46; 19.2 | 3.10; 12.4 | 0.84 |
| waiting for a disk, % | 0.28; 0.46 | 0.43; 0.49 | 0.05; 0.07 | 0.05; 0.06 | 0.03 |
| idle, % | 58.4; 72.8 | 57.8; 70.6 | 35.5; 53.1 | 66.6; 78.2 | 50.9 |
| its disk was busy, % | 1.20; 2.20 | 3.52; 5.59 | 0.66; 0.78 | 0.28; 0.43 | 0.44 |
| it sent, MB/s | 4.59; 5.17 | 12.0; 19.4 | 5.60; 5.65 | 30.9; 104 | 5.13 |
| it received, MB/s | 8.42; 8.86 | 4.02; 4.47 | 3.58; 3.63 | 7.43; 20.8 | 15.2 |
| over its loopback, MB/s | 8.58; 9.11 | 6.59; 6.71 | 3.96; 4.04 | 7.58; 20.9 | 15.9 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 6.78 | 24.4 | 13.0; 23.2 |
| Signer | `syncing` | 69 | 1.19 | 5.20 | 2.44; 4.56 |
| Signer | `turn` | 69 | 0.98 | 470 | 57.8; 95.5 |
| Signer | `signing` | 3 | 256 | 945 | 80.2; 84.6 |
| Signer | `background_turn` | 67 | 2.29 | 80.8 | 20.8; 58.7 |
| Signer | `background_signing` | 67 | 270 | 616 | 37.4; 49.9 |
| Signer | `submission` | 69 | 15.8 | 52.3 | 22.7; 27.7 |
| Replica | `admission` | 5 | 0.95 | 4.84 | 20.7; 31.0 |
| Replica | `proposal` | 1 | 26.7 | 244 | 57.1 |
| Replica | `votes` | 5 | 254 | 353 | 98.7; 99.7 |
| Replica | `delivery` | 5 | 1.20 | 6.80 | 2.71; 4.12 |
| Replica | `applying` | 5 | 7.20 | 22.7 | 14.5; 19.3 |
| Gateway | `intake` | 4 | 4.87 | 2476 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 485 | 1262 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 7.42 | 29.2 | 14.7; 20.6 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s83 (east) | It was 173 ms after the median, and had the block 99.1 ms after it. *A slower machine:* % stolen, 59.8 against 0.42 |
| posted its verdict | s83 (east) | It was 377 ms after the median, and had the block 371 ms after it. *A slower machine:* % stolen, 59.8 against 0.25 |
| proved its share | s83 (east) | It was 183 ms after the median, and had the block 161 ms after it. *A slower machine:* % stolen, 55.9 against 0.33 |
| read the activation | s83 (east) | It was 114 ms after the median, and had the block 114 ms after it. *A slower machine:* % stolen, 55.9 against 0.35 |
| its last sweep was taken, from activation | s34 (asia) | It was 474 ms after the median. Its machine was like the others |
| answering for payouts | s4 (asia) | It was last for 173 of 942. Its median answer took it 140 ms, against 35.7. *A slower machine:* threads that waited, 0.40 against 0.13 |
| answering for payouts | s48 (asia) | It was last for 121 of 942. Its median answer took it 0.83 ms, against 35.7. *The way there and back* |
| answering for payouts | s29 (asia) | It was last for 57 of 942. Its median answer took it 1.51 ms, against 35.7. *The way there and back* |
| answering for sweeps | s4 (asia) | It was last for 898 of 5931. Its median answer took it 5.79 ms, against 2.26. *A slower machine:* threads that waited, 0.40 against 0.13 |
| answering for sweeps | s7 (west) | It was last for 554 of 5931. Its median answer took it 11.3 ms, against 2.26. *A slower machine:* threads that waited, 0.53 against 0.13 |
| answering for sweeps | s5 (south) | It was last for 427 of 5931. Its median answer took it 3.08 ms, against 2.26. *The way there and back* |
| the slowest 1% of requests |  | They waited 937 ms more than the typical: 563 in "earlier payouts are taken", 251 in "in the gateway", 40.7 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 708 | 23.5 | 256 kB by b2 (west) | 126 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 192 | 29.9 | 51 kB by b2 (west) | -254 |  |
| 176 | 24.3 | 242 kB by b2 (west) | -105 |  |
| 175 | 81.6 | 29 kB by b2 (west) | -219 |  |
| 173 | 92.8 | 40 kB by b2 (west) | -234 |  |
| 168 | 29.7 | 34 kB by b2 (west) | -238 |  |
