# Where the time went

Clocks were up to 87.8 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 424 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1652 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3661 | 13.8 | 825 | 1652 | 135 | 0 | 1474 |
| 5 | 4000 | 3990 | 14.2 | 416 | 499 | 70.8 | 0 | 296 |
| 10 | 4000 | 3994 | 14.2 | 419 | 498 | 68.8 | 0 | 296 |
| 15 | 4000 | 4042 | 14.4 | 416 | 497 | 77.7 | 0 | 301 |
| 20 | 4000 | 3990 | 14.2 | 424 | 525 | 111 | 0 | 319 |
| 25 | 3999 | 3985 | 14.2 | 416 | 499 | 67.6 | 0 | 295 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 167 | 213 | 213 | 0 |
| a signer has synced it | 103 | 197 | 223 | 230 | 7.22 |
| a member has answered for a payout, from the session's opening | 66 | 39.7 | 67.7 | 72.5 | 4.79 |

## Single requests

These are means in ms, over the middle fifth of the 120024 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.60 | 532 |
| to a gateway | 4.10 | 306 |
| in the gateway | 4.83 | 6.17 |
| deferred, and sent again | 0 | 95.8 |
| to the leader that proposes it | 9.06 | 215 |
| admitted | 2.12 | 1.90 |
| until a proposal that holds | 22.9 | 30.0 |
| its batch waits for a block | 45.8 | 41.2 |
| notarized | 94.8 | 105 |
| final | 60.4 | 65.0 |
| delivered to the coordinator | 11.1 | 10.8 |
| applied | 9.20 | 8.28 |
| synced | 1.45 | 1.65 |
| earlier payouts are taken | 87.6 | 93.5 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 54.2 | 42.1 |
| added up | 0.15 | 0.17 |
| until it is submitted | 2.15 | 2.23 |
| Bitcoin's node takes it | 15.6 | 14.2 |
| **all stages** | 426 | 1571 |
| **the measured wait** | 424 | 1589 |
| unexplained | -2.08 (-0.5%) | 17.9 (1.1%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.23; 0.58 | 0.69; 0.78 | 1.28; 1.37 | 0.17; 0.21 | 3.21 |
| its threads waited for one | 0.03; 0.43 | 0.27; 0.59 | 0.86; 0.91 | 0.10; 0.23 | 1.58 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 19.5; 57.8 | 37.1; 39.2 | 46.6; 48.8 | 13.4; 26.9 | 60.2 |
| stolen by other tenants, % | 0.82; 46.3 | 2.53; 14.8 | 1.16; 1.92 | 3.01; 11.8 | 3.70 |
| waiting for a disk, % | 0.32; 0.72 | 0.37; 0.50 | 0.05; 0.06 | 0.04; 0.09 | 0.04 |
| idle, % | 78.7; 89.1 | 61.7; 65.7 | 52.0; 56.8 | 78.1; 84.4 | 36.0 |
| its disk was busy, % | 1.11; 5.04 | 2.82; 4.84 | 0.36; 0.39 | 0.19; 0.45 | 0.57 |
| it sent, MB/s | 0.39; 1.65 | 22.1; 25.9 | 8.99; 9.18 | 7.10; 7.46 | 11.5 |
| it received, MB/s | 1.29; 2.15 | 6.01; 7.87 | 4.07; 4.21 | 6.03; 7.16 | 23.2 |
| over its loopback, MB/s | 1.38; 2.51 | 9.28; 9.43 | 4.37; 4.50 | 6.20; 7.65 | 24.1 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.33 | 22.3 | 12.2; 38.9 |
| Signer | `syncing` | 103 | 1.03 | 5.12 | 2.13; 10.2 |
| Signer | `turn` | 100 | 0.46 | 8.12 | 2.57; 28.3 |
| Signer | `signing` | 3 | 154 | 219 | 97.1; 97.4 |
| Signer | `submission` | 100 | 15.7 | 31.3 | 21.9; 30.0 |
| Replica | `admission` | 7 | 1.27 | 5.64 | 19.4; 24.4 |
| Replica | `proposal` | 1 | 28.2 | 52.7 | 91.8 |
| Replica | `votes` | 7 | 150 | 197 | 99.7; 100.0 |
| Replica | `delivery` | 7 | 1.69 | 16.6 | 2.98; 13.0 |
| Replica | `applying` | 7 | 6.96 | 19.5 | 13.3; 17.8 |
| Gateway | `intake` | 5 | 4.83 | 49.2 | 92.5; 94.8 |
| Gateway | `decision` | 5 | 307 | 399 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 6.50 | 17.5 | 12.8; 13.9 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s5 (south) | It was last for 32 of 430. Its median answer took it 0.44 ms, against 0.46. *The way there and back* |
| answering for payouts | s15 (south) | It was last for 25 of 430. Its median answer took it 0.46 ms, against 0.46. *The way there and back* |
| answering for payouts | s25 (south) | It was last for 24 of 430. Its median answer took it 0.46 ms, against 0.46. *The way there and back* |
| the slowest 1% of requests |  | They waited 1165 ms more than the typical: 532 in "in the client", 302 in "to a gateway", 206 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 135 | 1.56 | 73 kB by b1 (east) | -96.6 |  |
| 111 | 20.7 | 59 kB by b1 (east) | -96.7 |  |
| 105 | 2.58 | 76 kB by b1 (east) | -106 |  |
| 105 | 2.74 | 78 kB by b1 (east) | -105 |  |
| 94.8 | 3.01 | 122 kB by b1 (east) | -112 |  |
| 90.6 | 0.73 | 45 kB by b1 (east) | -100 |  |
