# Where the time went in the handover to epoch 1

Clocks were up to 63.9 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 678 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1022 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.52 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 29.7 | 30.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 29.7 | 13.0 | the 2133 s that signers computed, on their 164 processors |
| The handover, s | 62.1 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2055 | 2005 | 9 | 470 | 575 | 75.5 | 5709 |
| 5 | 2116 | 2097 | 9 | 494 | 724 | 85.1 | 21054 |
| 10 | 2067 | 1943 | 8 | 526 | 1022 | 543 | 14355 |
| 15 | 2036 | 2104 | 8 | 724 | 962 | 84.4 | 14586 |
| 20 | 2029 | 2074 | 7.60 | 710 | 854 | 114 | 19404 |
| 25 | 2065 | 2024 | 7.20 | 722 | 839 | 193 | 17160 |
| 30 | 2066 | 2078 | 7.40 | 682 | 793 | 120 | 5412 |
| 35 | 2061 | 2077 | 7.40 | 682 | 775 | 163 | 0 |
| 40 | 2052 | 2026 | 7.20 | 680 | 798 | 122 | 0 |
| 45 | 2032 | 2081 | 7.40 | 662 | 784 | 121 | 3.80 |
| 50 | 2032 | 1969 | 7 | 657 | 767 | 93.3 | 0 |
| 55 | 2034 | 2047 | 7.50 | 762 | 898 | 234 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.23 | 0.27 | 0.40 | 0.12 |
| posted its verdict | 100 | 0.78 | 0.84 | 0.90 | 0.07 |
| proved its share | 100 | 1.27 | 1.30 | 1.50 | 0.20 |
| read the activation | 103 | 1.74 | 1.76 | 1.84 | 0.08 |
| its last sweep was taken, from activation | 80 | 29.3 | 29.7 | 29.8 | 0.12 |
| the same for all coins | 488419 | 16.8 | 27.2 | 47.8 | 20.6 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 323 | 349 | 349 | 0 |
| a signer has synced it | 82 | 340 | 361 | 389 | 28.4 |
| a member has answered for a payout, from the session's opening | 66 | 88.2 | 145 | 151 | 6.44 |
| the same for a sweep | 66 | 153 | 238 | 398 | 160 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 284 | 355 |
| in that one's queue, and for nonces | 1673 | 1057 |
| earlier parts, and sessions that failed | 89.2 | 9.07 |
| until the last part's answers are in | 560 | 324 |
| added up | 37.2 | 17.8 |
| submitted and taken | 37.9 | 35.3 |

## Single requests

These are means in ms, over the middle fifth of the 127426 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.40 | 0.33 |
| to a gateway | 36.5 | 26.0 |
| in the gateway | 4.81 | 268 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 9.23 | 20.9 |
| admitted | 2.02 | 1.99 |
| until a proposal that holds | 26.9 | 89.4 |
| its batch waits for a block | 60.6 | 81.7 |
| notarized | 175 | 183 |
| final | 115 | 134 |
| delivered to the coordinator | 3.73 | 25.1 |
| applied | 6.56 | 14.5 |
| synced | 1.31 | 1.68 |
| earlier payouts are taken | 104 | 214 |
| until a session opens | 0.01 | 0.63 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 116 | 129 |
| added up | 0.11 | 0.13 |
| until it is submitted | 1.88 | 2.98 |
| Bitcoin's node takes it | 15.9 | 17.1 |
| **all stages** | 680 | 1210 |
| **the measured wait** | 678 | 1206 |
| unexplained | -2.81 (-0.4%) | -3.62 (-0.3%) |

## What the machines did

