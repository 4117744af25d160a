# Where the time went in the handover to epoch 1

Clocks were up to 54.4 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 507 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 842 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.30 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.0 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.0 | 7.96 | the 1306 s that signers computed, on their 164 processors |
| The handover, s | 59.1 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 443 | 441 | 8.20 | 414 | 495 | 68.5 | 11880 | 297 |
| 5 | 30.6 | 31.8 | 7.80 | 394 | 473 | 78.0 | 22803 | 274 |
| 10 | 47.2 | 47.2 | 7.40 | 394 | 842 | 64.9 | 16335 | 334 |
| 15 | 234 | 230 | 5.40 | 667 | 825 | 401 | 11649 | 558 |
| 20 | 42 | 29.4 | 5.40 | 667 | 816 | 156 | 19404 | 478 |
| 25 | 58.6 | 72.2 | 5.60 | 600 | 768 | 179 | 15082 | 479 |
| 30 | 32 | 32.4 | 6.20 | 590 | 692 | 57.9 | 548 | 441 |
| 35 | 32.8 | 32.6 | 6.40 | 598 | 716 | 130 | 0 | 523 |
| 40 | 43.6 | 31.6 | 6.40 | 584 | 680 | 86.4 | 1.60 | 449 |
| 45 | 24.8 | 38.6 | 6 | 613 | 758 | 150 | 1.80 | 499 |
| 50 | 30 | 27.8 | 6 | 604 | 737 | 181 | 0 | 557 |
| 55 | 30.1 | 31.8 | 6.31 | 581 | 708 | 58.2 | 0 | 435 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.22 | 0.26 | 0.04 |
| posted its verdict | 100 | 0.71 | 0.74 | 0.81 | 0.06 |
| proved its share | 100 | 1.16 | 1.18 | 1.34 | 0.16 |
| read the activation | 103 | 1.50 | 1.52 | 1.55 | 0.02 |
| its last sweep was taken, from activation | 80 | 27.6 | 27.9 | 28.1 | 0.21 |
| the same for all coins | 488524 | 13.2 | 25.5 | 45.2 | 19.7 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 310 | 340 | 340 | 0 |
| a signer has synced it | 82 | 321 | 344 | 348 | 4.20 |
| a member has answered for a payout, from the session's opening | 66 | 76.5 | 94.9 | 103 | 7.92 |
| the same for a sweep | 53 | 109 | 137 | 160 | 22.8 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 244 | 330 |
| in that one's queue, and for nonces | 800 | 851 |
| earlier parts, and sessions that failed | 42.5 | 4.10 |
| until the last part's answers are in | 307 | 259 |
| added up | 15.3 | 12.2 |
| submitted and taken | 42.9 | 37.3 |

## Single requests

These are means in ms, over the middle fifth of the 5213 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.78 | 0.66 |
| to a gateway | 19.8 | 59.2 |
| in the gateway | 0.22 | 2.29 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 6.88 | 39.2 |
| admitted | 1.09 | 0.55 |
| until a proposal that holds | 28.7 | 44.1 |
| its batch waits for a block | 28.8 | 81.7 |
| notarized | 136 | 173 |
| final | 79.5 | 99.2 |
| delivered to the coordinator | 6.45 | 3.80 |
| applied | 4.33 | 3.93 |
| synced | 1.94 | 0.87 |
| earlier payouts are taken | 49.0 | 188 |
| until a session opens | 0.08 | 0.08 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 121 | 111 |
| added up | 0.13 | 0.16 |
| until it is submitted | 2.17 | 3.13 |
| Bitcoin's node takes it | 15.8 | 17.6 |
| **all stages** | 504 | 827 |
| **the measured wait** | 501 | 823 |
| unexplained | -2.67 (-0.5%) | -3.81 (-0.5%) |

## What the machines did

