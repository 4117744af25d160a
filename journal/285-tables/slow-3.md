# Where the time went in the handover to epoch 1

Clocks were up to 101 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 594 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 900 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.30 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.4 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.4 | 8.11 | the 1330 s that signers computed, on their 164 processors |
| The handover, s | 59.3 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 451 | 445 | 8.40 | 441 | 562 | 99.2 | 8646 | 304 |
| 5 | 48.8 | 53.6 | 6.60 | 439 | 572 | 79.9 | 25938 | 279 |
| 10 | 28 | 29.6 | 7.20 | 428 | 530 | 78.6 | 14883 | 265 |
| 15 | 312 | 308 | 5.60 | 718 | 897 | 426 | 8646 | 688 |
| 20 | 35.2 | 31.2 | 5.60 | 664 | 816 | 205 | 21780 | 579 |
| 25 | 57.4 | 62.8 | 5.20 | 670 | 823 | 81.5 | 17095 | 479 |
| 30 | 30.6 | 32.2 | 5.80 | 644 | 769 | 116 | 714 | 503 |
| 35 | 31 | 30.6 | 6 | 651 | 818 | 161 | 0 | 505 |
| 40 | 45 | 30.4 | 5.80 | 716 | 822 | 124 | 0.20 | 543 |
| 45 | 32.4 | 46.6 | 6 | 751 | 855 | 191 | 5.20 | 561 |
| 50 | 57.8 | 35.6 | 6.40 | 721 | 857 | 125 | 0 | 526 |
| 55 | 49.4 | 64.8 | 7.49 | 706 | 799 | 58.5 | 0 | 448 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.24 | 0.31 | 0.07 |
| posted its verdict | 100 | 0.68 | 0.75 | 0.77 | 0.02 |
| proved its share | 100 | 1.10 | 1.14 | 1.23 | 0.09 |
| read the activation | 103 | 1.49 | 1.52 | 1.55 | 0.03 |
| its last sweep was taken, from activation | 80 | 28.0 | 28.3 | 28.5 | 0.19 |
| the same for all coins | 488536 | 13.6 | 25.8 | 45.3 | 19.5 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 313 | 345 | 345 | 0 |
| a signer has synced it | 82 | 327 | 350 | 379 | 29.0 |
| a member has answered for a payout, from the session's opening | 66 | 85.1 | 127 | 153 | 26.2 |
| the same for a sweep | 53 | 114 | 144 | 213 | 69.0 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 246 | 329 |
| in that one's queue, and for nonces | 1122 | 1020 |
| earlier parts, and sessions that failed | 55.7 | 5.07 |
| until the last part's answers are in | 358 | 288 |
| added up | 23.5 | 20.7 |
| submitted and taken | 35.2 | 34.8 |

## Single requests

These are means in ms, over the middle fifth of the 5858 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.42 | 0.47 |
| to a gateway | 27.3 | 89.8 |
| in the gateway | 0.37 | 3.20 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.32 | 7.87 |
| admitted | 0.54 | 0.67 |
| until a proposal that holds | 33.1 | 30.6 |
| its batch waits for a block | 32.2 | 106 |
| notarized | 154 | 180 |
| final | 89.5 | 98.1 |
| delivered to the coordinator | 9.43 | 8.12 |
| applied | 6.25 | 14.0 |
| synced | 2.84 | 3.94 |
| earlier payouts are taken | 54.9 | 125 |
| until a session opens | 0.23 | 0.24 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 146 | 206 |
| added up | 0.20 | 0.30 |
| until it is submitted | 2.38 | 1.76 |
| Bitcoin's node takes it | 14.8 | 16.4 |
| **all stages** | 580 | 892 |
| **the measured wait** | 586 | 888 |
| unexplained | 6.16 (1.1%) | -3.48 (-0.4%) |

## What the machines did

