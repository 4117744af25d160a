# Where the time went in the handover to epoch 1

Clocks were up to 103 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 91.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 14753 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 41719 | unknown | the same, without the nodes that a fault struck |
| Key generation, s | 4.12 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 65.4 | 60.8 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 65.4 | 21.0 | the 2809 s that signers computed, on their 134 processors |
| The handover, s | 105 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2028 | 4056 | 13.6 | 598 | 763 | 168 | 0 |
| 5 | 2036 | 3281 | 11.2 | 519 | 842 | 101 | 19173 |
| 10 | 2030 | 3488 | 12.2 | 474 | 619 | 85.4 | 17853 |
| 15 | 2054 | 3290 | 11.2 | 481 | 686 | 70.8 | 15246 |
| 20 | 2062 | 3547 | 12 | 479 | 594 | 68.1 | 15411 |
| 25 | 2038 | 1700 | 5.80 | 5444 | 13428 | 1325 | 8217 |
| 30 | 2061 | 869 | 3 | 8647 | 13658 | 410 | 6633 |
| 35 | 2053 | 1526 | 6 | 10256 | 23971 | 390 | 16533 |
| 40 | 2028 | 1601 | 5.60 | 13038 | 29768 | 514 | 17589 |
| 45 | 2097 | 1589 | 5.60 | 13670 | 30036 | 482 | 15048 |
| 50 | 2053 | 1423 | 5 | 14396 | 32184 | 460 | 14355 |
| 55 | 2116 | 1768 | 6.20 | 15367 | 28005 | 695 | 18216 |
| 60 | 2031 | 2045 | 7.20 | 16714 | 17626 | 379 | 15873 |
| 65 | 2059 | 1816 | 6.40 | 17928 | 26757 | 425 | 13926 |
| 70 | 2048 | 1881 | 6.60 | 18721 | 20541 | 848 | 1226 |
| 75 | 2133 | 2338 | 8.20 | 20905 | 41719 | 425 | 2.20 |
| 80 | 2047 | 1703 | 6 | 21297 | 40415 | 338 | 1.20 |
| 85 | 2030 | 2281 | 8 | 21454 | 26530 | 328 | 0 |
| 90 | 2036 | 1656 | 5.80 | 23584 | 31571 | 555 | 0 |
| 95 | 2030 | 1251 | 4.40 | 22169 | 23860 | 493 | 0 |
| 100 | 2031 | 2516 | 8.85 | 20873 | 23085 | 347 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.46 | 0.67 | 0.77 | 0.10 |
| posted its verdict | 100 | 1.30 | 2.20 | 3.88 | 1.68 |
| proved its share | 100 | 3.98 | 4.36 | 8.07 | 3.71 |
| read the activation | 103 | 4.38 | 4.45 | 7.16 | 2.70 |
| its last sweep was taken, from activation | 65 | 64.9 | 65.5 | 65.6 | 0.08 |
| the same for all coins | 976511 | 35.5 | 59.6 | 80.9 | 21.3 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 507 | 602 | 602 | 0 |
| a signer has synced it | 67 | 523 | 617 | 981 | 365 |
| a member has answered for a payout, from the session's opening | 64 | 188 | 245 | 265 | 19.1 |
| the same for a sweep | 64 | 80.4 | 119 | 145 | 25.4 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 471 | 717 |
| in that one's queue, and for nonces | 1558 | 1594 |
| earlier parts, and sessions that failed | 83.0 | 2.55 |
| until the last part's answers are in | 356 | 271 |
| added up | 13.6 | 11.7 |
| submitted and taken | 36.7 | 28.0 |

## Single requests

These are means in ms, over the middle fifth of the 215902 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 12610 | 15954 |
| to a gateway | 88.1 | 98.7 |
| in the gateway | 319 | 3028 |
| deferred, and sent again | 178 | 6965 |
| to the leader that proposes it | 95.5 | 5121 |
| admitted | 2.05 | 0.85 |
| until a proposal that holds | 51.5 | 33.0 |
| its batch waits for a block | 74.8 | 127 |
| notarized | 422 | 297 |
| final | 306 | 208 |
| delivered to the coordinator | 38.0 | 63.8 |
| applied | 27.5 | 13.7 |
| synced | 2.05 | 1.72 |
| earlier payouts are taken | 569 | 514 |
| until a session opens | 0.09 | 33.7 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 113 | 155 |
| added up | 0.13 | 0.17 |
| until it is submitted | 2.06 | 1.31 |
| Bitcoin's node takes it | 14.3 | 13.2 |
| **all stages** | 14913 | 32629 |
| **the measured wait** | 14917 | 32673 |
| unexplained | 4.56 (0.0%) | 43.5 (0.1%) |

## What the machines did

