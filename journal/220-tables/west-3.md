# Where the time went in the handover to epoch 1

Clocks were up to 64.2 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 531 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1035 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 1.45 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.8 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.8 | 11.5 | the 1892 s that signers computed, on their 164 processors |
| The handover, s | 61.0 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 431 | 438 | 8.40 | 471 | 575 | 70.1 | 7458 |
| 5 | 58.4 | 58 | 8.40 | 461 | 612 | 66.7 | 26136 |
| 10 | 241 | 110 | 7.60 | 620 | 845 | 378 | 10527 |
| 15 | 29.6 | 162 | 7 | 625 | 769 | 130 | 14388 |
| 20 | 63.6 | 34.8 | 6.80 | 599 | 719 | 183 | 18051 |
| 25 | 80.6 | 107 | 7.20 | 606 | 687 | 95.6 | 18909 |
| 30 | 35.6 | 37 | 6.60 | 575 | 685 | 129 | 2213 |
| 35 | 46 | 46.8 | 6.20 | 570 | 649 | 78.9 | 0 |
| 40 | 27.8 | 26 | 6.20 | 566 | 681 | 120 | 0.80 |
| 45 | 42.8 | 44.6 | 6.80 | 547 | 667 | 126 | 4.20 |
| 50 | 34 | 32 | 6.40 | 589 | 692 | 172 | 0 |
| 55 | 48.9 | 36.0 | 6.19 | 550 | 649 | 75.5 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.22 | 0.24 | 0.34 | 0.10 |
| posted its verdict | 100 | 0.80 | 0.83 | 0.95 | 0.12 |
| proved its share | 100 | 1.28 | 1.30 | 1.41 | 0.11 |
| read the activation | 103 | 1.66 | 1.67 | 1.73 | 0.06 |
| its last sweep was taken, from activation | 80 | 28.5 | 28.8 | 29.0 | 0.14 |
| the same for all coins | 488436 | 16.4 | 26.6 | 46.7 | 20.0 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 314 | 345 | 345 | 0 |
| a signer has synced it | 82 | 320 | 350 | 369 | 18.7 |
| a member has answered for a payout, from the session's opening | 66 | 62.8 | 92.7 | 103 | 10.5 |
| the same for a sweep | 66 | 139 | 191 | 308 | 117 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 265 | 338 |
| in that one's queue, and for nonces | 1195 | 1022 |
| earlier parts, and sessions that failed | 80.9 | 2.84 |
| until the last part's answers are in | 446 | 336 |
| added up | 29.4 | 19.2 |
| submitted and taken | 83.8 | 65.5 |

## Single requests

These are means in ms, over the middle fifth of the 5747 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.35 | 0.33 |
| to a gateway | 2.04 | 1.50 |
| in the gateway | 0.36 | 0.25 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 17.4 | 11.5 |
| admitted | 1.02 | 1.57 |
| until a proposal that holds | 27.3 | 171 |
| its batch waits for a block | 33.4 | 46.6 |
| notarized | 146 | 180 |
| final | 93.5 | 112 |
| delivered to the coordinator | 6.49 | 4.82 |
| applied | 4.07 | 9.76 |
| synced | 1.43 | 1.56 |
| earlier payouts are taken | 64.5 | 71.0 |
| until a session opens | 0.04 | 0.33 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 120 | 176 |
| added up | 0.17 | 0.09 |
| until it is submitted | 2.29 | 2.16 |
| Bitcoin's node takes it | 14.7 | 17.1 |
| **all stages** | 535 | 807 |
| **the measured wait** | 532 | 803 |
| unexplained | -2.67 (-0.5%) | -3.93 (-0.5%) |

## What the machines did

