# Where the time went

Clocks were up to 88.4 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 483 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1485 | 0 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3597 | 13 | 484 | 581 | 113 | 0 |
| 5 | 4000 | 4050 | 14.4 | 465 | 541 | 90.5 | 0 |
| 10 | 4000 | 3942 | 14 | 483 | 606 | 67.1 | 0 |
| 15 | 4000 | 3992 | 14.2 | 497 | 598 | 87.5 | 0 |
| 20 | 4000 | 4049 | 14.4 | 463 | 553 | 78.2 | 0 |
| 25 | 3999 | 3872 | 13.8 | 615 | 1465 | 156 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 177 | 227 | 227 | 0 |
| a signer has synced it | 103 | 208 | 240 | 255 | 14.7 |
| a member has answered for a payout, from the session's opening | 66 | 83.0 | 159 | 168 | 8.71 |

## Single requests

These are means in ms, over the middle fifth of the 120020 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.22 | 0.24 |
| to a gateway | 3.21 | 2.87 |
| in the gateway | 4.71 | 14.6 |
| deferred, and sent again | 0 | 69.3 |
| to the leader that proposes it | 10.1 | 289 |
| admitted | 2.68 | 2.09 |
| until a proposal that holds | 28.4 | 28.7 |
| its batch waits for a block | 42.1 | 47.1 |
| notarized | 100.0 | 114 |
| final | 64.1 | 69.0 |
| delivered to the coordinator | 12.1 | 14.1 |
| applied | 9.59 | 10.3 |
| synced | 2.29 | 1.51 |
| earlier payouts are taken | 136 | 398 |
| until a session opens | 0.01 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 51.7 | 51.8 |
| added up | 0.16 | 0.10 |
| until it is submitted | 3.13 | 2.66 |
| Bitcoin's node takes it | 16.0 | 14.1 |
| **all stages** | 486 | 1129 |
| **the measured wait** | 483 | 1127 |
| unexplained | -2.77 (-0.6%) | -1.84 (-0.2%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.25; 0.52 | 0.83; 1.04 | 1.35; 1.48 | 0.18; 0.25 | 2.12 |
| its threads waited for one | 0.04; 0.43 | 0.62; 1.50 | 1.19; 1.82 | 0.10; 0.30 | 0.41 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 21.3; 49.8 | 40.4; 46.6 | 50.9; 55.5 | 14.7; 29.6 | 41.9 |
| stolen by other tenants, % | 3.13; 38.3 | 10.3; 22.6 | 5.96; 18.0 | 2.61; 26.2 | 0.93 |
| waiting for a disk, % | 0.40; 0.69 | 0.49; 0.64 | 0.06; 0.07 | 0.04; 0.14 | 0.02 |
| idle, % | 74.6; 91.4 | 49.5; 60.0 | 42.1; 44.6 | 64.7; 87.0 | 57.1 |
| its disk was busy, % | 1.56; 4.73 | 4.85; 8.14 | 1.09; 16.1 | 0.40; 1.01 | 0.32 |
| it sent, MB/s | 0.40; 1.62 | 21.7; 27.4 | 9.14; 9.26 | 7.13; 7.25 | 10.8 |
| it received, MB/s | 1.30; 2.13 | 6.64; 7.59 | 4.07; 4.09 | 6.00; 7.14 | 23.8 |
| over its loopback, MB/s | 1.37; 2.46 | 9.94; 10.3 | 4.48; 4.48 | 6.17; 7.62 | 24.9 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.29 | 21.9 | 12.6; 26.4 |
| Signer | `syncing` | 103 | 1.25 | 6.69 | 2.77; 8.66 |
| Signer | `turn` | 100 | 82.2 | 428 | 97.1; 98.6 |
| Signer | `signing` | 4 | 216 | 560 | 74.8; 99.2 |
| Signer | `submission` | 100 | 15.6 | 41.2 | 21.3; 33.5 |
| Replica | `admission` | 7 | 1.48 | 13.1 | 24.5; 39.9 |
| Replica | `proposal` | 1 | 27.7 | 52.7 | 90.9 |
| Replica | `votes` | 7 | 156 | 216 | 99.7; 100.0 |
| Replica | `delivery` | 7 | 1.67 | 51.5 | 3.73; 13.9 |
| Replica | `applying` | 7 | 7.52 | 42.2 | 15.7; 23.1 |
| Gateway | `intake` | 5 | 5.00 | 40.7 | 97.4; 98.5 |
| Gateway | `decision` | 5 | 325 | 447 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 7.23 | 24.3 | 14.3; 19.4 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s47 (west) | It was last for 66 of 427. Its median answer took it 120 ms, against 82.2. *A slower machine:* % stolen, 24.4 against 3.13 |
| answering for payouts | s2 (west) | It was last for 28 of 427. Its median answer took it 86.6 ms, against 82.2. *A slower machine:* threads that waited, 0.25 against 0.04 |
| answering for payouts | s1 (east) | It was last for 22 of 427. Its median answer took it 120 ms, against 82.2. *A slower machine:* % stolen, 11.6 against 3.13 |
| the slowest 1% of requests |  | They waited 644 ms more than the typical: 279 in "to the leader that proposes it", 262 in "earlier payouts are taken", 69.3 in "deferred, and sent again" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 156 | 28.8 | 92 kB by b1 (east) | -109 |  |
| 113 | 2.85 | 53 kB by b1 (east) | -136 |  |
| 112 | 0.23 | 68 kB by b1 (east) | -111 |  |
| 90.5 | 9.00 | 51 kB by b1 (east) | -103 |  |
| 90.2 | 26.7 | 62 kB by b1 (east) | -98.4 |  |
| 87.5 | 15.8 | 58 kB by b1 (east) | -139 |  |
