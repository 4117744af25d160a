# Where the time went in the handover to epoch 1

Clocks were up to 53.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.6 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 530 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 826 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.14 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.9 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.9 | 7.93 | the 1301 s that signers computed, on their 164 processors |
| The handover, s | 59.4 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 433 | 433 | 8.20 | 405 | 480 | 62.7 | 13200 | 298 |
| 5 | 61.4 | 61.6 | 7.40 | 398 | 469 | 71.8 | 21615 | 269 |
| 10 | 231 | 231 | 7.40 | 663 | 787 | 402 | 11253 | 589 |
| 15 | 49 | 48.4 | 5.80 | 618 | 743 | 136 | 20460 | 465 |
| 20 | 71.8 | 71.4 | 6.20 | 622 | 737 | 127 | 17391 | 515 |
| 25 | 29.8 | 29.8 | 5.20 | 688 | 826 | 183 | 13419 | 519 |
| 30 | 34.6 | 34.2 | 6.40 | 591 | 716 | 113 | 363 | 459 |
| 35 | 32.8 | 32.4 | 6.40 | 614 | 781 | 127 | 0 | 524 |
| 40 | 27.8 | 29.4 | 6.20 | 583 | 659 | 59.1 | 2.40 | 438 |
| 45 | 69 | 69 | 6.60 | 596 | 700 | 68.7 | 0.80 | 492 |
| 50 | 30.8 | 29.4 | 6.20 | 604 | 721 | 178 | 0 | 495 |
| 55 | 31.3 | 33.2 | 6.41 | 581 | 729 | 149 | 0 | 485 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.23 | 0.26 | 0.03 |
| posted its verdict | 100 | 0.68 | 0.71 | 0.76 | 0.05 |
| proved its share | 100 | 1.04 | 1.07 | 1.09 | 0.02 |
| read the activation | 103 | 1.34 | 1.37 | 1.37 | 0 |
| its last sweep was taken, from activation | 80 | 27.5 | 27.9 | 28.1 | 0.13 |
| the same for all coins | 488523 | 14.8 | 25.1 | 45.2 | 20.2 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 311 | 341 | 341 | 0 |
| a signer has synced it | 82 | 321 | 344 | 348 | 3.39 |
| a member has answered for a payout, from the session's opening | 66 | 76.5 | 91.9 | 96.7 | 4.78 |
| the same for a sweep | 66 | 110 | 138 | 159 | 21.1 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 253 | 325 |
| in that one's queue, and for nonces | 799 | 873 |
| earlier parts, and sessions that failed | 48.2 | 3.28 |
| until the last part's answers are in | 298 | 277 |
| added up | 15.2 | 13.7 |
| submitted and taken | 36.0 | 37.8 |

## Single requests

These are means in ms, over the middle fifth of the 5492 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.57 | 0.61 |
| to a gateway | 26.0 | 58.2 |
| in the gateway | 0.23 | 0.31 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 4.70 | 19.3 |
| admitted | 0.51 | 0.60 |
| until a proposal that holds | 26.3 | 49.4 |
| its batch waits for a block | 28.5 | 102 |
| notarized | 146 | 181 |
| final | 86.2 | 117 |
| delivered to the coordinator | 6.30 | 9.64 |
| applied | 4.92 | 3.90 |
| synced | 1.38 | 1.95 |
| earlier payouts are taken | 44.5 | 84.7 |
| until a session opens | 0.12 | 0.55 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 126 | 146 |
| added up | 0.23 | 0.46 |
| until it is submitted | 2.22 | 2.64 |
| Bitcoin's node takes it | 16.3 | 17.3 |
| **all stages** | 521 | 796 |
| **the measured wait** | 519 | 793 |
| unexplained | -2.83 (-0.5%) | -3.43 (-0.4%) |

## What the machines did

