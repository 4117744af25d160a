# Where the time went in the handover to epoch 1

Clocks were up to 64.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 86.9 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 538 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 915 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 1.24 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.6 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.6 | 11.3 | the 1855 s that signers computed, on their 164 processors |
| The handover, s | 60.0 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 466 | 465 | 8 | 470 | 582 | 70.7 | 8514 |
| 5 | 30.6 | 30.6 | 8 | 415 | 579 | 58.6 | 26004 |
| 10 | 277 | 275 | 6.60 | 593 | 895 | 442 | 7689 |
| 15 | 50.4 | 38.4 | 6.20 | 601 | 709 | 104 | 19140 |
| 20 | 79.2 | 93.4 | 6.20 | 574 | 678 | 126 | 17655 |
| 25 | 74.2 | 74.6 | 6.20 | 580 | 676 | 75.9 | 17737 |
| 30 | 26.6 | 25.6 | 6.40 | 576 | 662 | 130 | 945 |
| 35 | 43.8 | 44.2 | 6.80 | 576 | 686 | 164 | 0 |
| 40 | 76.4 | 55 | 6.20 | 575 | 670 | 104 | 1 |
| 45 | 74.2 | 94.6 | 6.40 | 563 | 660 | 74.1 | 2.40 |
| 50 | 29.6 | 30 | 6.20 | 561 | 667 | 171 | 0 |
| 55 | 26.6 | 27.4 | 6.25 | 567 | 644 | 138 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.24 | 0.27 | 0.03 |
| posted its verdict | 100 | 0.75 | 0.78 | 0.79 | 0.01 |
| proved its share | 100 | 1.12 | 1.14 | 1.17 | 0.03 |
| read the activation | 103 | 1.45 | 1.48 | 1.48 | 0.01 |
| its last sweep was taken, from activation | 80 | 28.3 | 28.6 | 28.7 | 0.15 |
| the same for all coins | 488434 | 15.7 | 26.4 | 45.9 | 19.6 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 313 | 343 | 343 | 0 |
| a signer has synced it | 82 | 319 | 349 | 359 | 9.78 |
| a member has answered for a payout, from the session's opening | 66 | 61.9 | 87.1 | 92.9 | 5.84 |
| the same for a sweep | 66 | 137 | 189 | 296 | 107 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 269 | 328 |
| in that one's queue, and for nonces | 1171 | 829 |
| earlier parts, and sessions that failed | 70.4 | 3.99 |
| until the last part's answers are in | 445 | 315 |
| added up | 29.6 | 18.1 |
| submitted and taken | 60.5 | 48.1 |

## Single requests

These are means in ms, over the middle fifth of the 6273 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.35 | 0.39 |
| to a gateway | 2.07 | 1.80 |
| in the gateway | 0.69 | 0.35 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 14.0 | 12.4 |
| admitted | 1.03 | 0.91 |
| until a proposal that holds | 27.0 | 238 |
| its batch waits for a block | 26.2 | 72.9 |
| notarized | 154 | 177 |
| final | 96.2 | 106 |
| delivered to the coordinator | 5.34 | 2.93 |
| applied | 5.86 | 14.8 |
| synced | 1.64 | 3.26 |
| earlier payouts are taken | 58.7 | 2.30 |
| until a session opens | 0.17 | 1.01 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 129 | 171 |
| added up | 0.19 | 0.10 |
| until it is submitted | 2.99 | 1.26 |
| Bitcoin's node takes it | 14.8 | 13.3 |
| **all stages** | 540 | 820 |
| **the measured wait** | 538 | 818 |
| unexplained | -2.69 (-0.5%) | -2.42 (-0.3%) |

## What the machines did

