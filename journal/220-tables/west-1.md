# Where the time went in the handover to epoch 1

Clocks were up to 64.9 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 90.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 514 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1092 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 1.30 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.3 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.3 | 11.4 | the 1864 s that signers computed, on their 164 processors |
| The handover, s | 60.4 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 506 | 521 | 8.60 | 433 | 529 | 69.1 | 8745 |
| 5 | 75.6 | 76 | 8.60 | 402 | 495 | 83.1 | 25839 |
| 10 | 325 | 318 | 7.60 | 669 | 1073 | 583 | 8382 |
| 15 | 29.4 | 35.8 | 6 | 595 | 714 | 68.7 | 17655 |
| 20 | 32.8 | 32 | 6.20 | 592 | 746 | 168 | 19239 |
| 25 | 88.8 | 84.4 | 6.20 | 582 | 696 | 129 | 17176 |
| 30 | 71.6 | 77.4 | 6.60 | 564 | 650 | 160 | 646 |
| 35 | 42.2 | 40.2 | 6.20 | 556 | 644 | 132 | 0 |
| 40 | 26.2 | 28.4 | 6.20 | 574 | 663 | 125 | 0.40 |
| 45 | 29.6 | 28.6 | 6.40 | 562 | 641 | 111 | 4.60 |
| 50 | 28.8 | 30.4 | 6.60 | 570 | 685 | 125 | 0 |
| 55 | 27.8 | 25.5 | 6.29 | 569 | 708 | 177 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.22 | 0.24 | 0.31 | 0.08 |
| posted its verdict | 100 | 0.72 | 0.74 | 0.80 | 0.06 |
| proved its share | 100 | 1.12 | 1.15 | 1.22 | 0.07 |
| read the activation | 103 | 1.50 | 1.52 | 1.65 | 0.13 |
| its last sweep was taken, from activation | 80 | 27.9 | 28.3 | 28.5 | 0.12 |
| the same for all coins | 488436 | 16.0 | 26.0 | 46.4 | 20.5 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 314 | 344 | 344 | 0 |
| a signer has synced it | 82 | 321 | 348 | 365 | 16.7 |
| a member has answered for a payout, from the session's opening | 66 | 61.9 | 86.7 | 89.1 | 2.35 |
| the same for a sweep | 66 | 137 | 193 | 292 | 99.1 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 264 | 328 |
| in that one's queue, and for nonces | 1202 | 982 |
| earlier parts, and sessions that failed | 78.9 | 4.60 |
| until the last part's answers are in | 438 | 318 |
| added up | 29.1 | 17.9 |
| submitted and taken | 46.0 | 46.9 |

## Single requests

These are means in ms, over the middle fifth of the 6430 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.96 | 0.40 |
| to a gateway | 3.25 | 1.69 |
| in the gateway | 0.48 | 0.27 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 17.2 | 23.1 |
| admitted | 0.97 | 0.72 |
| until a proposal that holds | 26.2 | 167 |
| its batch waits for a block | 25.9 | 144 |
| notarized | 148 | 176 |
| final | 89.3 | 276 |
| delivered to the coordinator | 6.52 | 20.0 |
| applied | 6.45 | 27.9 |
| synced | 1.41 | 1.53 |
| earlier payouts are taken | 50.2 | 85.9 |
| until a session opens | 0.05 | 0.22 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 121 | 109 |
| added up | 0.17 | 0.12 |
| until it is submitted | 2.20 | 1.89 |
| Bitcoin's node takes it | 14.9 | 15.7 |
| **all stages** | 516 | 1051 |
| **the measured wait** | 513 | 1049 |
| unexplained | -2.47 (-0.5%) | -2.28 (-0.2%) |

## What the machines did

