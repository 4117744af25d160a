# Where the time went

Clocks were up to 48.3 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 90.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 5802 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 17676 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 1607 | 6 | 2945 | 8692 | 1103 | 0 |
| 5 | 4000 | 1965 | 7 | 5343 | 11788 | 2203 | 0 |
| 10 | 4000 | 3706 | 13.2 | 5546 | 11798 | 339 | 0 |
| 15 | 4000 | 3995 | 14.2 | 5817 | 17676 | 266 | 0 |
| 20 | 4000 | 3655 | 13 | 6054 | 15218 | 464 | 0 |
| 25 | 3999 | 3700 | 13.2 | 6925 | 12095 | 240 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 222 | 258 | 258 | 0 |
| a signer has synced it | 103 | 271 | 310 | 406 | 96.5 |
| a member has answered for a payout, from the session's opening | 66 | 136 | 394 | 405 | 11.0 |

## Single requests

These are means in ms, over the middle fifth of the 120027 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 4501 | 4618 |
| to a gateway | 67.7 | 73.0 |
| in the gateway | 265 | 369 |
| deferred, and sent again | 7.26 | 7193 |
| to the leader that proposes it | 54.8 | 2320 |
| admitted | 5.23 | 6.22 |
| until a proposal that holds | 136 | 162 |
| its batch waits for a block | 48.4 | 90.3 |
| notarized | 126 | 137 |
| final | 72.9 | 78.6 |
| delivered to the coordinator | 46.5 | 51.7 |
| applied | 17.9 | 16.0 |
| synced | 1.60 | 1.88 |
| earlier payouts are taken | 369 | 411 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 55.5 | 65.0 |
| added up | 0.12 | 0.14 |
| until it is submitted | 2.69 | 2.33 |
| Bitcoin's node takes it | 16.5 | 14.6 |
| **all stages** | 5794 | 15610 |
| **the measured wait** | 5802 | 15613 |
| unexplained | 8.48 (0.1%) | 2.35 (0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.16; 0.37 | 0.45; 0.49 | 0.72; 0.99 | 0.16; 0.18 | 2.44 |
| its threads waited for one | 0.03; 0.45 | 1.25; 1.84 | 1.00; 2.29 | 0.09; 0.20 | 1.40 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 15.9; 36.6 | 49.5; 53.0 | 50.5; 74.4 | 9.96; 17.3 | 41.3 |
| stolen by other tenants, % | 7.13; 58.3 | 10.7; 23.5 | 3.59; 16.5 | 10.3; 31.2 | 26.9 |
| waiting for a disk, % | 0.11; 0.23 | 0.40; 0.94 | 0.02; 0.03 | 0.03; 0.07 | 0.04 |
| idle, % | 76.6; 92.6 | 37.9; 46.1 | 40.8; 53.5 | 74.7; 92.9 | 31.7 |
| its disk was busy, % | 0.44; 2.36 | 4.86; 7.66 | 0.22; 0.28 | 0.23; 0.68 | 1.56 |
| it sent, MB/s | 1.21; 2.15 | 13.3; 36.9 | 3.50; 6.61 | 5.78; 6.31 | 19.6 |
| it received, MB/s | 1.21; 2.15 | 4.03; 28.7 | 3.44; 3.51 | 4.75; 5.84 | 19.6 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 12.3 | 75.1 | 6.41; 27.7 |
| Signer | `syncing` | 103 | 1.40 | 15.0 | 0.81; 4.54 |
| Signer | `turn` | 100 | 162 | 657 | 83.7; 84.9 |
| Signer | `signing` | 5 | 444 | 851 | 86.1; 88.6 |
| Signer | `submission` | 100 | 17.8 | 50.7 | 21.5; 29.8 |
| Replica | `admission` | 7 | 3.72 | 54.0 | 27.9; 37.2 |
| Replica | `proposal` | 7 | 116 | 6541 | 11.9; 93.3 |
| Replica | `votes` | 7 | 164 | 282 | 75.2; 78.4 |
| Replica | `delivery` | 7 | 4.33 | 36.0 | 2.67; 3.87 |
| Replica | `applying` | 7 | 25.2 | 109 | 13.9; 18.2 |
| Gateway | `intake` | 5 | 118 | 6314 | 95.4; 96.3 |
| Gateway | `decision` | 5 | 499 | 2569 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 19.5 | 157 | 11.1; 29.6 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s66 (east) | It was last for 30 of 343. Its median answer took it 312 ms, against 162. *A slower machine:* % stolen, 15.3 against 7.13 |
| answering for payouts | s61 (east) | It was last for 22 of 343. Its median answer took it 313 ms, against 162. *A slower machine:* % stolen, 27.7 against 7.13 |
| answering for payouts | s6 (east) | It was last for 18 of 343. Its median answer took it 313 ms, against 162. *A slower machine:* % stolen, 43.6 against 7.13 |
| the slowest 1% of requests |  | They waited 9810 ms more than the typical: 7186 in "deferred, and sent again", 2265 in "to the leader that proposes it", 117 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 2203 | 6.77 | 644 kB by b1 (east) | 1937 | 611 kB by b5 (south), 643 kB by b6 (east), 644 kB by b7 (west) |
| 1103 | 2.98 | 728 kB by b2 (west) | 831 | 236 kB by b1 (east) |
| 464 | 23.4 | 286 kB by b1 (east) | 282 |  |
| 339 | 11.8 | 315 kB by b3 (europe) | 113 |  |
| 327 | 5.56 | 186 kB by b1 (east) | 73.6 |  |
| 292 | 0.90 | 60 kB by b3 (europe) | 19.3 |  |