This is for the 26.6 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.79; 0.85 | 0.53; 0.58 | 0.32; 0.37 | 0.54; 0.78 | 0.49 |
| its threads waited for one | 0.34; 1.45 | 0.29; 0.55 | 0.02; 0.03 | 0.28; 1.79 | 0.01 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.0; 58.4 | 34.2; 36.0 | 11.9; 13.7 | 27.1; 36.2 | 9.84 |
| stolen by other tenants, % | 0.90; 49.4 | 6.50; 32.2 | 0.11; 0.81 | 1.00; 53.1 | 0.67 |
| waiting for a disk, % | 0.20; 0.48 | 0.43; 0.78 | 0.01; 0.02 | 0.05; 0.08 | 0.02 |
| idle, % | 44.5; 81.9 | 58.9; 62.2 | 86.6; 88.3 | 61.9; 86.0 | 89.5 |
| its disk was busy, % | 1.04; 7.71 | 3.55; 8.90 | 0.06; 0.09 | 0.28; 1.69 | 0.37 |
| it sent, MB/s | 5.11; 5.59 | 2.80; 3.18 | 0.33; 0.38 | 68.9; 73.2 | 0.45 |
| it received, MB/s | 8.38; 8.82 | 1.09; 1.18 | 0.44; 0.56 | 5.15; 12.0 | 3.70 |
| over its loopback, MB/s | 8.50; 8.95 | 1.79; 1.80 | 0.50; 0.63 | 5.46; 12.1 | 3.79 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.81 | 21.1 | 7.46; 25.5 |
| Signer | `syncing` | 82 | 1.16 | 14.2 | 2.51; 14.8 |
| Signer | `turn` | 82 | 0.70 | 274 | 31.9; 55.1 |
| Signer | `signing` | 4 | 193 | 351 | 24.9; 68.9 |
| Signer | `background_turn` | 80 | 9.29 | 261 | 51.8; 61.6 |
| Signer | `background_signing` | 80 | 437 | 887 | 54.7; 71.8 |
| Signer | `submission` | 82 | 24.3 | 296 | 21.7; 56.6 |
| Replica | `admission` | 5 | 0.56 | 4.73 | 6.82; 11.9 |
| Replica | `proposal` | 1 | 30.4 | 342 | 40.0 |
| Replica | `votes` | 5 | 255 | 351 | 99.5; 99.6 |
| Replica | `delivery` | 5 | 1.13 | 22.9 | 2.29; 16.4 |
| Replica | `applying` | 5 | 3.59 | 14.7 | 6.74; 8.88 |
| Gateway | `intake` | 4 | 0.23 | 8.41 | 3.12; 4.35 |
| Gateway | `decision` | 4 | 393 | 625 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 2.90 | 7.37 | 5.11; 5.45 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s4 (asia) | It was 120 ms after the median, and had the block 53.4 ms after it. *A slower machine:* % stolen, 53.9 against 0.44 |
| posted its verdict | s96 (east) | It was 150 ms after the median, and had the block -14.4 ms after it. *A slower machine:* % stolen, 49.9 against 0.44 |
| proved its share | s4 (asia) | It was 133 ms after the median, and had the block 102 ms after it. *A slower machine:* % stolen, 53.3 against 0.44 |
| read the activation | s72 (west) | It was 77.2 ms after the median, and had the block 77.2 ms after it. *A slower machine:* % stolen, 37.9 against 0.45 |
| its last sweep was taken, from activation | s9 (asia) | It was 486 ms after the median. Its machine was like the others |
| answering for payouts | s64 (asia) | It was last for 189 of 425. Its median answer took it 8.74 ms, against 0.82. *A slower machine:* % stolen, 45.2 against 1.49 |
| answering for payouts | s5 (south) | It was last for 11 of 425. Its median answer took it 0.31 ms, against 0.82. *The way there and back* |
| answering for payouts | s103 (europe) | It was last for 11 of 425. Its median answer took it 48.5 ms, against 0.82. *A slower machine:* % stolen, 13.4 against 1.49 |
| answering for sweeps | s75 (south) | It was last for 165 of 2971. Its median answer took it 24.0 ms, against 8.80. *A slower machine:* % stolen, 34.3 against 1.49 |
| answering for sweeps | s54 (asia) | It was last for 138 of 2971. Its median answer took it 10.4 ms, against 8.80. *The way there and back* |
| answering for sweeps | s64 (asia) | It was last for 125 of 2971. Its median answer took it 20.9 ms, against 8.80. *A slower machine:* % stolen, 45.2 against 1.49 |
| the slowest 1% of requests |  | They waited 271 ms more than the typical: 144 in "until a proposal that holds", 56.3 in "until the answers are in", 33.7 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 378 | 14.1 | 58 kB by b1 (east) | 80.4 | 8 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west) |
| 215 | 13.9 | 1 kB by b2 (west) | -116 | 5 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 6 kB by b2 (west) |
| 183 | 14.5 | 47 kB by b1 (east) | -103 |  |
| 183 | 22.9 | 5 kB by b1 (east) | -242 |  |
| 172 | 51.1 | 2 kB by b1 (east) | -242 |  |
| 171 | 50.9 | 5 kB by b1 (east) | -230 |  |
