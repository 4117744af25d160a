# Where the time went in the handover to epoch 1

Clocks were up to 64.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.6 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 664 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 980 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.42 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 29.6 | 30.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 29.6 | 12.8 | the 2101 s that signers computed, on their 164 processors |
| The handover, s | 61.8 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2096 | 2044 | 9.20 | 430 | 504 | 65.2 | 6765 |
| 5 | 2063 | 2114 | 9.40 | 443 | 579 | 83.3 | 23991 |
| 10 | 2026 | 1912 | 8.20 | 494 | 935 | 335 | 10527 |
| 15 | 2030 | 2046 | 7.40 | 686 | 808 | 156 | 15279 |
| 20 | 2058 | 2020 | 7.20 | 691 | 821 | 107 | 18183 |
| 25 | 2030 | 2020 | 7.60 | 715 | 980 | 159 | 17886 |
| 30 | 2037 | 2057 | 7.60 | 676 | 799 | 148 | 5049 |
| 35 | 2150 | 2136 | 7.60 | 670 | 769 | 132 | 0 |
| 40 | 2035 | 2082 | 7.40 | 680 | 812 | 162 | 0 |
| 45 | 2028 | 2026 | 7.20 | 645 | 781 | 129 | 2.40 |
| 50 | 2064 | 2082 | 7.40 | 666 | 763 | 125 | 0 |
| 55 | 2089 | 2057 | 7.33 | 700 | 842 | 167 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.23 | 0.24 | 0.37 | 0.13 |
| posted its verdict | 100 | 0.74 | 0.90 | 0.94 | 0.04 |
| proved its share | 100 | 1.28 | 1.31 | 1.35 | 0.04 |
| read the activation | 103 | 1.63 | 1.66 | 1.67 | 0.01 |
| its last sweep was taken, from activation | 80 | 29.2 | 29.6 | 29.7 | 0.10 |
| the same for all coins | 488413 | 16.5 | 27.0 | 47.7 | 20.6 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 314 | 344 | 344 | 0 |
| a signer has synced it | 82 | 329 | 354 | 378 | 24.2 |
| a member has answered for a payout, from the session's opening | 66 | 87.5 | 143 | 146 | 3.39 |
| the same for a sweep | 66 | 148 | 228 | 372 | 144 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 270 | 335 |
| in that one's queue, and for nonces | 1430 | 1035 |
| earlier parts, and sessions that failed | 83.5 | 6.65 |
| until the last part's answers are in | 518 | 342 |
| added up | 34.7 | 19.9 |
| submitted and taken | 38.2 | 42.2 |

## Single requests

These are means in ms, over the middle fifth of the 127345 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.41 | 0.35 |
| to a gateway | 37.3 | 31.5 |
| in the gateway | 4.77 | 17.1 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 8.00 | 14.5 |
| admitted | 1.74 | 1.58 |
| until a proposal that holds | 26.2 | 68.0 |
| its batch waits for a block | 56.1 | 70.1 |
| notarized | 175 | 182 |
| final | 106 | 117 |
| delivered to the coordinator | 4.78 | 22.9 |
| applied | 8.94 | 18.9 |
| synced | 1.81 | 1.70 |
| earlier payouts are taken | 103 | 209 |
| until a session opens | 0 | 0.42 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 114 | 163 |
| added up | 0.16 | 0.13 |
| until it is submitted | 2.29 | 1.99 |
| Bitcoin's node takes it | 15.5 | 16.2 |
| **all stages** | 666 | 935 |
| **the measured wait** | 663 | 933 |
| unexplained | -2.65 (-0.4%) | -1.89 (-0.2%) |

## What the machines did

