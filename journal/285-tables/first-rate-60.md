# Where the time went

Clocks were up to 97.9 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.9 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 598 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 3743 | 0 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3546 | 12.8 | 630 | 825 | 185 | 0 |
| 5 | 4000 | 3888 | 13.8 | 581 | 717 | 110 | 0 |
| 10 | 4000 | 4053 | 14.4 | 590 | 705 | 94.5 | 0 |
| 15 | 4000 | 4046 | 14.4 | 578 | 693 | 102 | 0 |
| 20 | 4000 | 3999 | 14.2 | 567 | 692 | 104 | 0 |
| 25 | 3999 | 3261 | 11.6 | 1072 | 3743 | 403 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 300 | 343 | 343 | 0 |
| a signer has synced it | 103 | 313 | 343 | 359 | 15.9 |
| a member has answered for a payout, from the session's opening | 66 | 87.6 | 155 | 156 | 1.14 |

## Single requests

These are means in ms, over the middle fifth of the 120013 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.08 | 67.8 |
| to a gateway | 16.4 | 42.9 |
| in the gateway | 8.27 | 726 |
| deferred, and sent again | 0 | 934 |
| to the leader that proposes it | 15.5 | 676 |
| admitted | 3.95 | 1.59 |
| until a proposal that holds | 29.1 | 27.9 |
| its batch waits for a block | 46.4 | 39.3 |
| notarized | 146 | 164 |
| final | 118 | 117 |
| delivered to the coordinator | 12.4 | 32.4 |
| applied | 7.37 | 9.40 |
| synced | 1.34 | 1.29 |
| earlier payouts are taken | 123 | 309 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 54.9 | 54.8 |
| added up | 0.14 | 0.31 |
| until it is submitted | 1.69 | 1.98 |
| Bitcoin's node takes it | 15.1 | 14.7 |
| **all stages** | 600 | 3220 |
| **the measured wait** | 598 | 3218 |
| unexplained | -2.20 (-0.4%) | -2.14 (-0.1%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.23; 0.40 | 0.74; 0.98 | 1.13; 1.27 | 0.16; 0.21 | 2.46 |
| its threads waited for one | 0.03; 0.16 | 0.72; 8.41 | 0.68; 2.92 | 0.08; 0.13 | 0.83 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 18.1; 39.8 | 44.2; 94.6 | 40.2; 85.6 | 12.2; 22.3 | 46.2 |
| stolen by other tenants, % | 0.45; 23.2 | 1.78; 16.6 | 0.84; 6.93 | 1.41; 8.80 | 13.1 |
| waiting for a disk, % | 0.35; 0.59 | 0.44; 0.58 | 0.06; 0.07 | 0.03; 0.11 | 0.03 |
| idle, % | 80.5; 92.5 | 45.1; 66.5 | 54.1; 61.8 | 83.4; 89.7 | 40.7 |
| its disk was busy, % | 1.25; 3.06 | 3.21; 6.13 | 0.47; 0.81 | 0.23; 0.65 | 0.85 |
| it sent, MB/s | 0.38; 1.61 | 22.3; 30.5 | 8.40; 8.89 | 6.84; 7.28 | 11.1 |
| it received, MB/s | 1.30; 2.12 | 6.86; 7.56 | 4.08; 4.21 | 5.77; 6.93 | 23.4 |
| over its loopback, MB/s | 1.37; 2.45 | 9.58; 9.87 | 4.35; 4.46 | 5.93; 7.40 | 24.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 5.65 | 19.1 | 10.8; 17.8 |
| Signer | `syncing` | 103 | 1.10 | 3.76 | 2.17; 5.33 |
| Signer | `turn` | 100 | 61.5 | 472 | 93.9; 96.5 |
| Signer | `signing` | 4 | 200 | 688 | 53.6; 95.8 |
| Signer | `submission` | 100 | 15.4 | 23.1 | 20.6; 24.4 |
| Replica | `admission` | 7 | 1.84 | 237 | 24.7; 96.4 |
| Replica | `proposal` | 2 | 27.2 | 226 | 15.5; 75.1 |
| Replica | `votes` | 7 | 236 | 340 | 98.8; 99.3 |
| Replica | `delivery` | 7 | 2.00 | 442 | 5.44; 61.1 |
| Replica | `applying` | 7 | 8.14 | 536 | 16.6; 87.1 |
| Gateway | `intake` | 5 | 5.33 | 1326 | 93.1; 93.7 |
| Gateway | `decision` | 5 | 446 | 857 | 99.5; 99.9 |
| Gateway | `applying` | 5 | 5.87 | 29.7 | 11.3; 18.5 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s92 (west) | It was last for 36 of 414. Its median answer took it 120 ms, against 61.5. Its machine was like the others |
| answering for payouts | s97 (west) | It was last for 28 of 414. Its median answer took it 120 ms, against 61.5. Its machine was like the others |
| answering for payouts | s2 (west) | It was last for 19 of 414. Its median answer took it 78.2 ms, against 61.5. *A slower machine:* threads that waited, 0.11 against 0.03 |
| the slowest 1% of requests |  | They waited 2620 ms more than the typical: 934 in "deferred, and sent again", 718 in "in the gateway", 661 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 403 | 25.6 | 527 kB by b2 (west) | 136 | 102 kB by b1 (east), 127 kB by b1 (east) |
| 208 | 26.0 | 164 kB by b2 (west) | -49.1 |  |
| 185 | 0.03 | 7 kB by b1 (east) | 2.52 |  |
| 174 | 27.8 | 93 kB by b2 (west) | -198 |  |
| 157 | 25.4 | 45 kB by b1 (east) | -231 | 0 kB by b1 (east), 45 kB by b1 (east) |
| 113 | 29.0 | 72 kB by b2 (west) | -222 |  |
