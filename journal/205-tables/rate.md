# Where the time went

Clocks were up to 76.4 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 466 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1047 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3652 | 13.4 | 552 | 1047 | 131 | 0 |
| 5 | 4000 | 4014 | 14.6 | 435 | 509 | 70.0 | 0 |
| 10 | 4000 | 3936 | 14.2 | 465 | 561 | 78.5 | 0 |
| 15 | 4000 | 4066 | 14.8 | 446 | 540 | 64.4 | 0 |
| 20 | 4000 | 3880 | 14 | 474 | 597 | 91.2 | 0 |
| 25 | 3999 | 4023 | 14.4 | 486 | 584 | 87.3 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 172 | 217 | 217 | 0 |
| a signer has synced it | 103 | 201 | 227 | 233 | 5.47 |
| a member has answered for a payout, from the session's opening | 66 | 72.6 | 146 | 150 | 3.74 |

## Single requests

These are means in ms, over the middle fifth of the 120016 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.36 | 12.9 |
| to a gateway | 3.44 | 24.2 |
| in the gateway | 7.09 | 374 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 11.3 | 21.7 |
| admitted | 3.08 | 3.15 |
| until a proposal that holds | 29.7 | 22.0 |
| its batch waits for a block | 36.5 | 30.9 |
| notarized | 99.3 | 102 |
| final | 61.6 | 71.3 |
| delivered to the coordinator | 13.4 | 25.9 |
| applied | 6.47 | 9.65 |
| synced | 1.25 | 1.36 |
| earlier payouts are taken | 124 | 198 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 54.1 | 48.2 |
| added up | 0.13 | 0.11 |
| until it is submitted | 1.67 | 1.38 |
| Bitcoin's node takes it | 14.4 | 14.6 |
| **all stages** | 468 | 962 |
| **the measured wait** | 466 | 960 |
| unexplained | -2.05 (-0.4%) | -1.93 (-0.2%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.21; 0.39 | 0.69; 0.75 | 1.25; 1.37 | 0.15; 0.18 | 2.68 |
| its threads waited for one | 0.02; 0.24 | 0.33; 0.72 | 1.02; 2.03 | 0.09; 0.13 | 0.75 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 19.2; 52.9 | 39.5; 40.5 | 49.6; 53.5 | 11.9; 20.6 | 54.2 |
| stolen by other tenants, % | 0.33; 30.0 | 1.97; 17.2 | 1.32; 33.3 | 0.12; 2.27 | 0.41 |
| waiting for a disk, % | 0.32; 0.55 | 0.42; 0.63 | 0.04; 0.06 | 0.02; 0.07 | 0.02 |
| idle, % | 80.0; 90.8 | 58.7; 59.7 | 45.3; 53.9 | 82.8; 92.6 | 45.4 |
| its disk was busy, % | 1.14; 3.33 | 3.37; 7.14 | 0.37; 0.72 | 0.18; 0.37 | 0.36 |
| it sent, MB/s | 0.42; 1.85 | 22.1; 26.1 | 8.99; 9.07 | 7.05; 7.43 | 10.8 |
| it received, MB/s | 1.32; 2.33 | 6.60; 7.03 | 4.01; 4.04 | 5.92; 7.13 | 24.0 |
| over its loopback, MB/s | 1.39; 2.74 | 8.49; 8.70 | 4.29; 4.33 | 6.07; 7.60 | 24.9 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 4.68 | 13.7 | 9.17; 17.4 |
| Signer | `syncing` | 103 | 1.00 | 3.35 | 2.04; 6.29 |
| Signer | `turn` | 100 | 20.6 | 227 | 96.4; 98.1 |
| Signer | `signing` | 5 | 201 | 328 | 67.1; 99.3 |
| Signer | `submission` | 100 | 15.2 | 21.2 | 21.2; 25.7 |
| Replica | `admission` | 7 | 1.56 | 7.94 | 20.5; 25.5 |
| Replica | `proposal` | 1 | 28.0 | 52.6 | 89.3 |
| Replica | `votes` | 7 | 153 | 202 | 99.8; 100.0 |
| Replica | `delivery` | 7 | 1.30 | 5.91 | 2.63; 4.42 |
| Replica | `applying` | 7 | 5.33 | 17.4 | 11.2; 13.4 |
| Gateway | `intake` | 5 | 5.73 | 258 | 97.6; 98.6 |
| Gateway | `decision` | 5 | 318 | 424 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 5.66 | 33.7 | 12.0; 21.5 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s2 (west) | It was last for 59 of 433. Its median answer took it 50.5 ms, against 20.6. *A slower machine:* threads that waited, 0.22 against 0.02 |
| answering for payouts | s25 (south) | It was last for 34 of 433. Its median answer took it 0.41 ms, against 20.6. *The way there and back* |
| answering for payouts | s82 (west) | It was last for 27 of 433. Its median answer took it 87.9 ms, against 20.6. Its machine was like the others |
| the slowest 1% of requests |  | They waited 494 ms more than the typical: 367 in "in the gateway", 74.4 in "earlier payouts are taken", 20.8 in "to a gateway" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 131 | 1.67 | 43 kB by b1 (east) | -149 |  |
| 118 | 1.32 | 58 kB by b1 (east) | -114 |  |
| 105 | 1.44 | 70 kB by b1 (east) | -180 |  |
| 101 | 4.27 | 52 kB by b1 (east) | -102 |  |
| 99.5 | 0.22 | 26 kB by b1 (east) | -102 |  |
| 91.2 | 24.7 | 24 kB by b1 (east) | -119 |  |
