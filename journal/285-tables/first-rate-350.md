# Where the time went

Clocks were up to 81.7 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.4 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 637 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1583 | 0 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3460 | 12.6 | 715 | 1583 | 134 | 0 |
| 5 | 4000 | 4052 | 14.4 | 631 | 801 | 120 | 0 |
| 10 | 4000 | 3982 | 14.2 | 632 | 726 | 113 | 0 |
| 15 | 4000 | 3991 | 14.2 | 606 | 689 | 99.3 | 0 |
| 20 | 4000 | 3994 | 14.2 | 656 | 770 | 158 | 0 |
| 25 | 3999 | 3995 | 14.2 | 622 | 721 | 123 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 291 | 335 | 335 | 0 |
| a signer has synced it | 103 | 306 | 336 | 366 | 29.8 |
| a member has answered for a payout, from the session's opening | 66 | 84.4 | 157 | 162 | 5.34 |

## Single requests

These are means in ms, over the middle fifth of the 120014 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.41 | 0.54 |
| to a gateway | 33.1 | 26.2 |
| in the gateway | 7.23 | 10.5 |
| deferred, and sent again | 0 | 67.7 |
| to the leader that proposes it | 40.8 | 149 |
| admitted | 4.05 | 3.40 |
| until a proposal that holds | 28.0 | 30.3 |
| its batch waits for a block | 38.1 | 59.3 |
| notarized | 146 | 144 |
| final | 117 | 107 |
| delivered to the coordinator | 13.8 | 59.0 |
| applied | 8.40 | 10.0 |
| synced | 1.49 | 1.97 |
| earlier payouts are taken | 131 | 279 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 53.9 | 58.5 |
| added up | 0.14 | 0.69 |
| until it is submitted | 1.97 | 2.76 |
| Bitcoin's node takes it | 14.6 | 15.0 |
| **all stages** | 640 | 1025 |
| **the measured wait** | 637 | 1023 |
| unexplained | -2.10 (-0.3%) | -2.12 (-0.2%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.25; 0.45 | 0.78; 0.90 | 1.25; 1.37 | 0.18; 0.31 | 2.14 |
| its threads waited for one | 0.04; 0.34 | 0.44; 8.79 | 1.09; 5.04 | 0.10; 0.49 | 0.49 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 21.0; 45.7 | 41.7; 94.9 | 50.4; 85.8 | 14.2; 23.6 | 41.5 |
| stolen by other tenants, % | 3.07; 41.4 | 2.20; 24.9 | 2.27; 39.1 | 1.93; 29.6 | 10.8 |
| waiting for a disk, % | 0.40; 0.72 | 0.42; 0.66 | 0.06; 0.07 | 0.04; 0.12 | 0.03 |
| idle, % | 75.0; 93.5 | 54.7; 67.3 | 46.0; 51.6 | 81.5; 92.3 | 47.7 |
| its disk was busy, % | 1.55; 4.90 | 3.05; 8.69 | 0.61; 0.84 | 0.30; 0.85 | 0.67 |
| it sent, MB/s | 0.40; 1.62 | 21.8; 32.2 | 8.44; 8.60 | 7.20; 7.43 | 10.9 |
| it received, MB/s | 1.30; 2.13 | 7.07; 7.33 | 4.06; 4.19 | 5.98; 7.11 | 23.1 |
| over its loopback, MB/s | 1.37; 2.46 | 9.51; 10.1 | 4.38; 4.49 | 6.13; 7.59 | 24.0 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.33 | 24.3 | 12.2; 28.6 |
| Signer | `syncing` | 103 | 1.27 | 7.60 | 2.64; 9.39 |
| Signer | `turn` | 100 | 68.0 | 315 | 96.3; 97.9 |
| Signer | `signing` | 4 | 207 | 411 | 70.3; 98.1 |
| Signer | `submission` | 100 | 15.3 | 66.8 | 21.2; 40.2 |
| Replica | `admission` | 7 | 1.71 | 53.7 | 19.2; 97.7 |
| Replica | `proposal` | 1 | 27.2 | 57.6 | 89.3 |
| Replica | `votes` | 7 | 226 | 319 | 99.7; 99.9 |
| Replica | `delivery` | 7 | 2.22 | 403 | 7.62; 69.0 |
| Replica | `applying` | 7 | 8.04 | 513 | 14.6; 89.8 |
| Gateway | `intake` | 5 | 5.66 | 118 | 96.6; 97.0 |
| Gateway | `decision` | 5 | 481 | 705 | 99.5; 99.9 |
| Gateway | `applying` | 5 | 7.63 | 69.3 | 14.9; 38.0 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s15 (south) | It was last for 56 of 426. Its median answer took it 0.69 ms, against 68.0. *A slower machine:* % stolen, 21.9 against 3.07 |
| answering for payouts | s72 (west) | It was last for 36 of 426. Its median answer took it 114 ms, against 68.0. *A slower machine:* % stolen, 11.3 against 3.07 |
| answering for payouts | s2 (west) | It was last for 33 of 426. Its median answer took it 84.2 ms, against 68.0. *A slower machine:* threads that waited, 0.23 against 0.04 |
| the slowest 1% of requests |  | They waited 386 ms more than the typical: 148 in "earlier payouts are taken", 108 in "to the leader that proposes it", 67.7 in "deferred, and sent again" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 158 | 23.3 | 17 kB by b1 (east) | -208 |  |
| 134 | 0.98 | 14 kB by b1 (east) | -192 |  |
| 123 | 29.3 | 59 kB by b1 (east) | -157 |  |
| 120 | 5.66 | 58 kB by b1 (east) | -167 |  |
| 115 | 3.50 | 80 kB by b1 (east) | -194 |  |
| 113 | 1.51 | 58 kB by b1 (east) | -176 |  |
