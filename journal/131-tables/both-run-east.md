# Where the time went in the handover to epoch 1

Clocks were up to 86.2 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 91.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 925 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 10980 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.46 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 64.4 | 32.7 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 64.4 | 14.5 | the 2174 s that signers computed, on their 150 processors |
| The handover, s | 77.8 | 39.6 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2030 | 2031 | 10.4 | 646 | 779 | 71.9 | 3432 |
| 5 | 2027 | 1988 | 10.2 | 613 | 817 | 91.3 | 8283 |
| 10 | 2065 | 2109 | 11.8 | 563 | 672 | 99.0 | 10362 |
| 15 | 2027 | 1987 | 11.2 | 585 | 698 | 97.0 | 8976 |
| 20 | 2058 | 1039 | 4.80 | 3081 | 10059 | 757 | 4488 |
| 25 | 2051 | 1747 | 6.20 | 3255 | 9194 | 369 | 7458 |
| 30 | 2059 | 2030 | 7.20 | 3165 | 10978 | 277 | 7755 |
| 35 | 2066 | 2139 | 7.60 | 3030 | 8430 | 217 | 8184 |
| 40 | 2040 | 2141 | 7.60 | 2790 | 8311 | 247 | 7854 |
| 45 | 2041 | 2360 | 8.40 | 2262 | 5115 | 330 | 6072 |
| 50 | 2027 | 2586 | 9.20 | 1521 | 2613 | 393 | 8679 |
| 55 | 2027 | 2339 | 8.60 | 728 | 1087 | 89.7 | 6919 |
| 60 | 2043 | 1990 | 7.20 | 807 | 1189 | 173 | 7128 |
| 65 | 2053 | 2024 | 7.80 | 759 | 906 | 165 | 2101 |
| 70 | 2054 | 2037 | 7.80 | 919 | 1174 | 143 | 0 |
| 75 | 2087 | 2048 | 7.48 | 864 | 965 | 174 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.25 | 0.28 | 0.40 | 0.12 |
| posted its verdict | 100 | 0.83 | 0.90 | 0.94 | 0.04 |
| proved its share | 100 | 1.27 | 1.36 | 1.43 | 0.06 |
| read the activation | 103 | 1.73 | 1.92 | 2.21 | 0.29 |
| its last sweep was taken, from activation | 73 | 63.3 | 64.3 | 64.6 | 0.24 |
| the same for all coins | 488455 | 32.5 | 58.3 | 66.2 | 7.89 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 346 | 402 | 402 | 0 |
| a signer has synced it | 75 | 361 | 413 | 523 | 110 |
| a member has answered for a payout, from the session's opening | 62 | 108 | 251 | 272 | 21.4 |
| the same for a sweep | 59 | 104 | 141 | 702 | 561 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 367 | 457 |
| in that one's queue, and for nonces | 8043 | 20455 |
| earlier parts, and sessions that failed | 105 | 1.76 |
| until the last part's answers are in | 822 | 789 |
| added up | 27.6 | 20.9 |
| submitted and taken | 31.0 | 26.6 |

## Single requests

These are means in ms, over the middle fifth of the 159206 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 2.73 | 589 |
| to a gateway | 41.9 | 62.3 |
| in the gateway | 36.8 | 526 |
| deferred, and sent again | 0 | 4362 |
| to the leader that proposes it | 13.3 | 2321 |
| admitted | 2.97 | 2.84 |
| until a proposal that holds | 14.3 | 28.2 |
| its batch waits for a block | 72.6 | 81.4 |
| notarized | 200 | 239 |
| final | 140 | 159 |
| delivered to the coordinator | 33.4 | 55.8 |
| applied | 3.62 | 6.13 |
| synced | 1.43 | 1.18 |
| earlier payouts are taken | 311 | 834 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 107 | 104 |
| added up | 0.12 | 0.11 |
| until it is submitted | 1.83 | 1.50 |
| Bitcoin's node takes it | 15.8 | 16.5 |
| **all stages** | 998 | 9389 |
| **the measured wait** | 1003 | 9438 |
| unexplained | 4.68 (0.5%) | 48.3 (0.5%) |

## What the machines did

