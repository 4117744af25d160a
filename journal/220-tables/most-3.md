# Where the time went in the handover to epoch 1

Clocks were up to 61.3 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 591 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 901 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.94 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.4 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.4 | 11.6 | the 2403 s that signers computed, on their 208 processors |
| The handover, s | 60.1 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 450 | 451 | 7 | 444 | 548 | 92.1 | 5577 |
| 5 | 54.2 | 54 | 6 | 498 | 645 | 78.3 | 22176 |
| 10 | 245 | 198 | 5.80 | 678 | 797 | 479 | 11715 |
| 15 | 27.8 | 73.6 | 6.20 | 658 | 791 | 90.1 | 17787 |
| 20 | 77.6 | 62.8 | 6 | 667 | 849 | 122 | 19734 |
| 25 | 71.2 | 85.2 | 5.20 | 677 | 876 | 169 | 18084 |
| 30 | 39.6 | 39.4 | 6.60 | 682 | 849 | 139 | 2610 |
| 35 | 69.2 | 72.2 | 6.40 | 631 | 752 | 121 | 0 |
| 40 | 29.4 | 26.4 | 6.40 | 627 | 737 | 169 | 0.80 |
| 45 | 51.4 | 31.6 | 6.80 | 616 | 706 | 123 | 2.40 |
| 50 | 29.4 | 52 | 6.80 | 622 | 776 | 80.5 | 0 |
| 55 | 105 | 77.6 | 6.44 | 627 | 784 | 195 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 128 | 0.23 | 0.26 | 0.39 | 0.14 |
| posted its verdict | 128 | 0.88 | 0.90 | 1.41 | 0.51 |
| proved its share | 128 | 1.78 | 1.81 | 2.03 | 0.22 |
| read the activation | 131 | 2.15 | 2.17 | 2.25 | 0.08 |
| its last sweep was taken, from activation | 102 | 28.0 | 28.4 | 28.5 | 0.16 |
| the same for all coins | 488431 | 16.2 | 26.1 | 45.6 | 19.5 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 341 | 341 | 0 |
| a signer has synced it | 104 | 324 | 347 | 371 | 23.9 |
| a member has answered for a payout, from the session's opening | 85 | 79.7 | 121 | 133 | 12.6 |
| the same for a sweep | 85 | 140 | 189 | 325 | 136 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 269 | 337 |
| in that one's queue, and for nonces | 1115 | 981 |
| earlier parts, and sessions that failed | 73.6 | 2.28 |
| until the last part's answers are in | 475 | 363 |
| added up | 30.1 | 17.6 |
| submitted and taken | 55.3 | 46.6 |

## Single requests

These are means in ms, over the middle fifth of the 6264 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.37 | 0.44 |
| to a gateway | 31.0 | 37.9 |
| in the gateway | 0.39 | 0.59 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 4.40 | 18.4 |
| admitted | 0.80 | 0.75 |
| until a proposal that holds | 29.3 | 67.3 |
| its batch waits for a block | 23.3 | 99.9 |
| notarized | 161 | 181 |
| final | 97.2 | 105 |
| delivered to the coordinator | 5.74 | 14.9 |
| applied | 4.34 | 7.48 |
| synced | 1.25 | 1.09 |
| earlier payouts are taken | 77.9 | 91.9 |
| until a session opens | 0.06 | 0.31 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 129 | 186 |
| added up | 0.13 | 0.12 |
| until it is submitted | 3.60 | 4.39 |
| Bitcoin's node takes it | 19.3 | 17.4 |
| **all stages** | 589 | 834 |
| **the measured wait** | 584 | 831 |
| unexplained | -5.01 (-0.9%) | -3.79 (-0.5%) |

## What the machines did

