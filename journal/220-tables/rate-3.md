# Where the time went

Clocks were up to 62.1 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.6 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 5537 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 22164 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 2884 | 10.8 | 935 | 8693 | 157 | 0 |
| 5 | 4000 | 3038 | 11.2 | 2269 | 14433 | 138 | 0 |
| 10 | 4000 | 3107 | 11.4 | 3582 | 11724 | 142 | 0 |
| 15 | 4000 | 2653 | 9.80 | 6267 | 22164 | 217 | 0 |
| 20 | 4000 | 2747 | 10 | 8415 | 16758 | 105 | 0 |
| 25 | 3999 | 2737 | 9.79 | 10507 | 16878 | 88.7 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 209 | 319 | 319 | 0 |
| a signer has synced it | 103 | 251 | 317 | 681 | 365 |
| a member has answered for a payout, from the session's opening | 66 | 207 | 245 | 257 | 12.0 |

## Single requests

These are means in ms, over the middle fifth of the 120013 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 4397 | 6600 |
| to a gateway | 9.43 | 13.6 |
| in the gateway | 361 | 10140 |
| deferred, and sent again | 1.62 | 897 |
| to the leader that proposes it | 18.3 | 233 |
| admitted | 4.28 | 2.53 |
| until a proposal that holds | 27.7 | 28.0 |
| its batch waits for a block | 44.1 | 51.6 |
| notarized | 105 | 102 |
| final | 85.1 | 69.8 |
| delivered to the coordinator | 25.7 | 22.9 |
| applied | 9.32 | 5.60 |
| synced | 1.64 | 1.28 |
| earlier payouts are taken | 268 | 81.7 |
| until a session opens | 0 | 0.02 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 81.4 | 87.8 |
| added up | 0.14 | 0.10 |
| until it is submitted | 2.04 | 1.66 |
| Bitcoin's node takes it | 14.6 | 14.5 |
| **all stages** | 5457 | 18353 |
| **the measured wait** | 5455 | 18351 |
| unexplained | -2.04 (-0.0%) | -1.92 (-0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.22; 0.40 | 0.79; 1.03 | 1.13; 1.33 | 0.15; 0.22 | 2.91 |
| its threads waited for one | 0.03; 0.20 | 0.64; 3.86 | 0.68; 2.69 | 0.08; 0.27 | 0.70 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 17.9; 42.7 | 39.8; 43.3 | 37.2; 39.6 | 11.0; 19.6 | 43.6 |
| stolen by other tenants, % | 0.97; 35.7 | 14.2; 62.5 | 2.67; 40.0 | 0.51; 28.8 | 2.55 |
| waiting for a disk, % | 0.33; 0.66 | 0.57; 0.73 | 0.06; 0.07 | 0.05; 0.10 | 0.04 |
| idle, % | 80.5; 91.5 | 45.4; 57.6 | 59.8; 62.9 | 79.8; 89.3 | 53.8 |
| its disk was busy, % | 1.24; 4.43 | 5.86; 20.5 | 0.59; 27.6 | 0.35; 0.94 | 0.59 |
| it sent, MB/s | 0.31; 1.27 | 13.3; 28.5 | 5.76; 6.56 | 5.26; 5.54 | 8.65 |
| it received, MB/s | 0.99; 1.64 | 4.73; 5.12 | 3.23; 3.33 | 4.38; 5.31 | 17.9 |
| over its loopback, MB/s | 1.04; 1.91 | 6.43; 6.69 | 3.35; 3.46 | 4.49; 5.66 | 18.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 5.28 | 24.6 | 10.3; 20.9 |
| Signer | `syncing` | 103 | 1.07 | 7.52 | 2.08; 8.74 |
| Signer | `turn` | 100 | 114 | 694 | 86.1; 93.7 |
| Signer | `signing` | 5 | 318 | 815 | 78.9; 97.6 |
| Signer | `submission` | 100 | 15.4 | 53.1 | 16.0; 28.2 |
| Replica | `admission` | 7 | 3.89 | 153 | 23.1; 71.0 |
| Replica | `proposal` | 1 | 26.9 | 54.1 | 86.8 |
| Replica | `votes` | 7 | 181 | 323 | 99.7; 100.0 |
| Replica | `delivery` | 7 | 1.71 | 538 | 3.75; 38.8 |
| Replica | `applying` | 7 | 7.36 | 165 | 14.3; 45.7 |
| Gateway | `intake` | 5 | 7.22 | 8375 | 98.1; 98.9 |
| Gateway | `decision` | 5 | 317 | 613 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 5.78 | 41.7 | 11.0; 21.4 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s71 (east) | It was last for 25 of 321. Its median answer took it 205 ms, against 114. *A slower machine:* % stolen, 30.1 against 0.97 |
| answering for payouts | s65 (south) | It was last for 23 of 321. Its median answer took it 0.73 ms, against 114. *A slower machine:* % stolen, 13.0 against 0.97 |
| answering for payouts | s67 (west) | It was last for 19 of 321. Its median answer took it 196 ms, against 114. *A slower machine:* % stolen, 23.2 against 0.97 |
| the slowest 1% of requests |  | They waited 12897 ms more than the typical: 9780 in "in the gateway", 2203 in "in the client", 896 in "deferred, and sent again" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 217 | 15.3 | 91 kB by b1 (east) | -142 |  |
| 157 | 2.04 | 78 kB by b1 (east) | -111 |  |
| 145 | 19.3 | 27 kB by b1 (east) | -137 |  |
| 142 | 11.1 | 90 kB by b1 (east) | -116 |  |
| 138 | 6.44 | 72 kB by b1 (east) | -129 |  |
| 133 | 19.4 | 33 kB by b1 (east) | -141 |  |