This is for the 26.0 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.79; 0.86 | 0.54; 0.54 | 0.35; 0.39 | 0.53; 0.72 | 0.59 |
| its threads waited for one | 0.36; 1.11 | 0.26; 0.40 | 0.03; 0.04 | 0.22; 1.26 | 0.05 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.5; 58.6 | 33.3; 35.1 | 12.9; 14.9 | 26.5; 38.4 | 12.6 |
| stolen by other tenants, % | 1.15; 54.7 | 2.68; 18.4 | 0.47; 5.01 | 1.63; 44.4 | 15.5 |
| waiting for a disk, % | 0.20; 0.42 | 0.36; 0.53 | 0; 0.01 | 0.05; 0.08 | 0.06 |
| idle, % | 44.0; 85.3 | 63.4; 64.0 | 81.6; 87.3 | 62.4; 85.6 | 71.8 |
| its disk was busy, % | 1.03; 8.85 | 3.20; 6.28 | 0.05; 0.07 | 0.27; 1.47 | 1.24 |
| it sent, MB/s | 5.16; 6.04 | 3.01; 3.63 | 0.39; 0.46 | 70.3; 73.3 | 0.53 |
| it received, MB/s | 8.41; 9.20 | 1.10; 1.13 | 0.46; 0.58 | 5.11; 12.9 | 3.95 |
| over its loopback, MB/s | 8.53; 9.33 | 1.82; 1.88 | 0.53; 0.65 | 5.26; 12.9 | 4.04 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.71 | 25.1 | 7.43; 23.0 |
| Signer | `syncing` | 82 | 1.13 | 10.7 | 2.50; 18.4 |
| Signer | `turn` | 82 | 0.70 | 190 | 20.8; 39.3 |
| Signer | `signing` | 4 | 173 | 288 | 12.4; 65.4 |
| Signer | `background_turn` | 80 | 9.46 | 274 | 50.8; 66.4 |
| Signer | `background_signing` | 80 | 424 | 865 | 55.6; 74.0 |
| Signer | `submission` | 82 | 17.6 | 148 | 17.7; 49.0 |
| Replica | `admission` | 5 | 0.58 | 4.50 | 6.66; 8.41 |
| Replica | `proposal` | 1 | 32.6 | 298 | 38.9 |
| Replica | `votes` | 5 | 256 | 349 | 99.9; 100.0 |
| Replica | `delivery` | 5 | 0.87 | 4.17 | 1.76; 2.55 |
| Replica | `applying` | 5 | 3.46 | 14.2 | 6.76; 7.60 |
| Gateway | `intake` | 4 | 0.26 | 64.7 | 4.58; 5.58 |
| Gateway | `decision` | 4 | 385 | 836 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.97 | 10.0 | 5.54; 5.68 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s74 (asia) | It was 96.4 ms after the median, and had the block 68.2 ms after it. *A slower machine:* % stolen, 45.3 against 0.87 |
| posted its verdict | s74 (asia) | It was 81.8 ms after the median, and had the block 24.5 ms after it. *A slower machine:* % stolen, 45.3 against 0.83 |
| proved its share | s74 (asia) | It was 102 ms after the median, and had the block 74.3 ms after it. *A slower machine:* % stolen, 45.3 against 0.83 |
| read the activation | s89 (asia) | It was 146 ms after the median, and had the block 146 ms after it. *A slower machine:* % stolen, 52.3 against 0.83 |
| its last sweep was taken, from activation | s43 (europe) | It was 531 ms after the median. Its machine was like the others |
| answering for payouts | s69 (asia) | It was last for 32 of 410. Its median answer took it 47.6 ms, against 0.77. Its machine was like the others |
| answering for payouts | s50 (south) | It was last for 27 of 410. Its median answer took it 0.36 ms, against 0.77. *A slower machine:* % stolen, 36.0 against 1.06 |
| answering for payouts | s39 (asia) | It was last for 24 of 410. Its median answer took it 45.9 ms, against 0.77. Its machine was like the others |
| answering for sweeps | s74 (asia) | It was last for 185 of 2971. Its median answer took it 20.7 ms, against 9.15. *A slower machine:* % stolen, 26.3 against 1.06 |
| answering for sweeps | s50 (south) | It was last for 160 of 2971. Its median answer took it 31.8 ms, against 9.15. *A slower machine:* % stolen, 36.0 against 1.06 |
| answering for sweeps | s64 (asia) | It was last for 121 of 2971. Its median answer took it 9.82 ms, against 9.15. *The way there and back* |
| the slowest 1% of requests |  | They waited 535 ms more than the typical: 186 in "final", 141 in "until a proposal that holds", 118 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 583 | 12.8 | 3 kB by b2 (west) | -140 | 5 kB by b2 (west), 2 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west) |
| 183 | 13.4 | 51 kB by b1 (east) | -101 |  |
| 177 | 58.2 | 12 kB by b1 (east) | -233 |  |
| 168 | 22.5 | 1 kB by b1 (east) | -228 |  |
| 162 | 22.7 | 0 kB by b1 (east) | -253 |  |
| 160 | 32.9 | 6 kB by b1 (east) | -226 |  |
