# Where the time went in the handover to epoch 1

Clocks were up to 93.8 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 90.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 562 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 982 | 275 | the same, without the nodes that a fault struck |
| Key generation, s | 1.37 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 55.3 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 55.3 | 8.43 | the 1736 s that signers computed, on their 206 processors |
| The handover, s | 68.1 | 35.2 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 481 | 478 | 5 | 523 | 700 | 73.4 | 5280 |
| 5 | 109 | 111 | 5.20 | 477 | 591 | 54.2 | 10197 |
| 10 | 92 | 75.6 | 5.80 | 432 | 546 | 57.8 | 9603 |
| 15 | 298 | 306 | 4.20 | 675 | 963 | 324 | 10989 |
| 20 | 31.6 | 38.8 | 3.40 | 704 | 941 | 80.3 | 10230 |
| 25 | 38.6 | 39.6 | 3.40 | 713 | 968 | 74.7 | 10032 |
| 30 | 27 | 24.4 | 3.20 | 714 | 910 | 99.6 | 7326 |
| 35 | 29 | 28 | 3.40 | 732 | 958 | 108 | 7656 |
| 40 | 30.8 | 33.6 | 3.80 | 660 | 909 | 74.4 | 8943 |
| 45 | 31.8 | 32.6 | 4.40 | 616 | 753 | 95.6 | 8448 |
| 50 | 34.2 | 33.4 | 4.20 | 626 | 841 | 67.3 | 6022 |
| 55 | 31.6 | 29.4 | 4.40 | 632 | 798 | 82.5 | 2977 |
| 60 | 33 | 35.6 | 4.40 | 606 | 762 | 68.0 | 0 |
| 65 | 36.0 | 34.7 | 4.18 | 598 | 751 | 59.8 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.23 | 0.24 | 0.29 | 0.05 |
| posted its verdict | 100 | 0.76 | 0.88 | 0.90 | 0.02 |
| proved its share | 100 | 1.20 | 1.23 | 1.27 | 0.04 |
| read the activation | 103 | 1.61 | 1.64 | 1.67 | 0.03 |
| its last sweep was taken, from activation | 100 | 52.3 | 55.2 | 55.4 | 0.23 |
| the same for all coins | 488516 | 24.7 | 48.1 | 56.6 | 8.52 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 277 | 313 | 313 | 0 |
| a signer has synced it | 103 | 298 | 335 | 557 | 222 |
| a member has answered for a payout, from the session's opening | 66 | 49.1 | 77.5 | 95.1 | 17.6 |
| the same for a sweep | 66 | 95.7 | 138 | 591 | 453 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 272 | 338 |
| in that one's queue, and for nonces | 6184 | 13781 |
| earlier parts, and sessions that failed | 41.7 | 33.1 |
| until the last part's answers are in | 789 | 539 |
| added up | 26.3 | 20.0 |
| submitted and taken | 31.5 | 26.1 |

## Single requests

These are means in ms, over the middle fifth of the 6447 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.27 | 0.99 |
| to a gateway | 19.1 | 11.0 |
| in the gateway | 0.75 | 3.95 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 25.6 | 28.3 |
| admitted | 2.16 | 0.70 |
| until a proposal that holds | 14.6 | 16.4 |
| its batch waits for a block | 97.9 | 344 |
| notarized | 116 | 152 |
| final | 80.8 | 113 |
| delivered to the coordinator | 20.5 | 53.5 |
| applied | 1.71 | 1.12 |
| synced | 1.23 | 0.92 |
| earlier payouts are taken | 3.34 | 0.42 |
| until a session opens | 0.61 | 0.55 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 163 | 204 |
| added up | 0.10 | 0.09 |
| until it is submitted | 1.92 | 1.94 |
| Bitcoin's node takes it | 16.2 | 16.9 |
| **all stages** | 567 | 949 |
| **the measured wait** | 564 | 946 |
| unexplained | -2.83 (-0.5%) | -2.51 (-0.3%) |

## What the machines did