This is for the 25.5 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.53; 0.74 | 0.42; 0.44 | 0.25; 0.34 | 0.45; 0.67 | 0.64 |
| its threads waited for one | 0.19; 1.12 | 0.15; 0.15 | 0.02; 0.05 | 0.22; 1.20 | 0.07 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 39.6; 62.3 | 28.5; 29.3 | 10.5; 15.1 | 24.9; 39.3 | 16.0 |
| stolen by other tenants, % | 0.89; 43.7 | 2.37; 6.55 | 1.14; 4.00 | 1.12; 45.3 | 9.64 |
| waiting for a disk, % | 0.15; 0.33 | 0.25; 0.33 | 0; 0 | 0.05; 0.07 | 0.05 |
| idle, % | 58.8; 86.4 | 69.2; 70.2 | 84.4; 90.9 | 64.7; 83.6 | 74.3 |
| its disk was busy, % | 0.75; 5.07 | 2.08; 2.44 | 0; 0.02 | 0.24; 1.16 | 0.69 |
| it sent, MB/s | 4.12; 4.60 | 2.53; 3.08 | 0.35; 0.39 | 70.2; 75.2 | 0.52 |
| it received, MB/s | 7.42; 27.6 | 1.14; 1.15 | 0.42; 0.53 | 5.22; 12.6 | 3.88 |
| over its loopback, MB/s | 7.55; 8.08 | 1.86; 1.92 | 0.55; 0.67 | 5.42; 12.8 | 4.02 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.83 | 15.1 | 5.33; 26.5 |
| Signer | `syncing` | 82 | 0.86 | 7.24 | 1.86; 10.8 |
| Signer | `turn` | 82 | 0.50 | 152 | 12.2; 53.1 |
| Signer | `signing` | 3 | 178 | 372 | 25.9; 61.6 |
| Signer | `background_turn` | 80 | 3.20 | 76.9 | 25.7; 55.5 |
| Signer | `background_signing` | 80 | 291 | 948 | 38.8; 51.8 |
| Signer | `submission` | 82 | 17.1 | 122 | 15.7; 37.7 |
| Replica | `admission` | 5 | 0.33 | 2.28 | 4.32; 4.70 |
| Replica | `proposal` | 1 | 29.3 | 347 | 32.9 |
| Replica | `votes` | 5 | 154 | 343 | 99.3; 99.3 |
| Replica | `delivery` | 5 | 0.62 | 2.31 | 1.35; 1.50 |
| Replica | `applying` | 5 | 2.74 | 8.01 | 5.03; 5.43 |
| Gateway | `intake` | 4 | 0.21 | 6.79 | 2.66; 3.17 |
| Gateway | `decision` | 4 | 324 | 601 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.48 | 7.09 | 4.37; 5.49 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 64.6 ms after the median, and had the block 22.4 ms after it. *A slower machine:* threads that waited, 0.21 against 0.02 |
| posted its verdict | s4 (asia) | It was 101 ms after the median, and had the block 64.7 ms after it. *A slower machine:* % stolen, 59.3 against 0.69 |
| proved its share | s4 (asia) | It was 183 ms after the median, and had the block 130 ms after it. *A slower machine:* % stolen, 59.3 against 0.69 |
| read the activation | s4 (asia) | It was 47.9 ms after the median, and had the block 47.9 ms after it. *A slower machine:* % stolen, 59.3 against 0.71 |
| its last sweep was taken, from activation | s28 (europe) | It was 493 ms after the median. *A slower machine:* % stolen, 17.2 against 0.97 |
| answering for payouts | s65 (south) | It was last for 91 of 381. Its median answer took it 0.32 ms, against 0.51. *A slower machine:* % stolen, 17.5 against 1.21 |
| answering for payouts | s30 (south) | It was last for 29 of 381. Its median answer took it 0.31 ms, against 0.51. *The way there and back* |
| answering for payouts | s4 (asia) | It was last for 25 of 381. Its median answer took it 48.9 ms, against 0.51. *A slower machine:* % stolen, 45.2 against 1.21 |
| answering for sweeps | s65 (south) | It was last for 370 of 2973. Its median answer took it 7.44 ms, against 3.19. *A slower machine:* % stolen, 17.5 against 1.21 |
| answering for sweeps | s4 (asia) | It was last for 322 of 2973. Its median answer took it 17.2 ms, against 3.19. *A slower machine:* % stolen, 45.2 against 1.21 |
| answering for sweeps | s32 (west) | It was last for 273 of 2973. Its median answer took it 26.0 ms, against 3.19. *A slower machine:* % stolen, 27.3 against 1.21 |
| the slowest 1% of requests |  | They waited 323 ms more than the typical: 139 in "earlier payouts are taken", 52.9 in "its batch waits for a block", 39.4 in "to a gateway" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 401 | 15.2 | 56 kB by b2 (west) | 130 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 181 | 54.6 | 12 kB by b2 (west) | -218 |  |
| 179 | 27.8 | 0 kB by b2 (west) | -223 |  |
| 174 | 15.6 | 41 kB by b2 (west) | -97.3 |  |
| 173 | 54.8 | 12 kB by b2 (west) | -244 |  |
| 166 | 28.0 | 5 kB by b2 (west) | -246 |  |