This is for the 59.6 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.54; 0.74 | 0.75; 0.96 | 1.15; 1.39 | 0.35; 0.64 | 1.64 |
| its threads waited for one | 0.22; 0.61 | 0.38; 7.88 | 0.71; 1.46 | 0.27; 0.54 | 0.40 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 39.0; 58.7 | 37.9; 94.5 | 40; 49.3 | 20.0; 39.9 | 30.0 |
| stolen by other tenants, % | 0.57; 12.2 | 3.39; 17.1 | 1.30; 12.1 | 0.39; 8.69 | 9.25 |
| waiting for a disk, % | 0.22; 0.37 | 0.31; 0.47 | 0.06; 0.07 | 0.05; 0.09 | 0.03 |
| idle, % | 59.5; 81.9 | 58.6; 65.7 | 54.4; 58.6 | 71.4; 85.5 | 60.8 |
| its disk was busy, % | 0.91; 1.78 | 2.59; 5.99 | 0.62; 1.01 | 0.26; 0.54 | 0.75 |
| it sent, MB/s | 4.25; 4.67 | 11.0; 21.4 | 4.46; 4.72 | 29.6; 98.8 | 4.60 |
| it received, MB/s | 7.88; 8.25 | 3.23; 4.99 | 3.33; 3.36 | 6.68; 16.6 | 13.5 |
| over its loopback, MB/s | 8.03; 8.46 | 5.56; 6.62 | 3.61; 3.66 | 6.81; 16.7 | 14.0 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 67 | 7.67 | 58.3 | 11.8; 21.1 |
| Signer | `syncing` | 67 | 1.19 | 5.42 | 1.92; 3.92 |
| Signer | `turn` | 67 | 5.79 | 1501 | 43.7; 90.0 |
| Signer | `signing` | 9 | 290 | 1655 | 2.70; 73.1 |
| Signer | `background_turn` | 65 | 2.22 | 98.7 | 21.6; 45.9 |
| Signer | `background_signing` | 65 | 319 | 841 | 46.0; 61.4 |
| Signer | `submission` | 67 | 15.7 | 63.4 | 17.4; 23.0 |
| Replica | `admission` | 5 | 1.31 | 388 | 18.1; 92.9 |
| Replica | `proposal` | 1 | 32.5 | 629 | 56.8 |
| Replica | `votes` | 5 | 395 | 1060 | 99.1; 99.2 |
| Replica | `delivery` | 5 | 2.00 | 2981 | 3.94; 80.2 |
| Replica | `applying` | 5 | 10.2 | 1559 | 13.7; 81.7 |
| Gateway | `intake` | 4 | 6.56 | 8758 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 360 | 3001 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 7.92 | 48.8 | 10.9; 16.8 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s28, s31, s33, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 310 ms after the median, and had the block 287 ms after it. *A slower machine:* threads that waited, 0.17 against 0.04 |
| posted its verdict | s103 (europe) | It was 2581 ms after the median, and had the block 1557 ms after it. *Waiting for the log* |
| proved its share | s33 (europe) | It was 4086 ms after the median, and had the block 3045 ms after it. *Waiting for the log* |
| read the activation | s33 (europe) | It was 2779 ms after the median, and had the block 2779 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s3 (europe) | It was 712 ms after the median. Its machine was like the others |
| answering for payouts | s44 (asia) | It was last for 40 of 796. Its median answer took it 150 ms, against 59.0. *A slower machine:* threads that waited, 0.28 against 0.12 |
| answering for payouts | s84 (west) | It was last for 40 of 796. Its median answer took it 134 ms, against 59.0. *A slower machine:* % stolen, 12.4 against 0.56 |
| answering for payouts | s48 (asia) | It was last for 37 of 796. Its median answer took it 0.74 ms, against 59.0. *The way there and back* |
| answering for sweeps | s28 (europe) | It was last for 2191 of 5933. Its median answer took it 140 ms, against 2.21. *A slower machine:* threads that waited, 0.38 against 0.12 |
| answering for sweeps | s44 (asia) | It was last for 380 of 5933. Its median answer took it 3.64 ms, against 2.21. *A slower machine:* threads that waited, 0.28 against 0.12 |
| answering for sweeps | s4 (asia) | It was last for 314 of 5933. Its median answer took it 3.36 ms, against 2.21. *A slower machine:* threads that waited, 0.32 against 0.12 |
| the slowest 1% of requests |  | They waited 17756 ms more than the typical: 6787 in "deferred, and sent again", 5025 in "to the leader that proposes it", 3343 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 1325 | 27.9 | 400 kB by b2 (west) | 428 | 0 kB by b6 (east), 0 kB by b6 (east), 0 kB by b6 (east), 0 kB by b6 (east), 0 kB by b6 (east) |
| 848 | 72.6 | 117 kB by b2 (west) | -287 |  |
| 695 | 54.3 | 7 kB by b2 (west) | -116 |  |
| 662 | 73.6 | 546 kB by b2 (west) | -239 |  |
| 600 | 56.1 | 36 kB by b2 (west) | -572 |  |
| 555 | 93.6 | 198 kB by b2 (west) | -634 |  |
