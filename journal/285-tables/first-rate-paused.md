# Where the time went

Clocks were up to 69.5 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 492 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 683 | 0 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3615 | 13.2 | 490 | 683 | 135 | 0 |
| 5 | 4000 | 4040 | 14.4 | 467 | 559 | 85.4 | 0 |
| 10 | 4000 | 3972 | 14.2 | 486 | 583 | 97.6 | 0 |
| 15 | 4000 | 3978 | 14.2 | 498 | 594 | 86.7 | 0 |
| 20 | 4000 | 4040 | 14.4 | 508 | 603 | 90.0 | 0 |
| 25 | 3999 | 3969 | 14.2 | 498 | 605 | 100 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 191 | 246 | 246 | 0 |
| a signer has synced it | 103 | 228 | 260 | 283 | 22.1 |
| a member has answered for a payout, from the session's opening | 66 | 91.4 | 154 | 160 | 6.30 |

## Single requests

These are means in ms, over the middle fifth of the 120018 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.38 | 4.14 |
| to a gateway | 9.05 | 63.1 |
| in the gateway | 7.00 | 12.2 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 13.6 | 21.3 |
| admitted | 3.11 | 3.05 |
| until a proposal that holds | 26.5 | 31.4 |
| its batch waits for a block | 37.3 | 49.7 |
| notarized | 101 | 116 |
| final | 69.5 | 71.7 |
| delivered to the coordinator | 16.9 | 19.3 |
| applied | 8.61 | 11.0 |
| synced | 1.79 | 1.69 |
| earlier payouts are taken | 130 | 178 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 52.4 | 60.5 |
| added up | 0.15 | 0.12 |
| until it is submitted | 2.33 | 2.11 |
| Bitcoin's node takes it | 15.0 | 15.8 |
| **all stages** | 494 | 661 |
| **the measured wait** | 492 | 659 |
| unexplained | -2.34 (-0.5%) | -2.46 (-0.4%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.26; 0.44 | 0.77; 0.93 | 1.42; 1.51 | 0.17; 0.23 | 2.24 |
| its threads waited for one | 0.04; 0.34 | 0.48; 0.96 | 1.53; 2.22 | 0.09; 0.18 | 0.69 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 21.0; 44.8 | 40.5; 46.3 | 47.3; 55.6 | 13.2; 27.0 | 43.7 |
| stolen by other tenants, % | 1.58; 43.5 | 2.24; 19.9 | 6.86; 27.2 | 1.33; 5.26 | 6.62 |
| waiting for a disk, % | 0.36; 0.60 | 0.45; 0.60 | 0.06; 0.11 | 0.03; 0.11 | 0.03 |
| idle, % | 76.3; 92.3 | 55.9; 61.8 | 37.5; 54.4 | 81.9; 92.2 | 49.7 |
| its disk was busy, % | 1.42; 5.51 | 3.66; 6.75 | 0.55; 1.33 | 0.19; 0.53 | 0.54 |
| it sent, MB/s | 0.40; 1.64 | 17.5; 23.2 | 9.10; 9.13 | 7.13; 7.36 | 10.9 |
| it received, MB/s | 1.30; 2.13 | 7.05; 7.44 | 4.09; 4.19 | 6.03; 7.16 | 23.4 |
| over its loopback, MB/s | 1.37; 2.48 | 9.89; 10.3 | 4.43; 4.51 | 6.16; 7.65 | 24.3 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.34 | 21.5 | 12.6; 28.7 |
| Signer | `syncing` | 103 | 1.21 | 6.71 | 2.68; 10.6 |
| Signer | `turn` | 100 | 67.7 | 236 | 96.7; 98.0 |
| Signer | `signing` | 3 | 199 | 316 | 98.7; 99.0 |
| Signer | `submission` | 100 | 15.3 | 25.4 | 20.9; 27.4 |
| Replica | `admission` | 7 | 1.69 | 14.0 | 19.6; 27.9 |
| Replica | `proposal` | 1 | 28.1 | 53.0 | 90.5 |
| Replica | `votes` | 7 | 159 | 211 | 99.8; 99.9 |
| Replica | `delivery` | 7 | 1.67 | 13.1 | 3.25; 9.43 |
| Replica | `applying` | 7 | 7.63 | 70.0 | 15.8; 29.3 |
| Gateway | `intake` | 5 | 5.25 | 27.7 | 96.9; 97.9 |
| Gateway | `decision` | 5 | 361 | 471 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 7.66 | 32.4 | 17.9; 22.1 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s82 (west) | It was last for 34 of 429. Its median answer took it 107 ms, against 67.7. *A slower machine:* % stolen, 27.0 against 1.58 |
| answering for payouts | s2 (west) | It was last for 32 of 429. Its median answer took it 78.3 ms, against 67.7. *A slower machine:* threads that waited, 0.24 against 0.04 |
| answering for payouts | s15 (south) | It was last for 25 of 429. Its median answer took it 0.65 ms, against 67.7. *The way there and back* |
| the slowest 1% of requests |  | They waited 167 ms more than the typical: 54.1 in "to a gateway", 48.1 in "earlier payouts are taken", 15.6 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 135 | 0.06 | 1 kB by b1 (east) | -41.8 |  |
| 109 | 0.35 | 55 kB by b1 (east) | -122 |  |
| 101 | 3.91 | 44 kB by b1 (east) | -103 |  |
| 100 | 25.4 | 47 kB by b1 (east) | -100 |  |
| 97.6 | 11.6 | 55 kB by b1 (east) | -98.2 |  |
| 90.0 | 23.7 | 61 kB by b1 (east) | -110 |  |
