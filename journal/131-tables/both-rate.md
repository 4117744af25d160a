# Where the time went

Clocks were up to 142 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 92.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 4266 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 11219 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 2491 | 9.80 | 1470 | 6293 | 142 | 0 |
| 5 | 4000 | 2971 | 10.6 | 2736 | 10203 | 150 | 0 |
| 10 | 4000 | 3209 | 11.4 | 3954 | 7959 | 156 | 0 |
| 15 | 4000 | 3828 | 13.6 | 4353 | 8322 | 120 | 0 |
| 20 | 4000 | 3769 | 13.4 | 4451 | 10980 | 114 | 0 |
| 25 | 3999 | 3658 | 13.0 | 5306 | 10510 | 168 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 262 | 329 | 329 | 0 |
| a signer has synced it | 103 | 297 | 361 | 451 | 90.8 |
| a member has answered for a payout, from the session's opening | 66 | 156 | 494 | 508 | 14.2 |

## Single requests

These are means in ms, over the middle fifth of the 120036 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 3072 | 2718 |
| to a gateway | 61.5 | 60.7 |
| in the gateway | 155 | 772 |
| deferred, and sent again | 26.4 | 4676 |
| to the leader that proposes it | 95.8 | 1663 |
| admitted | 10.5 | 7.66 |
| until a proposal that holds | 19.3 | 207 |
| its batch waits for a block | 34.0 | 63.0 |
| notarized | 135 | 124 |
| final | 90.6 | 87.4 |
| delivered to the coordinator | 27.9 | 34.7 |
| applied | 8.80 | 7.37 |
| synced | 1.91 | 1.62 |
| earlier payouts are taken | 448 | 576 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 57.8 | 69.4 |
| added up | 0.14 | 0.15 |
| until it is submitted | 2.41 | 2.12 |
| Bitcoin's node takes it | 15.4 | 14.2 |
| **all stages** | 4263 | 11084 |
| **the measured wait** | 4260 | 11083 |
| unexplained | -2.49 (-0.1%) | -1.74 (-0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.24; 0.41 | 0.64; 0.70 | 0.97; 1.10 | 0.18; 0.19 | 2.26 |
| its threads waited for one | 0.05; 0.59 | 2.96; 4.38 | 2.69; 2.92 | 0.10; 0.18 | 1.22 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 20.4; 42.9 | 70.4; 73.8 | 72.3; 80.8 | 12.8; 19.1 | 39.6 |
| stolen by other tenants, % | 7.67; 59.3 | 13.0; 20.4 | 9.57; 31.1 | 7.25; 28.2 | 30.9 |
| waiting for a disk, % | 0.42; 0.97 | 0.32; 0.52 | 0.02; 0.03 | 0.03; 0.06 | 0.03 |
| idle, % | 70.4; 90.5 | 14.1; 31.7 | 10.2; 47.7 | 74.0; 94.0 | 29.5 |
| its disk was busy, % | 1.82; 11.3 | 5.47; 5.91 | 0.33; 0.34 | 0.25; 1.92 | 1.04 |
| it sent, MB/s | 1.35; 2.44 | 18.0; 23.3 | 3.67; 4.09 | 6.19; 6.59 | 22.2 |
| it received, MB/s | 1.35; 2.44 | 5.52; 105 | 4.08; 83.8 | 5.11; 6.35 | 22.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 3.44 | 44.2 | 10.2; 38.8 |
| Signer | `syncing` | 103 | 1.10 | 20.1 | 3.85; 20.7 |
| Signer | `turn` | 100 | 305 | 722 | 98.2; 98.4 |
| Signer | `signing` | 6 | 532 | 879 | 96.5; 98.7 |
| Signer | `submission` | 100 | 16.9 | 49.1 | 22.1; 39.2 |
| Replica | `admission` | 7 | 7.52 | 89.3 | 49.3; 66.7 |
| Replica | `proposal` | 1 | 16.5 | 255 | 91.7 |
| Replica | `votes` | 7 | 194 | 361 | 99.9; 100.0 |
| Replica | `delivery` | 7 | 5.10 | 83.1 | 20.4; 35.4 |
| Replica | `applying` | 7 | 9.35 | 123 | 32.4; 48.6 |
| Gateway | `intake` | 5 | 110 | 3333 | 98.9; 99.6 |
| Gateway | `decision` | 5 | 467 | 963 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 7.78 | 70.1 | 32.1; 38.0 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s6 (east) | It was last for 47 of 371. Its median answer took it 415 ms, against 305. *A slower machine:* % stolen, 38.6 against 7.67 |
| answering for payouts | s51 (east) | It was last for 27 of 371. Its median answer took it 410 ms, against 305. *A slower machine:* % stolen, 25.2 against 7.67 |
| answering for payouts | s91 (east) | It was last for 24 of 371. Its median answer took it 406 ms, against 305. *A slower machine:* % stolen, 18.9 against 7.67 |
| the slowest 1% of requests |  | They waited 6823 ms more than the typical: 4650 in "deferred, and sent again", 1567 in "to the leader that proposes it", 617 in "in the gateway" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 168 | 29.3 | 52 kB by b1 (east) | -178 |  |
| 156 | 10.7 | 81 kB by b1 (east) | -219 |  |
| 150 | 5.38 | 29 kB by b1 (east) | -158 |  |
| 144 | 12.6 | 44 kB by b1 (east) | -187 |  |
| 142 | 1.81 | 68 kB by b1 (east) | -196 |  |
| 126 | 8.29 | 42 kB by b1 (east) | -235 |  |
