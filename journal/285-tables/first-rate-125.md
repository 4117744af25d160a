# Where the time went

Clocks were up to 96.5 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.8 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 606 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 815 | 0 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3502 | 12.6 | 615 | 792 | 120 | 0 |
| 5 | 4000 | 3994 | 14.2 | 619 | 719 | 103 | 0 |
| 10 | 4000 | 3942 | 14 | 666 | 815 | 93.3 | 0 |
| 15 | 4000 | 4111 | 14.6 | 593 | 697 | 124 | 0 |
| 20 | 4000 | 3994 | 14.2 | 576 | 666 | 119 | 0 |
| 25 | 3999 | 3935 | 14.0 | 585 | 691 | 127 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 291 | 330 | 330 | 0 |
| a signer has synced it | 103 | 311 | 351 | 379 | 28.1 |
| a member has answered for a payout, from the session's opening | 66 | 89.3 | 157 | 161 | 4.06 |

## Single requests

These are means in ms, over the middle fifth of the 120013 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.51 | 10.4 |
| to a gateway | 18.2 | 34.6 |
| in the gateway | 9.24 | 7.63 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 16.9 | 18.1 |
| admitted | 2.55 | 2.84 |
| until a proposal that holds | 27.5 | 26.2 |
| its batch waits for a block | 38.1 | 64.5 |
| notarized | 142 | 155 |
| final | 115 | 120 |
| delivered to the coordinator | 22.8 | 54.6 |
| applied | 8.40 | 10.5 |
| synced | 1.61 | 1.98 |
| earlier payouts are taken | 134 | 226 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 53.0 | 58.7 |
| added up | 0.14 | 0.13 |
| until it is submitted | 2.05 | 2.23 |
| Bitcoin's node takes it | 15.0 | 14.9 |
| **all stages** | 608 | 808 |
| **the measured wait** | 606 | 805 |
| unexplained | -2.12 (-0.4%) | -2.56 (-0.3%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.23; 0.47 | 0.72; 0.96 | 1.22; 1.45 | 0.17; 0.19 | 2.40 |
| its threads waited for one | 0.03; 0.34 | 0.57; 8.56 | 0.92; 3.63 | 0.09; 0.15 | 0.73 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 18.6; 45.3 | 43.5; 94.9 | 49.5; 86.2 | 13.0; 24.2 | 46.0 |
| stolen by other tenants, % | 0.96; 40.1 | 2.47; 5.26 | 2.41; 8.90 | 2.02; 6.74 | 7.88 |
| waiting for a disk, % | 0.34; 0.58 | 0.44; 0.77 | 0.06; 0.08 | 0.04; 0.10 | 0.04 |
| idle, % | 79.7; 92.0 | 51.3; 68.0 | 49.0; 53.6 | 84.0; 87.9 | 46.1 |
| its disk was busy, % | 1.35; 4.90 | 3.26; 4.15 | 0.53; 0.76 | 0.19; 0.46 | 0.66 |
| it sent, MB/s | 0.39; 1.66 | 22.6; 26.0 | 8.81; 9.11 | 7.21; 7.44 | 11.0 |
| it received, MB/s | 1.29; 2.17 | 6.81; 8.19 | 4.16; 4.31 | 5.96; 7.14 | 24.0 |
| over its loopback, MB/s | 1.36; 2.51 | 9.88; 10.9 | 4.46; 4.62 | 6.12; 7.63 | 24.9 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 5.74 | 19.3 | 11.0; 27.5 |
| Signer | `syncing` | 103 | 1.12 | 5.05 | 2.30; 9.69 |
| Signer | `turn` | 100 | 59.3 | 248 | 96.1; 97.2 |
| Signer | `signing` | 3 | 205 | 339 | 95.0; 97.6 |
| Signer | `submission` | 100 | 15.1 | 25.3 | 21.2; 26.5 |
| Replica | `admission` | 7 | 1.85 | 203 | 17.9; 95.1 |
| Replica | `proposal` | 1 | 26.6 | 52.1 | 87.5 |
| Replica | `votes` | 7 | 233 | 309 | 99.8; 100.0 |
| Replica | `delivery` | 7 | 1.74 | 124 | 3.98; 49.5 |
| Replica | `applying` | 7 | 7.66 | 181 | 15.3; 67.1 |
| Gateway | `intake` | 5 | 5.33 | 38.7 | 96.6; 96.8 |
| Gateway | `decision` | 5 | 454 | 598 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 6.91 | 41.0 | 13.1; 23.4 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s92 (west) | It was last for 54 of 426. Its median answer took it 107 ms, against 59.3. *A slower machine:* % stolen, 13.3 against 0.96 |
| answering for payouts | s55 (south) | It was last for 40 of 426. Its median answer took it 0.52 ms, against 59.3. *A slower machine:* % stolen, 12.7 against 0.96 |
| answering for payouts | s71 (east) | It was last for 33 of 426. Its median answer took it 124 ms, against 59.3. Its machine was like the others |
| the slowest 1% of requests |  | They waited 199 ms more than the typical: 91.5 in "earlier payouts are taken", 31.8 in "delivered to the coordinator", 26.3 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 127 | 27.0 | 74 kB by b1 (east) | -152 |  |
| 124 | 17.4 | 48 kB by b1 (east) | -148 |  |
| 120 | 4.11 | 90 kB by b1 (east) | -152 |  |
| 119 | 22.9 | 66 kB by b1 (east) | -162 |  |
| 117 | 3.37 | 66 kB by b1 (east) | -159 |  |
| 114 | 22.7 | 62 kB by b1 (east) | -140 |  |