This is for the 27.2 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.88; 0.95 | 0.77; 0.99 | 1.22; 1.28 | 0.60; 0.63 | 2.37 |
| its threads waited for one | 0.47; 1.18 | 0.50; 1.08 | 0.85; 1.36 | 0.36; 0.74 | 0.51 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 57.8; 62.9 | 40.4; 44.1 | 42.6; 44.2 | 30.2; 41.7 | 43.2 |
| stolen by other tenants, % | 1.79; 43.3 | 1.76; 24.1 | 13.2; 30.7 | 9.20; 12.8 | 3.57 |
| waiting for a disk, % | 0.26; 0.39 | 0.40; 0.69 | 0.03; 0.04 | 0.05; 0.08 | 0.03 |
| idle, % | 38.4; 67.8 | 56.0; 61.0 | 41.6; 53.5 | 59.1; 72.7 | 53.2 |
| its disk was busy, % | 1.20; 6.22 | 3.36; 8.04 | 0.32; 0.40 | 0.35; 0.51 | 0.59 |
| it sent, MB/s | 5.17; 5.78 | 12.8; 13.4 | 4.37; 4.38 | 68.1; 73.9 | 5.23 |
| it received, MB/s | 8.67; 9.27 | 3.79; 3.97 | 2.26; 2.32 | 8.11; 17.3 | 12.5 |
| over its loopback, MB/s | 8.80; 9.40 | 5.22; 5.23 | 2.45; 2.50 | 8.26; 17.3 | 13.0 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 8.70 | 35.6 | 17.2; 38.0 |
| Signer | `syncing` | 82 | 1.32 | 10.2 | 2.84; 13.4 |
| Signer | `turn` | 82 | 2.46 | 294 | 24.4; 86.1 |
| Signer | `signing` | 4 | 246 | 503 | 29.8; 69.2 |
| Signer | `background_turn` | 80 | 16.8 | 355 | 61.2; 73.7 |
| Signer | `background_signing` | 80 | 553 | 1168 | 67.3; 78.9 |
| Signer | `submission` | 82 | 17.3 | 86.7 | 22.1; 33.6 |
| Replica | `admission` | 5 | 1.88 | 14.3 | 21.2; 36.3 |
| Replica | `proposal` | 1 | 27.1 | 214 | 51.5 |
| Replica | `votes` | 5 | 254 | 385 | 99.8; 99.9 |
| Replica | `delivery` | 5 | 1.29 | 10.4 | 2.53; 5.72 |
| Replica | `applying` | 5 | 8.43 | 28.9 | 16.4; 23.3 |
| Gateway | `intake` | 4 | 5.54 | 25.1 | 97.2; 97.9 |
| Gateway | `decision` | 4 | 475 | 738 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 8.03 | 43.2 | 16.4; 20.4 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s75 (south) | It was 164 ms after the median, and had the block 155 ms after it. *A slower machine:* % stolen, 57.4 against 3.16 |
| posted its verdict | s100 (south) | It was 117 ms after the median, and had the block 61.3 ms after it. *A slower machine:* % stolen, 36.0 against 2.70 |
| proved its share | s98 (europe) | It was 227 ms after the median, and had the block 196 ms after it. *A slower machine:* % stolen, 39.3 against 2.76 |
| read the activation | s75 (south) | It was 98.5 ms after the median, and had the block 98.5 ms after it. *A slower machine:* % stolen, 55.0 against 2.76 |
| its last sweep was taken, from activation | s4 (asia) | It was 490 ms after the median. Its machine was like the others |
| answering for payouts | s44 (asia) | It was last for 35 of 480. Its median answer took it 104 ms, against 9.02. *A slower machine:* % stolen, 24.7 against 2.74 |
| answering for payouts | s45 (south) | It was last for 28 of 480. Its median answer took it 0.46 ms, against 9.02. *A slower machine:* % stolen, 12.7 against 2.74 |
| answering for payouts | s79 (asia) | It was last for 20 of 480. Its median answer took it 101 ms, against 9.02. Its machine was like the others |
| answering for sweeps | s50 (south) | It was last for 128 of 2973. Its median answer took it 34.5 ms, against 14.7. *A slower machine:* % stolen, 15.3 against 2.74 |
| answering for sweeps | s3 (europe) | It was last for 108 of 2973. Its median answer took it 30.3 ms, against 14.7. Its machine was like the others |
| answering for sweeps | s40 (south) | It was last for 107 of 2973. Its median answer took it 16.0 ms, against 14.7. *The way there and back* |
| the slowest 1% of requests |  | They waited 529 ms more than the typical: 263 in "in the gateway", 110 in "earlier payouts are taken", 62.5 in "until a proposal that holds" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 543 | 13.5 | 27 kB by b1 (east) | -149 | 26 kB by b1 (east), 23 kB by b1 (east), 9 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 234 | 61.1 | 33 kB by b2 (west) | -324 |  |
| 193 | 26.3 | 26 kB by b2 (west) | -225 |  |
| 178 | 59.1 | 24 kB by b2 (west) | -268 |  |
| 177 | 14.1 | 135 kB by b2 (west) | -100 |  |
| 166 | 58.2 | 26 kB by b2 (west) | -259 |  |
