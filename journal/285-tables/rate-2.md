# Where the time went

Clocks were up to 53.7 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 922 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 7577 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 4000 | 2753 | 10.8 | 1323 | 5186 | 124 | 0 | 4903 |
| 5 | 4000 | 3929 | 14 | 1177 | 7550 | 98.7 | 0 | 7151 |
| 10 | 4000 | 4227 | 15 | 1003 | 4995 | 74.5 | 0 | 4550 |
| 15 | 4000 | 4267 | 15.2 | 784 | 3778 | 118 | 0 | 3334 |
| 20 | 4000 | 4108 | 14.6 | 763 | 2307 | 63.0 | 0 | 1867 |
| 25 | 3999 | 4149 | 14.8 | 731 | 2174 | 67.5 | 0 | 1758 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 167 | 216 | 216 | 0 |
| a signer has synced it | 103 | 198 | 227 | 244 | 16.9 |
| a member has answered for a payout, from the session's opening | 66 | 89.7 | 391 | 396 | 4.88 |

## Single requests

These are means in ms, over the middle fifth of the 120048 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 178 | 254 |
| to a gateway | 29.8 | 37.3 |
| in the gateway | 28.4 | 1958 |
| deferred, and sent again | 0 | 3071 |
| to the leader that proposes it | 10.7 | 433 |
| admitted | 2.78 | 1.99 |
| until a proposal that holds | 27.5 | 25.1 |
| its batch waits for a block | 32.2 | 48.8 |
| notarized | 95.7 | 95.4 |
| final | 59.5 | 59.6 |
| delivered to the coordinator | 14.0 | 12.9 |
| applied | 13.9 | 14.4 |
| synced | 2.36 | 2.40 |
| earlier payouts are taken | 338 | 293 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 49.2 | 45.4 |
| added up | 0.17 | 0.16 |
| until it is submitted | 2.58 | 2.46 |
| Bitcoin's node takes it | 15.2 | 14.2 |
| **all stages** | 900 | 6370 |
| **the measured wait** | 921 | 6406 |
| unexplained | 21.0 (2.3%) | 36.6 (0.6%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.24; 0.68 | 0.71; 0.83 | 1.45; 1.52 | 0.17; 0.21 | 3.47 |
| its threads waited for one | 0.03; 0.67 | 0.35; 0.64 | 0.92; 1.95 | 0.10; 0.20 | 2.20 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 20.2; 69.1 | 37.9; 43.8 | 49.1; 50.3 | 14.6; 27.2 | 57.9 |
| stolen by other tenants, % | 1.33; 38.0 | 3.45; 12.8 | 1.76; 10.8 | 7.77; 16.3 | 16.4 |
| waiting for a disk, % | 0.30; 0.76 | 0.40; 0.47 | 0.06; 0.07 | 0.03; 0.07 | 0.03 |
| idle, % | 78.2; 88.9 | 57.6; 68.3 | 49.1; 60.5 | 70.3; 88.0 | 25.7 |
| its disk was busy, % | 1.09; 4.54 | 3.02; 4.02 | 0.43; 0.62 | 0.25; 0.54 | 1.00 |
| it sent, MB/s | 0.40; 1.63 | 23.6; 24.9 | 3.82; 10.1 | 7.11; 7.42 | 12.4 |
| it received, MB/s | 1.39; 2.21 | 4.06; 5.03 | 3.96; 4.60 | 5.99; 7.23 | 22.1 |
| over its loopback, MB/s | 1.48; 2.57 | 7.43; 7.51 | 4.17; 4.85 | 6.17; 7.73 | 22.8 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.58 | 26.9 | 12.5; 40.2 |
| Signer | `syncing` | 103 | 1.02 | 6.15 | 2.08; 8.73 |
| Signer | `turn` | 100 | 248 | 500 | 94.1; 96.6 |
| Signer | `signing` | 3 | 423 | 588 | 98.9; 98.9 |
| Signer | `submission` | 100 | 15.6 | 33.1 | 23.4; 41.3 |
| Replica | `admission` | 7 | 2.01 | 7.19 | 20.0; 26.3 |
| Replica | `proposal` | 1 | 26.6 | 52.1 | 92.7 |
| Replica | `votes` | 7 | 152 | 188 | 99.8; 100.0 |
| Replica | `delivery` | 7 | 1.22 | 6.35 | 2.79; 4.02 |
| Replica | `applying` | 7 | 7.15 | 21.9 | 14.8; 18.0 |
| Gateway | `intake` | 5 | 6.97 | 2333 | 89.0; 95.0 |
| Gateway | `decision` | 5 | 324 | 636 | 99.1; 100.0 |
| Gateway | `applying` | 5 | 6.99 | 27.1 | 13.7; 20.5 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s32 (west) | It was last for 62 of 430. Its median answer took it 329 ms, against 248. *A slower machine:* % stolen, 27.0 against 1.33 |
| answering for payouts | s16 (east) | It was last for 36 of 430. Its median answer took it 325 ms, against 248. Its machine was like the others |
| answering for payouts | s66 (east) | It was last for 26 of 430. Its median answer took it 327 ms, against 248. Its machine was like the others |
| the slowest 1% of requests |  | They waited 5485 ms more than the typical: 3071 in "deferred, and sent again", 1930 in "in the gateway", 422 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 124 | 0.04 | 0 kB by b1 (east) | -25.7 |  |
| 118 | 17.7 | 71 kB by b1 (east) | -110 |  |
| 117 | 3.02 | 104 kB by b1 (east) | -136 |  |
| 100 | 3.80 | 84 kB by b1 (east) | -136 |  |
| 98.7 | 6.07 | 89 kB by b1 (east) | -103 |  |
| 89.4 | 3.68 | 126 kB by b1 (east) | -121 |  |
