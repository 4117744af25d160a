# Where the time went in the handover to epoch 1

Clocks were up to 65.8 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 574 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1014 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.35 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.8 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.8 | 11.5 | the 1889 s that signers computed, on their 164 processors |
| The handover, s | 59.5 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 431 | 429 | 7.60 | 399 | 496 | 80.0 | 7623 |
| 5 | 47.2 | 39.8 | 7.20 | 416 | 498 | 81.0 | 26202 |
| 10 | 234 | 161 | 6.40 | 875 | 1013 | 444 | 9306 |
| 15 | 30.4 | 111 | 6.40 | 677 | 790 | 59.4 | 15675 |
| 20 | 117 | 106 | 5.80 | 753 | 941 | 105 | 19833 |
| 25 | 51.8 | 62.8 | 5.40 | 679 | 824 | 160 | 17739 |
| 30 | 34.4 | 35.8 | 6 | 621 | 764 | 64.5 | 1306 |
| 35 | 43.6 | 41.8 | 6.20 | 627 | 734 | 155 | 0 |
| 40 | 42.8 | 34.8 | 6 | 623 | 732 | 156 | 1.80 |
| 45 | 50.4 | 59.6 | 6 | 608 | 737 | 150 | 1.60 |
| 50 | 29 | 28.4 | 6.40 | 616 | 710 | 73.4 | 0 |
| 55 | 27.2 | 29.0 | 6.03 | 615 | 740 | 131 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.24 | 0.28 | 0.04 |
| posted its verdict | 100 | 0.71 | 0.74 | 0.82 | 0.08 |
| proved its share | 100 | 1.17 | 1.19 | 1.30 | 0.11 |
| read the activation | 103 | 1.55 | 1.58 | 1.64 | 0.06 |
| its last sweep was taken, from activation | 80 | 28.3 | 28.7 | 29.0 | 0.23 |
| the same for all coins | 488438 | 16.3 | 26.3 | 45.4 | 19.1 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 313 | 343 | 343 | 0 |
| a signer has synced it | 82 | 327 | 348 | 356 | 7.76 |
| a member has answered for a payout, from the session's opening | 66 | 77.3 | 103 | 114 | 10.8 |
| the same for a sweep | 66 | 144 | 212 | 363 | 150 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 262 | 329 |
| in that one's queue, and for nonces | 1368 | 1093 |
| earlier parts, and sessions that failed | 79.4 | 4.52 |
| until the last part's answers are in | 496 | 328 |
| added up | 32.4 | 18.7 |
| submitted and taken | 44.1 | 40.3 |

## Single requests

These are means in ms, over the middle fifth of the 5680 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.53 | 0.37 |
| to a gateway | 30.0 | 75.5 |
| in the gateway | 0.27 | 2.24 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 4.16 | 30.1 |
| admitted | 0.69 | 1.76 |
| until a proposal that holds | 27.7 | 40.8 |
| its batch waits for a block | 33.0 | 58.6 |
| notarized | 159 | 179 |
| final | 95.8 | 107 |
| delivered to the coordinator | 6.07 | 12.8 |
| applied | 4.74 | 11.4 |
| synced | 1.40 | 1.50 |
| earlier payouts are taken | 44.2 | 375 |
| until a session opens | 0.17 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 140 | 88.5 |
| added up | 0.12 | 0.09 |
| until it is submitted | 2.11 | 2.97 |
| Bitcoin's node takes it | 14.5 | 36.0 |
| **all stages** | 564 | 1024 |
| **the measured wait** | 562 | 1005 |
| unexplained | -2.33 (-0.4%) | -19.0 (-1.9%) |

## What the machines did