This is for the 48.1 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.31; 0.43 | 0.42; 0.46 | 0.39; 0.42 | 0.30; 0.36 | 0.26 |
| its threads waited for one | 0.13; 1.09 | 1.72; 3.47 | 0.61; 1.13 | 0.10; 0.30 | 0.04 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 25.8; 37.5 | 62.5; 68.8 | 28.7; 33.2 | 14.0; 24.5 | 13.2 |
| stolen by other tenants, % | 8.13; 61.0 | 11.1; 39.3 | 20.5; 49.8 | 4.99; 26.4 | 20.8 |
| waiting for a disk, % | 0.37; 0.91 | 0.52; 0.87 | 0; 0 | 0.05; 0.07 | 0.05 |
| idle, % | 63.8; 83.4 | 26.1; 38.1 | 46.3; 77.6 | 76.7; 87.2 | 65.9 |
| its disk was busy, % | 2.14; 15.6 | 6.10; 10.3 | 0.01; 0.02 | 0.30; 0.73 | 1.03 |
| it sent, MB/s | 4.06; 4.40 | 3.20; 3.52 | 0.76; 0.95 | 41.1; 43.4 | 3.43 |
| it received, MB/s | 4.06; 4.40 | 1.65; 1.74 | 0.76; 0.95 | 2.73; 5.71 | 3.43 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 0.54 | 8.15 | 2.49; 9.78 |
| Signer | `syncing` | 103 | 0.87 | 18.8 | 4.41; 31.9 |
| Signer | `turn` | 103 | 0.22 | 47.9 | 3.25; 9.03 |
| Signer | `signing` | 7 | 199 | 318 | 14.1; 41.3 |
| Signer | `background_turn` | 100 | 2.55 | 448 | 14.5; 88.3 |
| Signer | `background_signing` | 100 | 625 | 2053 | 48.0; 61.6 |
| Signer | `submission` | 103 | 18.6 | 74.7 | 10.1; 21.4 |
| Replica | `admission` | 7 | 1.02 | 57.6 | 13.6; 31.6 |
| Replica | `proposal` | 2 | 14.1 | 99.9 | 20.7; 42.1 |
| Replica | `votes` | 7 | 219 | 314 | 99.7; 99.8 |
| Replica | `delivery` | 7 | 1.82 | 44.8 | 9.38; 23.5 |
| Replica | `applying` | 7 | 0.89 | 32.7 | 6.32; 10.7 |
| Gateway | `intake` | 5 | 0.18 | 28.6 | 6.82; 10.6 |
| Gateway | `decision` | 5 | 402 | 786 | 100.0; 100.0 |
| Gateway | `applying` | 5 | 0.56 | 25.2 | 4.05; 7.21 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| posted its dealing | s59 (asia) | It was 65.0 ms after the median, and had the block 39.9 ms after it. *A slower machine:* % stolen, 20.2 against 1.82 |
| posted its verdict | s95 (south) | It was 147 ms after the median, and had the block 139 ms after it. *A slower machine:* % stolen, 12.7 against 2.08 |
| proved its share | s95 (south) | It was 69.8 ms after the median, and had the block 46.0 ms after it. *A slower machine:* % stolen, 26.5 against 2.11 |
| read the activation | s95 (south) | It was 58.0 ms after the median, and had the block 58.0 ms after it. *A slower machine:* % stolen, 26.5 against 2.50 |
| its last sweep was taken, from activation | s58 (europe) | It was 3148 ms after the median. Its machine was like the others |
| answering for payouts | s33 (europe) | It was last for 27 of 288. Its median answer took it 0.24 ms, against 0.21. *A slower machine:* % stolen, 24.4 against 7.52 |
| answering for payouts | s73 (europe) | It was last for 22 of 288. Its median answer took it 0.32 ms, against 0.21. *A slower machine:* % stolen, 47.0 against 7.52 |
| answering for payouts | s43 (europe) | It was last for 19 of 288. Its median answer took it 0.23 ms, against 0.21. *A slower machine:* % stolen, 35.3 against 7.52 |
| answering for sweeps | s82 (west) | It was last for 749 of 2962. Its median answer took it 492 ms, against 2.51. *A slower machine:* % stolen, 60.1 against 7.52 |
| answering for sweeps | s99 (asia) | It was last for 383 of 2962. Its median answer took it 23.1 ms, against 2.51. *A slower machine:* % stolen, 37.7 against 7.52 |
| answering for sweeps | s53 (europe) | It was last for 352 of 2962. Its median answer took it 61.7 ms, against 2.51. *A slower machine:* % stolen, 51.1 against 7.52 |
| the slowest 1% of requests |  | They waited 382 ms more than the typical: 246 in "its batch waits for a block", 40.4 in "until the answers are in", 35.5 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 324 | 16.9 | 26 kB by b2 (west) | 111 | 3 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 172 | 17.2 | 3 kB by b2 (west) | -38.8 |  |
| 108 | 38.7 | 0 kB by b2 (west) | -209 |  |
| 99.6 | 33.0 | 4 kB by b2 (west) | -194 |  |
| 95.9 | 31.9 | 0 kB by b2 (west) | -204 |  |
| 95.6 | 45.4 | 0 kB by b2 (west) | -213 |  |
