# Where the time went in the handover to epoch 1

Clocks were up to 62.5 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.4 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 5302 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 16687 | unknown | the same, without the nodes that a fault struck |
| Key generation, s | 4.41 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 31.6 | 29.8 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 31.6 | 17.2 | the 2173 s that signers computed, on their 126 processors |
| The handover, s | 67.7 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2075 | 2050 | 9 | 507 | 701 | 130 | 0 |
| 5 | 2046 | 1990 | 7.60 | 567 | 705 | 99.5 | 12078 |
| 10 | 2076 | 2106 | 7.80 | 561 | 844 | 102 | 23529 |
| 15 | 2030 | 2040 | 7.60 | 570 | 690 | 159 | 17820 |
| 20 | 2028 | 604 | 2.20 | 4939 | 11834 | 2509 | 4686 |
| 25 | 2033 | 1153 | 4.20 | 6920 | 7915 | 238 | 14157 |
| 30 | 2030 | 1322 | 6.60 | 6854 | 12954 | 206 | 20163 |
| 35 | 2103 | 2359 | 8.40 | 5727 | 11090 | 288 | 5250 |
| 40 | 2054 | 2640 | 9.40 | 4986 | 11179 | 419 | 0 |
| 45 | 2031 | 2146 | 7.60 | 4955 | 13667 | 293 | 0 |
| 50 | 2036 | 2142 | 7.60 | 5083 | 13097 | 364 | 6.80 |
| 55 | 2040 | 1621 | 6.20 | 6466 | 12707 | 369 | 0 |
| 60 | 2029 | 1712 | 6.20 | 8310 | 16045 | 365 | 0 |
| 65 | 2074 | 1867 | 6.68 | 10690 | 16520 | 275 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.26 | 0.31 | 1.30 | 0.99 |
| posted its verdict | 100 | 1.30 | 1.83 | 7.51 | 5.68 |
| proved its share | 100 | 4.26 | 4.30 | 7.51 | 3.21 |
| read the activation | 103 | 4.66 | 4.68 | 7.20 | 2.52 |
| its last sweep was taken, from activation | 62 | 30.9 | 31.6 | 31.7 | 0.08 |
| the same for all coins | 488448 | 14.2 | 29.5 | 49.9 | 20.4 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 4 | 456 | 530 | 530 | 0 |
| a signer has synced it | 63 | 515 | 614 | 943 | 329 |
| a member has answered for a payout, from the session's opening | 50 | 211 | 250 | 264 | 13.8 |
| the same for a sweep | 41 | 142 | 235 | 377 | 142 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 416 | 553 |
| in that one's queue, and for nonces | 1738 | 2314 |
| earlier parts, and sessions that failed | 141 | 16.5 |
| until the last part's answers are in | 533 | 399 |
| added up | 32.8 | 24.6 |
| submitted and taken | 31.9 | 32.3 |

## Single requests

These are means in ms, over the middle fifth of the 138645 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 3103 | 6416 |
| to a gateway | 82.3 | 64.7 |
| in the gateway | 383 | 5288 |
| deferred, and sent again | 14.7 | 2481 |
| to the leader that proposes it | 45.4 | 1372 |
| admitted | 3.54 | 3.79 |
| until a proposal that holds | 115 | 30.2 |
| its batch waits for a block | 98.1 | 109 |
| notarized | 330 | 266 |
| final | 286 | 121 |
| delivered to the coordinator | 90.7 | 41.1 |
| applied | 24.0 | 44.1 |
| synced | 2.20 | 2.21 |
| earlier payouts are taken | 584 | 167 |
| until a session opens | 0.09 | 0.47 |
| sessions that did not finish first | 13.0 | 0 |
| until the answers are in | 115 | 168 |
| added up | 0.15 | 0.18 |
| until it is submitted | 2.66 | 1.98 |
| Bitcoin's node takes it | 15.0 | 15.0 |
| **all stages** | 5308 | 16590 |
| **the measured wait** | 5306 | 16588 |
| unexplained | -2.39 (-0.0%) | -2.33 (-0.0%) |

## What the machines did