This is for the 26.1 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.80; 0.87 | 0.56; 0.59 | 0.38; 0.40 | 0.58; 0.64 | 0.51 |
| its threads waited for one | 0.36; 1.61 | 0.32; 0.53 | 0.04; 0.09 | 0.32; 0.74 | 0.01 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.7; 63.1 | 35.6; 37.9 | 15.5; 16.1 | 30.0; 40.8 | 10.7 |
| stolen by other tenants, % | 1.46; 51.7 | 4.65; 20.4 | 3.58; 12.2 | 1.87; 30.1 | 1.88 |
| waiting for a disk, % | 0.15; 0.32 | 0.31; 0.43 | 0; 0 | 0.05; 0.06 | 0.04 |
| idle, % | 42.4; 84.8 | 57.9; 63.9 | 74.0; 82.9 | 64.7; 84.4 | 87.4 |
| its disk was busy, % | 0.81; 7.05 | 3.06; 5.55 | 0.01; 0.02 | 0.34; 0.51 | 0.52 |
| it sent, MB/s | 5.16; 5.92 | 3.43; 3.77 | 0.34; 0.36 | 85.5; 91.2 | 0.46 |
| it received, MB/s | 8.47; 9.17 | 1.11; 1.17 | 0.53; 0.58 | 4.94; 10.9 | 4.23 |
| over its loopback, MB/s | 8.59; 9.32 | 1.83; 1.85 | 0.60; 0.65 | 5.11; 10.9 | 4.32 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 104 | 4.66 | 22.3 | 7.55; 34.1 |
| Signer | `syncing` | 104 | 1.14 | 10.4 | 2.02; 16.1 |
| Signer | `turn` | 104 | 0.88 | 224 | 15.1; 51.0 |
| Signer | `signing` | 3 | 227 | 386 | 32.4; 65.0 |
| Signer | `background_turn` | 102 | 8.87 | 267 | 51.7; 73.5 |
| Signer | `background_signing` | 102 | 468 | 1018 | 47.5; 67.9 |
| Signer | `submission` | 104 | 16.7 | 80.9 | 15.2; 29.3 |
| Replica | `admission` | 5 | 0.54 | 4.23 | 7.77; 11.2 |
| Replica | `proposal` | 1 | 35.7 | 122 | 44.6 |
| Replica | `votes` | 5 | 247 | 322 | 99.1; 99.1 |
| Replica | `delivery` | 5 | 0.91 | 7.46 | 1.62; 2.90 |
| Replica | `applying` | 5 | 4.39 | 17.2 | 7.18; 8.52 |
| Gateway | `intake` | 4 | 0.27 | 6.22 | 4.02; 4.30 |
| Gateway | `decision` | 4 | 456 | 566 | 99.8; 99.9 |
| Gateway | `applying` | 4 | 3.68 | 13.1 | 5.84; 6.71 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101, s106, s111, s116, s121, s126, s129 | *A fault.* They read no block for over 3 s |
| posted its dealing | s70 (south) | It was 160 ms after the median, and had the block 81.2 ms after it. *A slower machine:* % stolen, 61.0 against 0.69 |
| posted its verdict | s70 (south) | It was 534 ms after the median, and had the block 228 ms after it. *A slower machine:* % stolen, 63.9 against 0.76 |
| proved its share | s83 (europe) | It was 256 ms after the median, and had the block 111 ms after it. *A slower machine:* % stolen, 57.7 against 0.81 |
| read the activation | s83 (europe) | It was 106 ms after the median, and had the block 106 ms after it. *A slower machine:* % stolen, 57.7 against 0.85 |
| its last sweep was taken, from activation | s34 (asia) | It was 498 ms after the median. Its machine was like the others |
| answering for payouts | s83 (europe) | It was last for 68 of 379. Its median answer took it 1.18 ms, against 0.91. *A slower machine:* % stolen, 55.9 against 2.02 |
| answering for payouts | s69 (asia) | It was last for 24 of 379. Its median answer took it 72.2 ms, against 0.91. *A slower machine:* % stolen, 21.5 against 2.02 |
| answering for payouts | s49 (asia) | It was last for 23 of 379. Its median answer took it 69.1 ms, against 0.91. *A slower machine:* % stolen, 23.8 against 2.02 |
| answering for sweeps | s108 (europe) | It was last for 168 of 2970. Its median answer took it 27.4 ms, against 8.14. Its machine was like the others |
| answering for sweeps | s69 (asia) | It was last for 130 of 2970. Its median answer took it 14.2 ms, against 8.14. *A slower machine:* % stolen, 21.5 against 2.02 |
| answering for sweeps | s11 (east) | It was last for 121 of 2970. Its median answer took it 14.4 ms, against 8.14. Its machine was like the others |
| the slowest 1% of requests |  | They waited 247 ms more than the typical: 76.6 in "its batch waits for a block", 57.1 in "until the answers are in", 38.0 in "until a proposal that holds" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 479 | 13.3 | 12 kB by b2 (west) | 193 | 3 kB by b1 (east), 1 kB by b1 (east), 1 kB by b1 (east), 0 kB by b1 (east), 10 kB by b1 (east), 1 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 195 | 55.9 | 7 kB by b2 (west) | -206 |  |
| 178 | 13.8 | 24 kB by b2 (west) | -98.2 | 0 kB by b1 (east), 0 kB by b1 (east) |
| 169 | 40.5 | 0 kB by b2 (west) | -206 |  |
| 169 | 29.0 | 3 kB by b2 (west) | -247 |  |
| 168 | 28.9 | 0 kB by b2 (west) | -212 |  |
