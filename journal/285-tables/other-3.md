# Where the time went

Clocks were up to 112 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 695 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 2859 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3320 | 12 | 646 | 1584 | 102 | 0 | 1045 |
| 5 | 4000 | 3817 | 13.6 | 815 | 2772 | 70.2 | 0 | 2357 |
| 10 | 4000 | 4221 | 15 | 715 | 2626 | 145 | 0 | 2244 |
| 15 | 4000 | 4275 | 15.2 | 625 | 1427 | 76.7 | 0 | 1017 |
| 20 | 4000 | 3881 | 13.8 | 544 | 685 | 64.5 | 0 | 293 |
| 25 | 3999 | 3824 | 13.6 | 764 | 1619 | 66.2 | 0 | 1235 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 166 | 214 | 214 | 0 |
| a signer has synced it | 103 | 195 | 224 | 264 | 39.9 |
| a member has answered for a payout, from the session's opening | 66 | 88.2 | 375 | 381 | 5.45 |

## Single requests

These are means in ms, over the middle fifth of the 120019 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.84 | 1.00 |
| to a gateway | 3.28 | 4.03 |
| in the gateway | 5.76 | 739 |
| deferred, and sent again | 0 | 862 |
| to the leader that proposes it | 8.81 | 420 |
| admitted | 1.92 | 1.41 |
| until a proposal that holds | 28.0 | 28.9 |
| its batch waits for a block | 30.4 | 39.0 |
| notarized | 94.9 | 106 |
| final | 59.5 | 62.0 |
| delivered to the coordinator | 13.8 | 20.8 |
| applied | 11.9 | 11.9 |
| synced | 1.89 | 1.82 |
| earlier payouts are taken | 368 | 375 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 49.3 | 52.6 |
| added up | 0.15 | 0.20 |
| until it is submitted | 3.21 | 3.13 |
| Bitcoin's node takes it | 16.3 | 16.3 |
| **all stages** | 698 | 2746 |
| **the measured wait** | 695 | 2743 |
| unexplained | -2.83 (-0.4%) | -2.85 (-0.1%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.23; 0.65 | 0.76; 0.82 | 1.39; 1.45 | 0.16; 0.22 | 2.28 |
| its threads waited for one | 0.03; 0.97 | 0.36; 0.42 | 0.76; 1.26 | 0.09; 0.37 | 0.75 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 19.6; 61.2 | 40.1; 42.6 | 48.9; 51.3 | 12.7; 27.6 | 41.3 |
| stolen by other tenants, % | 0.82; 40.7 | 2.04; 6.42 | 0.27; 5.45 | 6.24; 24.6 | 12.8 |
| waiting for a disk, % | 0.31; 0.65 | 0.39; 0.44 | 0.04; 0.06 | 0.02; 0.10 | 0.02 |
| idle, % | 79.1; 88.9 | 56.5; 62.7 | 50.8; 59.5 | 64.2; 87.1 | 45.8 |
| its disk was busy, % | 1.08; 5.26 | 2.92; 3.33 | 0.36; 0.45 | 0.14; 0.82 | 0.48 |
| it sent, MB/s | 0.39; 1.62 | 19.0; 24.0 | 9.72; 9.88 | 7.10; 7.59 | 11.2 |
| it received, MB/s | 1.33; 2.16 | 7.01; 7.85 | 4.19; 4.25 | 5.99; 7.16 | 24.1 |
| over its loopback, MB/s | 1.42; 2.52 | 10.4; 10.6 | 4.51; 4.58 | 6.17; 7.66 | 25.1 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.29 | 27.6 | 12.4; 65.9 |
| Signer | `syncing` | 103 | 0.98 | 6.54 | 2.02; 13.6 |
| Signer | `turn` | 100 | 210 | 527 | 98.5; 98.8 |
| Signer | `signing` | 3 | 420 | 625 | 99.1; 99.3 |
| Signer | `submission` | 100 | 16.0 | 43.6 | 24.5; 41.0 |
| Replica | `admission` | 7 | 1.27 | 4.96 | 21.3; 23.3 |
| Replica | `proposal` | 1 | 26.8 | 52 | 91.5 |
| Replica | `votes` | 7 | 151 | 184 | 99.7; 100.0 |
| Replica | `delivery` | 7 | 1.36 | 4.58 | 2.82; 3.25 |
| Replica | `applying` | 7 | 6.93 | 18.7 | 14.3; 16.7 |
| Gateway | `intake` | 5 | 5.30 | 1126 | 97.9; 98.4 |
| Gateway | `decision` | 5 | 307 | 620 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 6.28 | 18.5 | 12.6; 16.7 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s52 (west) | It was last for 36 of 426. Its median answer took it 343 ms, against 210. *A slower machine:* % stolen, 32.6 against 0.82 |
| answering for payouts | s17 (west) | It was last for 33 of 426. Its median answer took it 332 ms, against 210. Its machine was like the others |
| answering for payouts | s2 (west) | It was last for 28 of 426. Its median answer took it 299 ms, against 210. *A slower machine:* threads that waited, 0.15 against 0.03 |
| the slowest 1% of requests |  | They waited 2048 ms more than the typical: 862 in "deferred, and sent again", 733 in "in the gateway", 411 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 145 | 13.8 | 111 kB by b1 (east) | -103 |  |
| 125 | 11.6 | 85 kB by b1 (east) | -101 |  |
| 102 | 0.16 | 30 kB by b1 (east) | -98.0 |  |
| 78.9 | 13.2 | 104 kB by b1 (east) | -103 |  |
| 78.4 | 0.27 | 32 kB by b1 (east) | -148 |  |
| 77.0 | 12.9 | 71 kB by b1 (east) | -111 |  |