This is for the 29.5 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.81; 0.93 | 0.83; 1.05 | 0.99; 1.07 | 0.51; 0.55 | 2.20 |
| its threads waited for one | 0.40; 0.72 | 0.48; 3.37 | 0.43; 0.81 | 0.26; 0.54 | 0.52 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 54.6; 61.9 | 40.4; 45.6 | 33.8; 36.4 | 26.2; 37.3 | 35.7 |
| stolen by other tenants, % | 1.42; 25.1 | 2.57; 59.9 | 5.74; 22.1 | 0.48; 1.60 | 10.4 |
| waiting for a disk, % | 0.22; 0.31 | 0.35; 0.69 | 0.03; 0.04 | 0.04; 0.08 | 0.03 |
| idle, % | 42.7; 81.5 | 51.1; 58.2 | 42.2; 70.8 | 73.3; 85.2 | 53.9 |
| its disk was busy, % | 0.98; 2.69 | 3.20; 18.9 | 0.23; 0.40 | 0.19; 0.45 | 0.76 |
| it sent, MB/s | 4.63; 5.34 | 10.3; 13.2 | 3.64; 3.71 | 65.9; 71.3 | 4.67 |
| it received, MB/s | 8.06; 8.73 | 3.51; 3.92 | 2.12; 2.27 | 7.10; 15.1 | 12.1 |
| over its loopback, MB/s | 8.18; 8.86 | 4.82; 5.22 | 2.25; 2.40 | 7.23; 15.1 | 12.5 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 63 | 9.22 | 86.0 | 14.8; 21.4 |
| Signer | `syncing` | 63 | 1.32 | 7.35 | 2.34; 5.19 |
| Signer | `turn` | 63 | 55.5 | 1804 | 65.1; 77.7 |
| Signer | `signing` | 6 | 237 | 2441 | 8.88; 61.4 |
| Signer | `background_turn` | 62 | 10.1 | 412 | 51.4; 66.3 |
| Signer | `background_signing` | 62 | 533 | 1556 | 64.1; 78.5 |
| Signer | `submission` | 63 | 15.9 | 67.8 | 14.8; 17.8 |
| Replica | `admission` | 4 | 2.32 | 195 | 20.0; 64.6 |
| Replica | `proposal` | 1 | 40.2 | 17930 | 93.2 |
| Replica | `votes` | 4 | 191 | 699 | 99.9; 99.9 |
| Replica | `delivery` | 4 | 2.05 | 926 | 3.55; 36.9 |
| Replica | `applying` | 4 | 10.6 | 407 | 14.0; 43.8 |
| Gateway | `intake` | 4 | 5.53 | 8288 | 97.2; 98.2 |
| Gateway | `decision` | 4 | 380 | 3002 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 7.90 | 57.7 | 11.5; 14.8 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b5, b6, g1, p1, s1, s6, s10, s11, s13, s16, s18, s21, s23, s26, s28, s31, s36, s38, s41, s43, s45, s46, s51, s53, s56, s61, s63, s66, s68, s71, s73, s76, s78, s80, s81, s83, s86, s88, s91, s95, s96, s100, s101, s103 | *A fault.* They read no block for over 3 s |
| posted its dealing | s95 (south) | It was 1044 ms after the median, and had the block 1025 ms after it. *A slower machine:* % stolen, 41.3 against 0.83 |
| posted its verdict | s75 (south) | It was 6209 ms after the median, and had the block 2418 ms after it. Its machine was like the others |
| proved its share | s75 (south) | It was 3246 ms after the median, and had the block 2955 ms after it. *Waiting for the log* |
| read the activation | s75 (south) | It was 2546 ms after the median, and had the block 2546 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s58 (europe) | It was 788 ms after the median. Its machine was like the others |
| answering for payouts | s92 (west) | It was last for 38 of 472. Its median answer took it 87.3 ms, against 42.4. *A slower machine:* % stolen, 31.8 against 1.84 |
| answering for payouts | s79 (asia) | It was last for 26 of 472. Its median answer took it 106 ms, against 42.4. Its machine was like the others |
| answering for payouts | s7 (west) | It was last for 22 of 472. Its median answer took it 79.9 ms, against 42.4. *A slower machine:* % stolen, 11.5 against 1.84 |
| answering for sweeps | s35 (south) | It was last for 197 of 2969. Its median answer took it 43.5 ms, against 9.32. *A slower machine:* % stolen, 19.7 against 1.84 |
| answering for sweeps | s79 (asia) | It was last for 191 of 2969. Its median answer took it 17.3 ms, against 9.32. Its machine was like the others |
| answering for sweeps | s50 (south) | It was last for 151 of 2969. Its median answer took it 11.0 ms, against 9.32. *The way there and back* |
| the slowest 1% of requests |  | They waited 11282 ms more than the typical: 4904 in "in the gateway", 3313 in "in the client", 2466 in "deferred, and sent again" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 2509 | 21.3 | 21 kB by b1 (east) | -238 | 24 kB by b1 (east), 28 kB by b1 (east), 22 kB by b1 (east), 26 kB by b1 (east), 13 kB by b1 (east), 15 kB by b1 (east), 5 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 419 | 43.1 | 13 kB by b2 (west) | -409 |  |
| 399 | 23.8 | 144 kB by b2 (west) | -251 |  |
| 369 | 55.8 | 73 kB by b2 (west) | -362 |  |
| 365 | 61.1 | 134 kB by b2 (west) | -415 |  |
| 364 | 54.4 | 133 kB by b2 (west) | -459 |  |