This is for the 25.8 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.57; 0.75 | 0.43; 0.54 | 0.31; 0.33 | 0.47; 0.58 | 0.60 |
| its threads waited for one | 0.25; 2.71 | 0.13; 0.65 | 0.03; 0.12 | 0.22; 0.64 | 0.03 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 43.9; 91.8 | 29.5; 30.8 | 13.5; 15.3 | 26.2; 40.6 | 13.6 |
| stolen by other tenants, % | 1.15; 28.3 | 1.17; 28.4 | 0.29; 12.7 | 1.21; 20.9 | 1.31 |
| waiting for a disk, % | 0.15; 0.36 | 0.26; 0.47 | 0; 0 | 0.04; 0.06 | 0.04 |
| idle, % | 53.6; 81.4 | 69.1; 70.8 | 83.4; 87.4 | 72.6; 82.0 | 85.1 |
| its disk was busy, % | 0.83; 2.86 | 2.07; 6.53 | 0; 0.03 | 0.25; 0.50 | 0.40 |
| it sent, MB/s | 4.38; 4.86 | 2.62; 3.25 | 0.38; 0.41 | 70.2; 73.2 | 0.51 |
| it received, MB/s | 7.53; 7.98 | 1.13; 1.22 | 0.51; 0.52 | 5.06; 13.7 | 3.94 |
| over its loopback, MB/s | 7.69; 8.18 | 1.94; 1.98 | 0.66; 0.66 | 5.25; 13.9 | 4.09 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.00 | 32.2 | 5.86; 31.4 |
| Signer | `syncing` | 82 | 0.95 | 23.8 | 2.08; 21.3 |
| Signer | `turn` | 82 | 0.88 | 183 | 20.2; 70.5 |
| Signer | `signing` | 4 | 234 | 384 | 26.0; 48.6 |
| Signer | `background_turn` | 80 | 3.64 | 144 | 30.5; 53.5 |
| Signer | `background_signing` | 80 | 351 | 910 | 45.9; 82.4 |
| Signer | `submission` | 82 | 16.8 | 81.8 | 15.7; 55.3 |
| Replica | `admission` | 5 | 0.38 | 4.31 | 4.34; 10.7 |
| Replica | `proposal` | 1 | 31.1 | 304 | 32.1 |
| Replica | `votes` | 5 | 154 | 360 | 99.1; 99.3 |
| Replica | `delivery` | 5 | 0.65 | 6.39 | 1.38; 3.87 |
| Replica | `applying` | 5 | 2.70 | 13.5 | 4.89; 8.92 |
| Gateway | `intake` | 4 | 0.25 | 8.56 | 4.62; 5.04 |
| Gateway | `decision` | 4 | 440 | 658 | 99.8; 99.9 |
| Gateway | `applying` | 4 | 2.62 | 8.66 | 4.75; 5.51 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s63 (europe) | It was 113 ms after the median, and had the block 87.0 ms after it. *A slower machine:* threads that waited, 0.81 against 0.03 |
| posted its verdict | s7 (west) | It was 91.6 ms after the median, and had the block 55.9 ms after it. *A slower machine:* threads that waited, 1.71 against 0.03 |
| proved its share | s35 (south) | It was 128 ms after the median, and had the block 101 ms after it. *A slower machine:* threads that waited, 0.83 against 0.05 |
| read the activation | s35 (south) | It was 60.7 ms after the median, and had the block 60.7 ms after it. *A slower machine:* threads that waited, 0.95 against 0.06 |
| its last sweep was taken, from activation | s54 (asia) | It was 473 ms after the median. *A slower machine:* threads that waited, 1.04 against 0.22 |
| answering for payouts | s75 (south) | It was last for 97 of 377. Its median answer took it 0.48 ms, against 1.10. *A slower machine:* threads that waited, 0.89 against 0.12 |
| answering for payouts | s35 (south) | It was last for 34 of 377. Its median answer took it 0.87 ms, against 1.10. *A slower machine:* threads that waited, 1.22 against 0.12 |
| answering for payouts | s63 (europe) | It was last for 23 of 377. Its median answer took it 0.47 ms, against 1.10. *A slower machine:* threads that waited, 1.01 against 0.12 |
| answering for sweeps | s44 (asia) | It was last for 240 of 2973. Its median answer took it 6.68 ms, against 3.57. *The way there and back* |
| answering for sweeps | s12 (west) | It was last for 229 of 2973. Its median answer took it 18.6 ms, against 3.57. *A slower machine:* % stolen, 10.5 against 1.31 |
| answering for sweeps | s93 (europe) | It was last for 139 of 2973. Its median answer took it 9.12 ms, against 3.57. Its machine was like the others |
| the slowest 1% of requests |  | They waited 302 ms more than the typical: 73.4 in "its batch waits for a block", 70.2 in "earlier payouts are taken", 62.4 in "to a gateway" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 426 | 16.4 | 77 kB by b2 (west) | 150 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 205 | 23.7 | 1 kB by b2 (west) | -238 |  |
| 191 | 49.1 | 12 kB by b2 (west) | -235 |  |
| 183 | 16.8 | 53 kB by b2 (west) | -98.7 |  |
| 180 | 19.4 | 0 kB by b2 (west) | -223 |  |
| 169 | 23.5 | 15 kB by b2 (west) | -224 |  |