This is for the 26.3 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.81; 0.89 | 0.54; 0.58 | 0.33; 0.37 | 0.52; 0.71 | 0.55 |
| its threads waited for one | 0.37; 1.28 | 0.25; 0.33 | 0.02; 0.05 | 0.26; 1.24 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.4; 62.1 | 35.2; 36.4 | 12.7; 15.0 | 27.0; 36.9 | 10.5 |
| stolen by other tenants, % | 1.88; 56.6 | 0.92; 5.10 | 0.30; 5.40 | 0.67; 46.1 | 1.65 |
| waiting for a disk, % | 0.18; 0.55 | 0.31; 0.46 | 0; 0 | 0.04; 0.06 | 0.03 |
| idle, % | 42.8; 86.0 | 62.6; 67.0 | 85.6; 88.2 | 70.2; 86.5 | 87.8 |
| its disk was busy, % | 0.97; 9.93 | 2.72; 3.65 | 0; 0.01 | 0.27; 1.21 | 0.92 |
| it sent, MB/s | 5.14; 5.97 | 2.68; 3.57 | 0.36; 0.41 | 68.8; 74.4 | 0.47 |
| it received, MB/s | 8.43; 9.20 | 1.12; 1.16 | 0.45; 0.57 | 5.03; 13.1 | 3.73 |
| over its loopback, MB/s | 8.56; 9.33 | 1.72; 1.84 | 0.51; 0.64 | 5.16; 13.1 | 3.82 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.81 | 21.1 | 7.55; 24.9 |
| Signer | `syncing` | 82 | 1.10 | 13.1 | 2.49; 19.8 |
| Signer | `turn` | 82 | 0.81 | 226 | 16.7; 68.9 |
| Signer | `signing` | 3 | 234 | 469 | 41.0; 62.1 |
| Signer | `background_turn` | 80 | 10.2 | 314 | 53.3; 67.4 |
| Signer | `background_signing` | 80 | 501 | 1026 | 62.7; 77.6 |
| Signer | `submission` | 82 | 17.2 | 137 | 15.9; 45.4 |
| Replica | `admission` | 5 | 0.46 | 3.10 | 6.14; 7.21 |
| Replica | `proposal` | 1 | 28.3 | 280 | 42.3 |
| Replica | `votes` | 5 | 246 | 347 | 99.2; 99.2 |
| Replica | `delivery` | 5 | 0.79 | 3.40 | 1.76; 1.94 |
| Replica | `applying` | 5 | 3.39 | 12.1 | 6.88; 6.98 |
| Gateway | `intake` | 4 | 0.22 | 6.81 | 3.69; 4.31 |
| Gateway | `decision` | 4 | 451 | 616 | 99.8; 99.9 |
| Gateway | `applying` | 4 | 2.80 | 8.55 | 5.01; 5.84 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s89 (asia) | It was 70.0 ms after the median, and had the block 22.0 ms after it. *A slower machine:* % stolen, 48.7 against 1.09 |
| posted its verdict | s75 (south) | It was 114 ms after the median, and had the block 58.3 ms after it. *A slower machine:* % stolen, 22.4 against 1.28 |
| proved its share | s89 (asia) | It was 130 ms after the median, and had the block 95.1 ms after it. *A slower machine:* % stolen, 52.1 against 1.38 |
| read the activation | s68 (europe) | It was 86.4 ms after the median, and had the block 86.4 ms after it. *A slower machine:* % stolen, 31.0 against 1.38 |
| its last sweep was taken, from activation | s63 (europe) | It was 680 ms after the median. Its machine was like the others |
| answering for payouts | s20 (south) | It was last for 33 of 375. Its median answer took it 0.38 ms, against 0.74. *The way there and back* |
| answering for payouts | s74 (asia) | It was last for 30 of 375. Its median answer took it 92.3 ms, against 0.74. *A slower machine:* % stolen, 51.0 against 2.18 |
| answering for payouts | s15 (south) | It was last for 24 of 375. Its median answer took it 0.32 ms, against 0.74. *The way there and back* |
| answering for sweeps | s74 (asia) | It was last for 112 of 2971. Its median answer took it 30.7 ms, against 9.74. *A slower machine:* % stolen, 51.0 against 2.18 |
| answering for sweeps | s24 (asia) | It was last for 110 of 2971. Its median answer took it 30.2 ms, against 9.74. Its machine was like the others |
| answering for sweeps | s89 (asia) | It was last for 109 of 2971. Its median answer took it 59.2 ms, against 9.74. *A slower machine:* % stolen, 54.6 against 2.18 |
| the slowest 1% of requests |  | They waited 443 ms more than the typical: 331 in "earlier payouts are taken", 45.5 in "to a gateway", 26.0 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 444 | 13.3 | 26 kB by b2 (west) | 172 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 178 | 13.7 | 42 kB by b2 (west) | -96.5 | 0 kB by b1 (east) |
| 164 | 14.1 | 13 kB by b2 (west) | -223 |  |
| 164 | 14.3 | 2 kB by b2 (west) | -238 |  |
| 160 | 25.5 | 10 kB by b2 (west) | -227 |  |
| 156 | 44.6 | 1 kB by b2 (west) | -222 |  |
