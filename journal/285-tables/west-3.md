# Where the time went in the handover to epoch 1

Clocks were up to 54.9 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 503 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 737 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 1.20 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.8 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.8 | 8.07 | the 1323 s that signers computed, on their 164 processors |
| The handover, s | 59.1 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 459 | 475 | 9 | 439 | 519 | 59.6 | 13662 | 359 |
| 5 | 40.8 | 37 | 6.80 | 460 | 582 | 87.6 | 20955 | 304 |
| 10 | 70.6 | 64.8 | 7.20 | 438 | 627 | 86.0 | 16335 | 298 |
| 15 | 252 | 261 | 7 | 588 | 683 | 381 | 11814 | 539 |
| 20 | 42.8 | 43 | 6.40 | 594 | 720 | 201 | 19668 | 520 |
| 25 | 54 | 53.6 | 6.20 | 585 | 675 | 87.9 | 14919 | 424 |
| 30 | 50.2 | 51 | 6.80 | 566 | 659 | 115 | 349 | 447 |
| 35 | 33.4 | 33.4 | 6.60 | 553 | 644 | 78.8 | 0 | 414 |
| 40 | 27 | 26.4 | 6.60 | 566 | 737 | 169 | 2 | 506 |
| 45 | 24.8 | 25.2 | 6.80 | 556 | 652 | 119 | 3.60 | 433 |
| 50 | 71.8 | 70.6 | 7 | 562 | 646 | 83.8 | 0 | 414 |
| 55 | 77.7 | 49.0 | 6.86 | 561 | 682 | 172 | 0 | 472 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.23 | 0.24 | 0.02 |
| posted its verdict | 100 | 0.68 | 0.70 | 0.72 | 0.02 |
| proved its share | 100 | 1.05 | 1.07 | 1.09 | 0.02 |
| read the activation | 103 | 1.40 | 1.42 | 1.45 | 0.03 |
| its last sweep was taken, from activation | 80 | 27.4 | 27.8 | 28.0 | 0.12 |
| the same for all coins | 488534 | 13.3 | 25.2 | 45.2 | 20.1 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 342 | 342 | 0 |
| a signer has synced it | 82 | 317 | 345 | 349 | 3.71 |
| a member has answered for a payout, from the session's opening | 66 | 61.8 | 86.7 | 90.6 | 3.89 |
| the same for a sweep | 54 | 107 | 137 | 158 | 21.4 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 231 | 329 |
| in that one's queue, and for nonces | 698 | 836 |
| earlier parts, and sessions that failed | 53.9 | 4.87 |
| until the last part's answers are in | 291 | 250 |
| added up | 15.9 | 11.8 |
| submitted and taken | 45.6 | 45.3 |

## Single requests

These are means in ms, over the middle fifth of the 5949 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.90 | 0.43 |
| to a gateway | 5.58 | 1.72 |
| in the gateway | 0.27 | 0.28 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 21.9 | 4.27 |
| admitted | 0.71 | 0.88 |
| until a proposal that holds | 25.5 | 99.4 |
| its batch waits for a block | 29.3 | 49.9 |
| notarized | 131 | 186 |
| final | 84.9 | 127 |
| delivered to the coordinator | 7.33 | 10.8 |
| applied | 6.84 | 7.52 |
| synced | 2.47 | 1.24 |
| earlier payouts are taken | 55.2 | 35.8 |
| until a session opens | 0.06 | 0.74 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 111 | 155 |
| added up | 0.20 | 0.11 |
| until it is submitted | 4.41 | 16.0 |
| Bitcoin's node takes it | 18.8 | 19.9 |
| **all stages** | 506 | 718 |
| **the measured wait** | 502 | 713 |
| unexplained | -3.85 (-0.8%) | -4.87 (-0.7%) |

## What the machines did

