# Where the time went

Clocks were up to 92.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.7 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 425 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1712 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3649 | 13.8 | 756 | 1712 | 129 | 0 | 1553 |
| 5 | 4000 | 3991 | 14.2 | 416 | 500 | 76.3 | 0 | 297 |
| 10 | 4000 | 4042 | 14.4 | 419 | 509 | 69.2 | 0 | 303 |
| 15 | 4000 | 3991 | 14.2 | 421 | 504 | 80.1 | 0 | 310 |
| 20 | 4000 | 3990 | 14.2 | 416 | 494 | 65.1 | 0 | 296 |
| 25 | 3999 | 4018 | 14.4 | 424 | 606 | 72.1 | 0 | 425 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 169 | 216 | 216 | 0 |
| a signer has synced it | 103 | 199 | 227 | 234 | 7.88 |
| a member has answered for a payout, from the session's opening | 66 | 39.7 | 74.9 | 77.8 | 2.86 |

## Single requests

These are means in ms, over the middle fifth of the 120034 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.57 | 518 |
| to a gateway | 4.08 | 330 |
| in the gateway | 4.70 | 6.46 |
| deferred, and sent again | 0 | 120 |
| to the leader that proposes it | 8.43 | 186 |
| admitted | 2.07 | 2.74 |
| until a proposal that holds | 22.3 | 28.6 |
| its batch waits for a block | 46.8 | 39.6 |
| notarized | 95.6 | 111 |
| final | 58.3 | 67.1 |
| delivered to the coordinator | 11.2 | 8.58 |
| applied | 8.70 | 13.6 |
| synced | 1.56 | 2.07 |
| earlier payouts are taken | 90.6 | 103 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 53.7 | 41.2 |
| added up | 0.16 | 0.18 |
| until it is submitted | 2.43 | 2.36 |
| Bitcoin's node takes it | 15.7 | 15.1 |
| **all stages** | 427 | 1595 |
| **the measured wait** | 426 | 1593 |
| unexplained | -1.43 (-0.3%) | -2.13 (-0.1%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.23; 0.59 | 0.69; 0.80 | 1.28; 1.45 | 0.17; 0.21 | 3.27 |
| its threads waited for one | 0.03; 0.42 | 0.37; 0.49 | 0.76; 5.15 | 0.09; 0.23 | 1.38 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 19.4; 59.1 | 35.7; 42.6 | 44.7; 47.1 | 13.6; 26.7 | 58.0 |
| stolen by other tenants, % | 0.88; 41.9 | 2.93; 16.2 | 0.89; 51.8 | 1.37; 12.6 | 2.59 |
| waiting for a disk, % | 0.32; 0.72 | 0.40; 0.46 | 0.05; 0.07 | 0.02; 0.08 | 0.02 |
| idle, % | 79.1; 88.4 | 58.7; 65.9 | 53.6; 54.9 | 76.3; 86.3 | 39.4 |
| its disk was busy, % | 1.16; 4.91 | 2.98; 4.74 | 0.37; 1.09 | 0.15; 0.48 | 0.51 |
| it sent, MB/s | 0.40; 1.65 | 21.6; 27.4 | 7.37; 9.12 | 7.01; 7.44 | 11.7 |
| it received, MB/s | 1.29; 2.16 | 5.30; 6.38 | 4.09; 4.25 | 6.05; 7.06 | 22.6 |
| over its loopback, MB/s | 1.38; 2.53 | 8.53; 8.72 | 4.38; 4.54 | 6.23; 7.56 | 23.5 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.26 | 21.9 | 12.0; 34.9 |
| Signer | `syncing` | 103 | 1.05 | 4.94 | 2.14; 8.91 |
| Signer | `turn` | 100 | 0.47 | 7.41 | 2.66; 21.8 |
| Signer | `signing` | 3 | 154 | 182 | 97.5; 98.2 |
| Signer | `submission` | 100 | 15.5 | 31.7 | 21.6; 29.5 |
| Replica | `admission` | 7 | 1.44 | 5.44 | 20.5; 23.5 |
| Replica | `proposal` | 1 | 27.2 | 52.8 | 89.8 |
| Replica | `votes` | 7 | 152 | 189 | 99.8; 100.0 |
| Replica | `delivery` | 7 | 1.68 | 11.2 | 3.44; 8.77 |
| Replica | `applying` | 7 | 6.91 | 19.6 | 14.4; 16.1 |
| Gateway | `intake` | 5 | 4.76 | 190 | 91.8; 94.3 |
| Gateway | `decision` | 5 | 311 | 496 | 99.4; 100.0 |
| Gateway | `applying` | 5 | 6.81 | 77.7 | 12.8; 49.7 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s15 (south) | It was last for 31 of 430. Its median answer took it 0.48 ms, against 0.47. *The way there and back* |
| answering for payouts | s25 (south) | It was last for 24 of 430. Its median answer took it 0.48 ms, against 0.47. *The way there and back* |
| answering for payouts | s8 (europe) | It was last for 23 of 430. Its median answer took it 0.54 ms, against 0.47. *The way there and back* |
| the slowest 1% of requests |  | They waited 1168 ms more than the typical: 517 in "in the client", 326 in "to a gateway", 177 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 129 | 0.03 | 2 kB by b1 (east) | -21.2 |  |
| 101 | 2.59 | 67 kB by b1 (east) | -104 |  |
| 99.8 | 1.89 | 70 kB by b1 (east) | -137 |  |
| 89.3 | 2.81 | 102 kB by b1 (east) | -105 |  |
| 89.1 | 1.74 | 62 kB by b1 (east) | -101 |  |
| 80.1 | 15.6 | 39 kB by b1 (east) | -106 |  |
