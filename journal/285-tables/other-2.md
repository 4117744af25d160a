# Where the time went

Clocks were up to 109 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.6 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 562 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1513 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3545 | 12.8 | 524 | 618 | 123 | 0 | 369 |
| 5 | 4000 | 3831 | 13.6 | 726 | 1507 | 70.2 | 0 | 1027 |
| 10 | 4000 | 4110 | 14.6 | 671 | 770 | 74.4 | 0 | 298 |
| 15 | 4000 | 4099 | 14.6 | 639 | 766 | 66.8 | 0 | 299 |
| 20 | 4000 | 4045 | 14.4 | 469 | 551 | 103 | 0 | 300 |
| 25 | 3999 | 3988 | 14.2 | 461 | 537 | 64.0 | 0 | 300 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 168 | 215 | 215 | 0 |
| a signer has synced it | 103 | 197 | 227 | 255 | 28.2 |
| a member has answered for a payout, from the session's opening | 66 | 91.8 | 257 | 269 | 11.8 |

## Single requests

These are means in ms, over the middle fifth of the 120024 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.58 | 0.57 |
| to a gateway | 3.95 | 3.27 |
| in the gateway | 4.53 | 6.88 |
| deferred, and sent again | 0 | 37.6 |
| to the leader that proposes it | 8.27 | 254 |
| admitted | 2.32 | 2.07 |
| until a proposal that holds | 27.5 | 31.6 |
| its batch waits for a block | 40.0 | 63.8 |
| notarized | 96.3 | 94.7 |
| final | 57.7 | 57.7 |
| delivered to the coordinator | 12.9 | 11.6 |
| applied | 10.5 | 12.5 |
| synced | 1.77 | 2.00 |
| earlier payouts are taken | 230 | 419 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 51.0 | 50.2 |
| added up | 0.14 | 0.32 |
| until it is submitted | 2.23 | 3.14 |
| Bitcoin's node takes it | 17.4 | 17.5 |
| **all stages** | 567 | 1069 |
| **the measured wait** | 564 | 1066 |
| unexplained | -3.08 (-0.5%) | -2.50 (-0.2%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.23; 0.66 | 0.74; 0.88 | 1.23; 1.33 | 0.16; 0.22 | 2.19 |
| its threads waited for one | 0.03; 0.79 | 0.40; 0.51 | 0.62; 0.92 | 0.09; 0.27 | 0.66 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 19.6; 61.4 | 37.9; 44.9 | 45.1; 48.6 | 12.8; 27.3 | 40.8 |
| stolen by other tenants, % | 0.79; 49.2 | 3.34; 11.2 | 0.64; 1.94 | 5.40; 32.1 | 17.1 |
| waiting for a disk, % | 0.32; 0.74 | 0.38; 0.46 | 0.06; 0.07 | 0.04; 0.08 | 0.04 |
| idle, % | 78.7; 89.2 | 54.7; 64.0 | 54.0; 57.4 | 69.4; 88.8 | 42.1 |
| its disk was busy, % | 1.11; 5.89 | 3.18; 3.94 | 0.37; 0.45 | 0.32; 0.58 | 0.89 |
| it sent, MB/s | 0.40; 1.63 | 21.9; 23.1 | 9.12; 9.28 | 7.15; 7.36 | 10.8 |
| it received, MB/s | 1.30; 2.14 | 7.11; 8.07 | 4.05; 4.08 | 6.03; 7.14 | 23.7 |
| over its loopback, MB/s | 1.39; 2.50 | 9.98; 10.1 | 4.37; 4.38 | 6.19; 7.65 | 24.6 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.24 | 24.8 | 12.2; 54.0 |
| Signer | `syncing` | 103 | 0.99 | 6.33 | 2.03; 13.2 |
| Signer | `turn` | 100 | 124 | 441 | 98.3; 98.8 |
| Signer | `signing` | 3 | 308 | 516 | 99.1; 99.4 |
| Signer | `submission` | 100 | 15.8 | 41.8 | 23.2; 35.7 |
| Replica | `admission` | 7 | 1.33 | 4.81 | 20.1; 24.5 |
| Replica | `proposal` | 1 | 27.0 | 52.2 | 91.3 |
| Replica | `votes` | 7 | 152 | 183 | 99.8; 100.0 |
| Replica | `delivery` | 7 | 1.51 | 8.72 | 3.55; 9.19 |
| Replica | `applying` | 7 | 7.17 | 18.0 | 14.7; 16.8 |
| Gateway | `intake` | 5 | 4.72 | 10.4 | 96.9; 97.5 |
| Gateway | `decision` | 5 | 307 | 366 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 6.09 | 16.5 | 12.3; 14.4 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s52 (west) | It was last for 87 of 427. Its median answer took it 217 ms, against 124. *A slower machine:* % stolen, 24.6 against 0.79 |
| answering for payouts | s86 (east) | It was last for 44 of 427. Its median answer took it 198 ms, against 124. *A slower machine:* % stolen, 12.5 against 0.79 |
| answering for payouts | s16 (east) | It was last for 23 of 427. Its median answer took it 197 ms, against 124. Its machine was like the others |
| the slowest 1% of requests |  | They waited 502 ms more than the typical: 246 in "to the leader that proposes it", 189 in "earlier payouts are taken", 37.6 in "deferred, and sent again" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 123 | 0.04 | 0 kB by b1 (east) | -28.2 |  |
| 109 | 0.16 | 36 kB by b1 (east) | -98.6 |  |
| 103 | 23.8 | 64 kB by b1 (east) | -98.9 |  |
| 75.0 | 0.36 | 54 kB by b1 (east) | -139 |  |
| 74.4 | 10.8 | 51 kB by b1 (east) | -100 |  |
| 74.2 | 12.4 | 43 kB by b1 (east) | -118 |  |