This is for the 25.2 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.54; 0.71 | 0.44; 0.58 | 0.31; 0.37 | 0.43; 0.64 | 0.58 |
| its threads waited for one | 0.21; 0.65 | 0.17; 0.49 | 0.03; 0.07 | 0.20; 1.72 | 0.06 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 41.6; 55.8 | 29.9; 35.6 | 14.0; 17.3 | 25.0; 37.9 | 14.7 |
| stolen by other tenants, % | 0.96; 28.2 | 4.34; 18.2 | 0.53; 6.64 | 1.74; 42.8 | 5.11 |
| waiting for a disk, % | 0.21; 0.35 | 0.32; 0.48 | 0.01; 0.02 | 0.04; 0.09 | 0.03 |
| idle, % | 56.7; 83.9 | 65.4; 69.0 | 80.5; 89.8 | 73.7; 83.2 | 80.1 |
| its disk was busy, % | 0.94; 3.01 | 2.62; 5.29 | 0.11; 0.20 | 0.21; 1.29 | 0.71 |
| it sent, MB/s | 4.10; 4.59 | 3.25; 3.72 | 0.43; 0.44 | 70.4; 75.6 | 0.58 |
| it received, MB/s | 7.36; 7.71 | 1.16; 1.19 | 0.50; 0.55 | 5.53; 13.1 | 4.24 |
| over its loopback, MB/s | 7.52; 7.93 | 2.03; 2.08 | 0.64; 0.69 | 5.74; 13.2 | 4.40 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.96 | 13.7 | 5.62; 12.7 |
| Signer | `syncing` | 82 | 0.96 | 5.67 | 2.06; 6.11 |
| Signer | `turn` | 82 | 0.63 | 204 | 20.9; 46.8 |
| Signer | `signing` | 4 | 174 | 300 | 8.89; 65.2 |
| Signer | `background_turn` | 80 | 3.39 | 96.6 | 26.2; 59.2 |
| Signer | `background_signing` | 80 | 293 | 599 | 37.7; 45.3 |
| Signer | `submission` | 82 | 18.5 | 136 | 15.6; 41.2 |
| Replica | `admission` | 5 | 0.42 | 3.08 | 5.66; 9.45 |
| Replica | `proposal` | 1 | 30.7 | 219 | 23.3 |
| Replica | `votes` | 5 | 120 | 349 | 99.3; 99.5 |
| Replica | `delivery` | 5 | 1.00 | 15.2 | 2.21; 10.9 |
| Replica | `applying` | 5 | 3.30 | 11.9 | 6.47; 8.21 |
| Gateway | `intake` | 4 | 0.22 | 6.53 | 3.75; 3.92 |
| Gateway | `decision` | 4 | 344 | 591 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.58 | 8.32 | 4.57; 5.49 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 33.0 ms after the median, and had the block -3.24 ms after it. Its machine was like the others |
| posted its verdict | s74 (asia) | It was 40.7 ms after the median, and had the block 28.8 ms after it. *A slower machine:* % stolen, 32.3 against 0.83 |
| proved its share | s74 (asia) | It was 40.4 ms after the median, and had the block 39.2 ms after it. *A slower machine:* % stolen, 32.3 against 0.90 |
| read the activation | s74 (asia) | It was 44.3 ms after the median, and had the block 44.3 ms after it. *A slower machine:* % stolen, 29.9 against 0.94 |
| its last sweep was taken, from activation | s54 (asia) | It was 564 ms after the median. Its machine was like the others |
| answering for payouts | s39 (asia) | It was last for 129 of 410. Its median answer took it 33.0 ms, against 0.75. *A slower machine:* % stolen, 24.9 against 0.94 |
| answering for payouts | s35 (south) | It was last for 20 of 410. Its median answer took it 0.31 ms, against 0.75. *The way there and back* |
| answering for payouts | s78 (europe) | It was last for 16 of 410. Its median answer took it 0.49 ms, against 0.75. *A slower machine:* % stolen, 19.8 against 0.94 |
| answering for sweeps | s39 (asia) | It was last for 501 of 2971. Its median answer took it 10.5 ms, against 3.29. *A slower machine:* % stolen, 24.9 against 0.94 |
| answering for sweeps | s74 (asia) | It was last for 375 of 2971. Its median answer took it 8.03 ms, against 3.29. *A slower machine:* % stolen, 13.9 against 0.94 |
| answering for sweeps | s96 (east) | It was last for 186 of 2971. Its median answer took it 22.2 ms, against 3.29. *A slower machine:* threads that waited, 0.24 against 0.10 |
| the slowest 1% of requests |  | They waited 211 ms more than the typical: 73.9 in "until a proposal that holds", 55.6 in "notarized", 44.4 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 381 | 18.4 | 39 kB by b1 (east) | 101 | 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west) |
| 201 | 24.3 | 6 kB by b1 (east) | -236 |  |
| 178 | 18.7 | 40 kB by b1 (east) | -102 |  |
| 172 | 55.8 | 9 kB by b1 (east) | -236 |  |
| 169 | 42.7 | 2 kB by b1 (east) | -266 |  |
| 164 | 24.5 | 0 kB by b1 (east) | -230 |  |