This is for the 58.3 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.37; 0.55 | 0.55; 0.61 | 0.68; 0.92 | 0.37; 0.43 | 1.64 |
| its threads waited for one | 0.15; 1.25 | 2.25; 3.47 | 0.72; 2.88 | 0.19; 0.30 | 0.82 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 27.6; 41.9 | 59.0; 62.4 | 50.3; 69.2 | 16.7; 26.8 | 28.2 |
| stolen by other tenants, % | 5.34; 59.9 | 14.4; 27.3 | 0.74; 37.8 | 8.69; 14.6 | 38.5 |
| waiting for a disk, % | 0.34; 0.56 | 0.42; 0.47 | 0.01; 0.02 | 0.03; 0.06 | 0.04 |
| idle, % | 64.0; 83.4 | 23.3; 42.0 | 26.5; 53.7 | 69.2; 93.3 | 33.3 |
| its disk was busy, % | 1.59; 9.78 | 6.56; 7.62 | 0.13; 0.39 | 0.30; 0.42 | 1.43 |
| it sent, MB/s | 4.38; 4.88 | 13.2; 14.5 | 2.69; 2.79 | 38.7; 40.7 | 13.7 |
| it received, MB/s | 4.38; 4.88 | 3.75; 4.09 | 2.69; 2.79 | 5.49; 8.36 | 13.7 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 75 | 2.67 | 45.9 | 8.08; 33.3 |
| Signer | `syncing` | 75 | 1.06 | 18.6 | 3.64; 18.7 |
| Signer | `turn` | 75 | 1.03 | 1629 | 85.2; 98.3 |
| Signer | `signing` | 6 | 766 | 1923 | 78.4; 89.2 |
| Signer | `background_turn` | 73 | 2.58 | 610 | 14.0; 95.0 |
| Signer | `background_signing` | 73 | 748 | 2056 | 48.1; 63.9 |
| Signer | `submission` | 75 | 17.0 | 62.1 | 17.6; 27.0 |
| Replica | `admission` | 5 | 4.28 | 214 | 36.3; 55.5 |
| Replica | `proposal` | 1 | 17.6 | 267 | 55.6 |
| Replica | `votes` | 5 | 292 | 599 | 99.9; 100.0 |
| Replica | `delivery` | 5 | 3.94 | 160 | 16.2; 30.3 |
| Replica | `applying` | 5 | 6.57 | 126 | 22.9; 32.8 |
| Gateway | `intake` | 4 | 147 | 2643 | 92.4; 95.2 |
| Gateway | `decision` | 4 | 479 | 1884 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 4.29 | 134 | 8.70; 34.9 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s18, s21, s26, s31, s36, s41, s46, s48, s51, s56, s58, s61, s63, s66, s71, s73, s76, s81, s86, s91, s93, s96, s98, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s59 (asia) | It was 148 ms after the median, and had the block 114 ms after it. *A slower machine:* % stolen, 55.2 against 1.83 |
| posted its verdict | s88 (europe) | It was 116 ms after the median, and had the block 107 ms after it. *A slower machine:* % stolen, 43.7 against 1.83 |
| proved its share | s70 (south) | It was 153 ms after the median, and had the block 111 ms after it. *A slower machine:* % stolen, 60.1 against 1.77 |
| read the activation | s68 (europe) | It was 487 ms after the median, and had the block 487 ms after it. *A slower machine:* % stolen, 19.4 against 2.30 |
| its last sweep was taken, from activation | s78 (europe) | It was 1308 ms after the median. Its machine was like the others |
| answering for payouts | s12 (west) | It was last for 48 of 652. Its median answer took it 151 ms, against 28.5. *A slower machine:* % stolen, 36.4 against 4.76 |
| answering for payouts | s82 (west) | It was last for 39 of 652. Its median answer took it 165 ms, against 28.5. *A slower machine:* % stolen, 60.7 against 4.76 |
| answering for payouts | s32 (west) | It was last for 32 of 652. Its median answer took it 141 ms, against 28.5. *A slower machine:* % stolen, 10.2 against 4.76 |
| answering for sweeps | s59 (asia) | It was last for 1052 of 2962. Its median answer took it 346 ms, against 2.59. *A slower machine:* % stolen, 49.4 against 4.76 |
| answering for sweeps | s82 (west) | It was last for 796 of 2962. Its median answer took it 575 ms, against 2.59. *A slower machine:* % stolen, 60.7 against 4.76 |
| answering for sweeps | s25 (south) | It was last for 263 of 2962. Its median answer took it 16.3 ms, against 2.59. *A slower machine:* % stolen, 32.9 against 4.76 |
| the slowest 1% of requests |  | They waited 8435 ms more than the typical: 4362 in "deferred, and sent again", 2308 in "to the leader that proposes it", 586 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 757 | 21.8 | 7 kB by b1 (east) | -370 |  |
| 393 | 50.2 | 78 kB by b2 (west) | -277 |  |
| 369 | 28.1 | 17 kB by b2 (west) | -309 |  |
| 330 | 46.5 | 20 kB by b2 (west) | -283 |  |
| 288 | 29.3 | 37 kB by b2 (west) | -423 |  |
| 277 | 31.5 | 23 kB by b2 (west) | -371 |  |