This is for the 27.0 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.86; 0.93 | 0.76; 0.85 | 1.10; 1.27 | 0.57; 0.71 | 2.36 |
| its threads waited for one | 0.41; 1.33 | 0.37; 0.56 | 0.37; 1.31 | 0.33; 1.05 | 0.52 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 56.3; 63.5 | 40.3; 43.4 | 40.7; 42.9 | 29.3; 38.5 | 47.5 |
| stolen by other tenants, % | 0.96; 46.1 | 1.60; 4.22 | 0.40; 26.0 | 0.65; 35.3 | 2.26 |
| waiting for a disk, % | 0.25; 0.41 | 0.39; 0.41 | 0.02; 0.05 | 0.05; 0.10 | 0.03 |
| idle, % | 41.4; 82.2 | 58.4; 60.0 | 55.9; 64.6 | 68.3; 85.8 | 50.2 |
| its disk was busy, % | 1.13; 6.47 | 3.04; 3.88 | 0.18; 0.46 | 0.30; 0.78 | 0.44 |
| it sent, MB/s | 5.17; 5.89 | 12.9; 13.2 | 4.35; 4.37 | 67.9; 73.9 | 5.15 |
| it received, MB/s | 8.60; 9.34 | 3.77; 3.86 | 2.21; 2.32 | 8.18; 17.6 | 12.6 |
| over its loopback, MB/s | 8.71; 9.47 | 5.17; 5.24 | 2.39; 2.52 | 8.34; 17.6 | 13.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 8.15 | 28.6 | 16.3; 47.2 |
| Signer | `syncing` | 82 | 1.23 | 7.51 | 2.71; 12.5 |
| Signer | `turn` | 82 | 1.77 | 195 | 20.1; 86.5 |
| Signer | `signing` | 3 | 214 | 451 | 50.3; 65.5 |
| Signer | `background_turn` | 80 | 11.9 | 360 | 55.2; 70.8 |
| Signer | `background_signing` | 80 | 515 | 1192 | 62.2; 76.0 |
| Signer | `submission` | 82 | 17.2 | 106 | 19.2; 44.5 |
| Replica | `admission` | 5 | 1.58 | 5.05 | 19.1; 23.3 |
| Replica | `proposal` | 1 | 27.4 | 176 | 52.7 |
| Replica | `votes` | 5 | 248 | 349 | 99.6; 99.7 |
| Replica | `delivery` | 5 | 1.10 | 6.70 | 2.39; 2.89 |
| Replica | `applying` | 5 | 7.55 | 19.4 | 14.2; 17.3 |
| Gateway | `intake` | 4 | 4.84 | 14.2 | 98.3; 98.7 |
| Gateway | `decision` | 4 | 462 | 602 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 6.62 | 26.8 | 11.9; 20.6 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s75 (south) | It was 141 ms after the median, and had the block 83.5 ms after it. *A slower machine:* % stolen, 62.6 against 0.90 |
| posted its verdict | s34 (asia) | It was 196 ms after the median, and had the block 178 ms after it. *Waiting for the log* |
| proved its share | s75 (south) | It was 69.8 ms after the median, and had the block 61.2 ms after it. *A slower machine:* % stolen, 57.1 against 1.08 |
| read the activation | s75 (south) | It was 38.4 ms after the median, and had the block 38.4 ms after it. *A slower machine:* % stolen, 57.1 against 1.10 |
| its last sweep was taken, from activation | s99 (asia) | It was 505 ms after the median. Its machine was like the others |
| answering for payouts | s50 (south) | It was last for 36 of 482. Its median answer took it 0.43 ms, against 2.60. *A slower machine:* % stolen, 12.6 against 1.58 |
| answering for payouts | s44 (asia) | It was last for 30 of 482. Its median answer took it 102 ms, against 2.60. *A slower machine:* % stolen, 10.8 against 1.58 |
| answering for payouts | s4 (asia) | It was last for 28 of 482. Its median answer took it 77.3 ms, against 2.60. *A slower machine:* % stolen, 15.8 against 1.58 |
| answering for sweeps | s94 (asia) | It was last for 148 of 2969. Its median answer took it 25.9 ms, against 11.1. Its machine was like the others |
| answering for sweeps | s57 (west) | It was last for 122 of 2969. Its median answer took it 45.4 ms, against 11.1. *A slower machine:* % stolen, 16.5 against 1.58 |
| answering for sweeps | s7 (west) | It was last for 113 of 2969. Its median answer took it 65.3 ms, against 11.1. *A slower machine:* threads that waited, 0.43 against 0.21 |
| the slowest 1% of requests |  | They waited 270 ms more than the typical: 106 in "earlier payouts are taken", 48.7 in "until the answers are in", 41.8 in "until a proposal that holds" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 335 | 13.1 | 156 kB by b2 (west) | 62.4 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 178 | 13.4 | 67 kB by b2 (west) | -94.3 | 0 kB by b1 (east) |
| 167 | 57.0 | 45 kB by b2 (west) | -225 |  |
| 162 | 43.3 | 25 kB by b2 (west) | -237 |  |
| 162 | 43.1 | 24 kB by b2 (west) | -220 |  |
| 161 | 57.1 | 22 kB by b2 (west) | -241 |  |
