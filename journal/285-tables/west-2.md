# Where the time went in the handover to epoch 1

Clocks were up to 54.8 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.7 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 520 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 824 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 1.40 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.4 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.4 | 7.97 | the 1307 s that signers computed, on their 164 processors |
| The handover, s | 59.3 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 428 | 428 | 8.60 | 435 | 542 | 60.7 | 12441 | 336 |
| 5 | 34.4 | 31.8 | 8 | 429 | 571 | 67.0 | 22440 | 301 |
| 10 | 25.6 | 28.4 | 7.80 | 411 | 509 | 57.9 | 17094 | 294 |
| 15 | 286 | 258 | 5.80 | 571 | 700 | 406 | 12639 | 539 |
| 20 | 39.2 | 66.4 | 6.60 | 584 | 732 | 110 | 18777 | 418 |
| 25 | 83.4 | 54.2 | 6.20 | 586 | 711 | 84.9 | 14211 | 491 |
| 30 | 48 | 76.8 | 6.80 | 568 | 696 | 183 | 99 | 437 |
| 35 | 93.2 | 93.6 | 6.80 | 562 | 633 | 79.7 | 0 | 422 |
| 40 | 30.4 | 28.2 | 6.40 | 574 | 669 | 124 | 3.20 | 451 |
| 45 | 50.6 | 46.2 | 6.80 | 556 | 642 | 71.0 | 2.60 | 403 |
| 50 | 42.8 | 46.6 | 6.60 | 556 | 637 | 62.6 | 0 | 405 |
| 55 | 32.4 | 34.5 | 6.98 | 573 | 694 | 143 | 0 | 522 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.22 | 0.25 | 0.03 |
| posted its verdict | 100 | 0.72 | 0.74 | 0.99 | 0.25 |
| proved its share | 100 | 1.25 | 1.28 | 1.30 | 0.02 |
| read the activation | 103 | 1.61 | 1.62 | 1.75 | 0.13 |
| its last sweep was taken, from activation | 80 | 27.0 | 27.4 | 27.6 | 0.18 |
| the same for all coins | 488532 | 12.8 | 24.7 | 45.1 | 20.3 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 310 | 341 | 341 | 0 |
| a signer has synced it | 82 | 316 | 344 | 348 | 4.20 |
| a member has answered for a payout, from the session's opening | 66 | 62.0 | 86.6 | 90.1 | 3.55 |
| the same for a sweep | 55 | 106 | 137 | 152 | 14.8 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 240 | 322 |
| in that one's queue, and for nonces | 718 | 812 |
| earlier parts, and sessions that failed | 36.7 | 5.43 |
| until the last part's answers are in | 278 | 249 |
| added up | 15.5 | 11.9 |
| submitted and taken | 33.9 | 38.3 |

## Single requests

These are means in ms, over the middle fifth of the 5945 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.46 | 0.38 |
| to a gateway | 2.37 | 1.78 |
| in the gateway | 0.81 | 0.28 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 11.0 | 6.20 |
| admitted | 0.53 | 0.50 |
| until a proposal that holds | 27.1 | 88.9 |
| its batch waits for a block | 19.4 | 88.2 |
| notarized | 157 | 176 |
| final | 98.2 | 138 |
| delivered to the coordinator | 4.15 | 3.97 |
| applied | 4.52 | 4.96 |
| synced | 1.49 | 2.45 |
| earlier payouts are taken | 47.3 | 27.0 |
| until a session opens | 0.11 | 0.75 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 129 | 164 |
| added up | 0.13 | 0.16 |
| until it is submitted | 2.17 | 7.59 |
| Bitcoin's node takes it | 17.9 | 17.1 |
| **all stages** | 524 | 727 |
| **the measured wait** | 520 | 720 |
| unexplained | -4.00 (-0.8%) | -7.31 (-1.0%) |

## What the machines did