This is for the 25.1 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.55; 0.74 | 0.41; 0.46 | 0.27; 0.35 | 0.47; 0.61 | 0.68 |
| its threads waited for one | 0.20; 1.06 | 0.17; 0.26 | 0.02; 0.07 | 0.24; 0.68 | 0.07 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 40.7; 59.7 | 27.0; 29.4 | 11.4; 16.2 | 25.6; 39.8 | 15.7 |
| stolen by other tenants, % | 0.81; 36.3 | 3.27; 13.8 | 0.26; 6.73 | 1.52; 22.0 | 6.68 |
| waiting for a disk, % | 0.15; 0.46 | 0.34; 0.43 | 0; 0 | 0.03; 0.06 | 0.05 |
| idle, % | 57.4; 86.2 | 68.0; 71.7 | 85.8; 91.7 | 63.4; 85.1 | 77.6 |
| its disk was busy, % | 0.74; 3.87 | 2.37; 3.57 | 0; 0.02 | 0.27; 0.60 | 0.68 |
| it sent, MB/s | 4.23; 4.70 | 2.53; 3.39 | 0.35; 0.41 | 70.8; 76.1 | 0.54 |
| it received, MB/s | 7.54; 19.9 | 1.14; 1.21 | 0.43; 0.54 | 5.44; 13.0 | 3.94 |
| over its loopback, MB/s | 7.68; 8.11 | 1.89; 1.99 | 0.56; 0.68 | 5.65; 13.1 | 4.08 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.84 | 16.4 | 5.56; 27.2 |
| Signer | `syncing` | 82 | 0.87 | 6.75 | 1.94; 9.51 |
| Signer | `turn` | 82 | 0.56 | 124 | 12.0; 48.3 |
| Signer | `signing` | 3 | 176 | 290 | 28.1; 63.8 |
| Signer | `background_turn` | 80 | 3.16 | 69.0 | 27.0; 58.3 |
| Signer | `background_signing` | 80 | 291 | 680 | 40.0; 52.3 |
| Signer | `submission` | 82 | 16.3 | 82.8 | 16.4; 29.1 |
| Replica | `admission` | 5 | 0.38 | 2.63 | 5.28; 6.36 |
| Replica | `proposal` | 1 | 29.3 | 215 | 38.0 |
| Replica | `votes` | 5 | 243 | 345 | 99.1; 99.3 |
| Replica | `delivery` | 5 | 0.68 | 4.44 | 1.65; 2.28 |
| Replica | `applying` | 5 | 2.83 | 9.21 | 5.57; 5.84 |
| Gateway | `intake` | 4 | 0.20 | 7.32 | 3.07; 3.76 |
| Gateway | `decision` | 4 | 429 | 620 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.37 | 8.13 | 4.20; 5.91 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s50 (south) | It was 59.9 ms after the median, and had the block 56.0 ms after it. *A slower machine:* % stolen, 38.7 against 0.87 |
| posted its verdict | s52 (west) | It was 78.1 ms after the median, and had the block 14.5 ms after it. *A slower machine:* % stolen, 24.9 against 0.87 |
| proved its share | s32 (west) | It was 48.6 ms after the median, and had the block 27.9 ms after it. *A slower machine:* % stolen, 31.8 against 0.87 |
| read the activation | s50 (south) | It was 33.2 ms after the median, and had the block 33.2 ms after it. *A slower machine:* % stolen, 27.7 against 0.87 |
| its last sweep was taken, from activation | s39 (asia) | It was 517 ms after the median. Its machine was like the others |
| answering for payouts | s65 (south) | It was last for 75 of 389. Its median answer took it 0.28 ms, against 0.57. *The way there and back* |
| answering for payouts | s5 (south) | It was last for 54 of 389. Its median answer took it 0.27 ms, against 0.57. *The way there and back* |
| answering for payouts | s50 (south) | It was last for 30 of 389. Its median answer took it 0.37 ms, against 0.57. *A slower machine:* % stolen, 10.3 against 1.04 |
| answering for sweeps | s4 (asia) | It was last for 417 of 2970. Its median answer took it 19.5 ms, against 3.13. *A slower machine:* % stolen, 38.2 against 1.04 |
| answering for sweeps | s32 (west) | It was last for 215 of 2970. Its median answer took it 25.3 ms, against 3.13. *A slower machine:* % stolen, 29.2 against 1.04 |
| answering for sweeps | s62 (west) | It was last for 195 of 2970. Its median answer took it 16.2 ms, against 3.13. *A slower machine:* threads that waited, 0.28 against 0.10 |
| the slowest 1% of requests |  | They waited 274 ms more than the typical: 73.9 in "its batch waits for a block", 40.2 in "earlier payouts are taken", 34.3 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 402 | 13.2 | 37 kB by b2 (west) | 130 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 183 | 29.1 | 5 kB by b2 (west) | -217 |  |
| 179 | 13.6 | 42 kB by b2 (west) | -96.1 | 0 kB by b1 (east) |
| 178 | 52.7 | 6 kB by b2 (west) | -219 |  |
| 149 | 57.6 | 1 kB by b2 (west) | -220 |  |
| 141 | 52.9 | 0 kB by b2 (west) | -221 |  |