This is for the 26.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.79; 0.86 | 0.53; 0.59 | 0.34; 0.41 | 0.53; 0.79 | 0.62 |
| its threads waited for one | 0.33; 0.97 | 0.26; 0.31 | 0.02; 0.05 | 0.24; 1.76 | 0.03 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 52.6; 58.9 | 34.0; 36.7 | 13.0; 15.6 | 27.3; 34.9 | 11.8 |
| stolen by other tenants, % | 0.67; 42.1 | 1.41; 12.5 | 0.42; 3.18 | 0.58; 53.9 | 0.91 |
| waiting for a disk, % | 0.20; 0.35 | 0.34; 0.48 | 0.01; 0.02 | 0.04; 0.13 | 0.03 |
| idle, % | 44.9; 86.5 | 61.6; 64.6 | 85.3; 87.7 | 70.7; 85.9 | 87.2 |
| its disk was busy, % | 1.01; 5.60 | 3.03; 4.62 | 0.06; 0.06 | 0.27; 1.37 | 0.40 |
| it sent, MB/s | 5.09; 5.83 | 3.45; 3.94 | 0.41; 0.43 | 69.2; 74.0 | 0.58 |
| it received, MB/s | 8.36; 9.11 | 1.12; 1.14 | 0.48; 0.56 | 4.95; 11.9 | 3.83 |
| over its loopback, MB/s | 8.47; 9.24 | 1.86; 1.91 | 0.55; 0.64 | 5.22; 11.9 | 3.94 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.66 | 16.9 | 7.45; 15.9 |
| Signer | `syncing` | 82 | 1.10 | 8.47 | 2.46; 11.3 |
| Signer | `turn` | 82 | 0.71 | 144 | 20.8; 36.1 |
| Signer | `signing` | 4 | 177 | 271 | 10.2; 69.7 |
| Signer | `background_turn` | 80 | 8.81 | 277 | 51.6; 64.5 |
| Signer | `background_signing` | 80 | 423 | 986 | 55.0; 75.0 |
| Signer | `submission` | 82 | 16.7 | 238 | 15.3; 60.4 |
| Replica | `admission` | 5 | 0.49 | 3.39 | 6.96; 7.73 |
| Replica | `proposal` | 1 | 28.1 | 344 | 46.0 |
| Replica | `votes` | 5 | 256 | 346 | 99.2; 99.4 |
| Replica | `delivery` | 5 | 0.81 | 3.74 | 1.78; 1.91 |
| Replica | `applying` | 5 | 3.45 | 10.5 | 6.57; 6.99 |
| Gateway | `intake` | 4 | 0.23 | 7.13 | 3.57; 5.05 |
| Gateway | `decision` | 4 | 407 | 685 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.92 | 7.72 | 5.27; 5.85 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s87 (west) | It was 56.2 ms after the median, and had the block 6.07 ms after it. *A slower machine:* % stolen, 48.8 against 0.43 |
| posted its verdict | s47 (west) | It was 42.1 ms after the median, and had the block -1.34 ms after it. *A slower machine:* % stolen, 48.0 against 0.43 |
| proved its share | s87 (west) | It was 57.5 ms after the median, and had the block 6.30 ms after it. *A slower machine:* % stolen, 50.1 against 0.42 |
| read the activation | s50 (south) | It was 35.2 ms after the median, and had the block 35.2 ms after it. *A slower machine:* % stolen, 42.7 against 0.43 |
| its last sweep was taken, from activation | s34 (asia) | It was 448 ms after the median. Its machine was like the others |
| answering for payouts | s14 (asia) | It was last for 95 of 398. Its median answer took it 26.2 ms, against 0.73. *A slower machine:* % stolen, 27.0 against 0.84 |
| answering for payouts | s54 (asia) | It was last for 90 of 398. Its median answer took it 22.7 ms, against 0.73. *A slower machine:* % stolen, 26.7 against 0.84 |
| answering for payouts | s64 (asia) | It was last for 27 of 398. Its median answer took it 12.8 ms, against 0.73. *A slower machine:* % stolen, 10.5 against 0.84 |
| answering for sweeps | s50 (south) | It was last for 157 of 2972. Its median answer took it 43.3 ms, against 8.34. *A slower machine:* % stolen, 26.8 against 0.84 |
| answering for sweeps | s64 (asia) | It was last for 146 of 2972. Its median answer took it 10.6 ms, against 8.34. *A slower machine:* % stolen, 10.5 against 0.84 |
| answering for sweeps | s74 (asia) | It was last for 122 of 2972. Its median answer took it 11.2 ms, against 8.34. *The way there and back* |
| the slowest 1% of requests |  | They waited 280 ms more than the typical: 211 in "until a proposal that holds", 46.7 in "its batch waits for a block", 41.8 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 442 | 11.7 | 47 kB by b1 (east) | 163 | 12 kB by b2 (west), 2 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west) |
| 182 | 12.2 | 48 kB by b1 (east) | -97.6 | 0 kB by b2 (west) |
| 171 | 53.9 | 15 kB by b1 (east) | -226 |  |
| 164 | 36.1 | 0 kB by b1 (east) | -239 |  |
| 163 | 35.9 | 8 kB by b1 (east) | -225 |  |
| 162 | 14.4 | 0 kB by b1 (east) | -243 |  |