This is for the 24.7 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.55; 0.75 | 0.40; 0.48 | 0.30; 0.38 | 0.41; 0.61 | 0.55 |
| its threads waited for one | 0.21; 0.58 | 0.15; 0.22 | 0.02; 0.12 | 0.19; 0.78 | 0.03 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 40.8; 55.7 | 28.2; 33.0 | 13.2; 18.1 | 22.7; 39.4 | 13.2 |
| stolen by other tenants, % | 0.87; 17.6 | 2.72; 7.86 | 0.81; 14.2 | 3.13; 18.4 | 3.10 |
| waiting for a disk, % | 0.19; 0.35 | 0.30; 0.33 | 0.01; 0.02 | 0.04; 0.08 | 0.04 |
| idle, % | 57.5; 86.1 | 68.0; 73.1 | 84.7; 90.6 | 72.3; 79.4 | 83.7 |
| its disk was busy, % | 0.89; 1.76 | 2.61; 3.05 | 0.06; 0.15 | 0.26; 0.52 | 0.54 |
| it sent, MB/s | 4.18; 4.70 | 2.60; 3.86 | 0.33; 0.39 | 70.8; 75.7 | 0.45 |
| it received, MB/s | 7.52; 7.96 | 1.08; 1.12 | 0.44; 0.52 | 4.93; 12.9 | 3.97 |
| over its loopback, MB/s | 7.69; 8.13 | 1.83; 2.02 | 0.57; 0.66 | 5.14; 13.0 | 4.10 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.86 | 12.2 | 5.51; 12.4 |
| Signer | `syncing` | 82 | 0.94 | 4.71 | 2.01; 4.62 |
| Signer | `turn` | 82 | 0.53 | 129 | 14.8; 33.8 |
| Signer | `signing` | 4 | 164 | 257 | 5.45; 64.3 |
| Signer | `background_turn` | 80 | 3.34 | 88.2 | 26.6; 54.3 |
| Signer | `background_signing` | 80 | 286 | 556 | 37.0; 48.0 |
| Signer | `submission` | 82 | 15.8 | 69.2 | 16.7; 25.9 |
| Replica | `admission` | 5 | 0.35 | 1.83 | 4.66; 5.46 |
| Replica | `proposal` | 1 | 30.0 | 166 | 31.0 |
| Replica | `votes` | 5 | 152 | 325 | 99.3; 99.3 |
| Replica | `delivery` | 5 | 0.74 | 4.50 | 1.50; 4.18 |
| Replica | `applying` | 5 | 2.83 | 8.44 | 5.48; 6.16 |
| Gateway | `intake` | 4 | 0.23 | 6.83 | 3.64; 4.47 |
| Gateway | `decision` | 4 | 395 | 590 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 2.59 | 9.62 | 4.74; 6.66 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s37 (west) | It was 43.9 ms after the median, and had the block 28.6 ms after it. *A slower machine:* % stolen, 53.2 against 0.49 |
| posted its verdict | s37 (west) | It was 267 ms after the median, and had the block 167 ms after it. *A slower machine:* % stolen, 59.6 against 0.68 |
| proved its share | s44 (asia) | It was 44.2 ms after the median, and had the block 34.0 ms after it. *A slower machine:* threads that waited, 0.11 against 0.05 |
| read the activation | s37 (west) | It was 146 ms after the median, and had the block 146 ms after it. *A slower machine:* % stolen, 62.9 against 0.73 |
| its last sweep was taken, from activation | s68 (europe) | It was 579 ms after the median. Its machine was like the others |
| answering for payouts | s39 (asia) | It was last for 91 of 412. Its median answer took it 34.2 ms, against 0.60. *A slower machine:* % stolen, 15.7 against 0.87 |
| answering for payouts | s29 (asia) | It was last for 38 of 412. Its median answer took it 35.4 ms, against 0.60. Its machine was like the others |
| answering for payouts | s14 (asia) | It was last for 32 of 412. Its median answer took it 26.6 ms, against 0.60. Its machine was like the others |
| answering for sweeps | s14 (asia) | It was last for 245 of 2971. Its median answer took it 5.37 ms, against 3.24. *The way there and back* |
| answering for sweeps | s29 (asia) | It was last for 228 of 2971. Its median answer took it 3.62 ms, against 3.24. *The way there and back* |
| answering for sweeps | s44 (asia) | It was last for 183 of 2971. Its median answer took it 5.11 ms, against 3.24. *The way there and back* |
| the slowest 1% of requests |  | They waited 200 ms more than the typical: 68.8 in "its batch waits for a block", 61.7 in "until a proposal that holds", 39.5 in "final" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 406 | 15.7 | 41 kB by b1 (east) | 131 | 0 kB by b2 (west), 4 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west) |
| 185 | 19.0 | 6 kB by b1 (east) | -223 |  |
| 183 | 31.2 | 8 kB by b1 (east) | -226 |  |
| 176 | 16.1 | 43 kB by b1 (east) | -101 | 0 kB by b2 (west) |
| 170 | 19.2 | 3 kB by b1 (east) | -251 |  |
| 148 | 31.4 | 0 kB by b1 (east) | -225 |  |
