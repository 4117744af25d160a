# Where the time went

Clocks were up to 107 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 86.9 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 926 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 5726 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3265 | 11.8 | 800 | 2288 | 124 | 0 | 1801 |
| 5 | 4000 | 3941 | 14 | 769 | 2726 | 97.5 | 0 | 2240 |
| 10 | 4000 | 3934 | 14 | 806 | 3714 | 96.7 | 0 | 3169 |
| 15 | 4000 | 3600 | 12.8 | 855 | 4871 | 79.2 | 0 | 4339 |
| 20 | 4000 | 3663 | 13 | 1287 | 5616 | 157 | 0 | 5126 |
| 25 | 3999 | 3818 | 13.6 | 1600 | 5411 | 84.4 | 0 | 5066 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 168 | 215 | 215 | 0 |
| a signer has synced it | 103 | 198 | 226 | 292 | 66.1 |
| a member has answered for a payout, from the session's opening | 66 | 92.0 | 458 | 470 | 12.1 |

## Single requests

These are means in ms, over the middle fifth of the 120018 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 120 | 434 |
| to a gateway | 8.90 | 11.0 |
| in the gateway | 49.6 | 2172 |
| deferred, and sent again | 0 | 951 |
| to the leader that proposes it | 14.1 | 1237 |
| admitted | 2.88 | 2.18 |
| until a proposal that holds | 29.3 | 27.6 |
| its batch waits for a block | 35.8 | 55.8 |
| notarized | 97.0 | 96.7 |
| final | 59.2 | 60.4 |
| delivered to the coordinator | 16.4 | 13.7 |
| applied | 14.4 | 9.49 |
| synced | 2.33 | 1.91 |
| earlier payouts are taken | 461 | 357 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 56.9 | 56.8 |
| added up | 0.13 | 0.14 |
| until it is submitted | 3.19 | 2.62 |
| Bitcoin's node takes it | 17.3 | 16.2 |
| **all stages** | 988 | 5506 |
| **the measured wait** | 985 | 5503 |
| unexplained | -3.07 (-0.3%) | -2.45 (-0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.23; 0.65 | 0.74; 0.93 | 1.37; 1.42 | 0.16; 0.22 | 2.44 |
| its threads waited for one | 0.03; 1.11 | 0.36; 0.61 | 0.90; 1.18 | 0.08; 0.29 | 0.78 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 19.8; 59.2 | 40.1; 46.7 | 48.7; 50.5 | 12.6; 27.9 | 41.5 |
| stolen by other tenants, % | 0.91; 48.4 | 3.00; 10.5 | 1.24; 4.33 | 12.6; 20.1 | 13.0 |
| waiting for a disk, % | 0.31; 0.57 | 0.33; 0.41 | 0.05; 0.06 | 0.02; 0.11 | 0.03 |
| idle, % | 78.9; 89.0 | 56.6; 60.2 | 50.0; 59.1 | 64.0; 89.2 | 45.4 |
| its disk was busy, % | 1.11; 5.24 | 2.87; 3.91 | 0.36; 0.40 | 0.29; 0.70 | 0.58 |
| it sent, MB/s | 0.38; 1.56 | 18.4; 24.2 | 9.35; 9.78 | 6.77; 7.26 | 12.2 |
| it received, MB/s | 1.33; 2.13 | 7.04; 7.70 | 4.43; 4.48 | 5.67; 6.89 | 24.5 |
| over its loopback, MB/s | 1.42; 2.48 | 10.1; 10.3 | 4.71; 4.79 | 5.85; 7.38 | 25.4 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.25 | 37.0 | 12.2; 70.2 |
| Signer | `syncing` | 103 | 1.01 | 9.04 | 2.07; 13.6 |
| Signer | `turn` | 100 | 342 | 562 | 97.9; 98.4 |
| Signer | `signing` | 3 | 501 | 655 | 99.0; 99.2 |
| Signer | `submission` | 100 | 16.3 | 43.0 | 26.2; 42.2 |
| Replica | `admission` | 7 | 1.45 | 6.45 | 22.2; 25.4 |
| Replica | `proposal` | 1 | 28.5 | 52.2 | 93.0 |
| Replica | `votes` | 7 | 151 | 188 | 99.7; 100.0 |
| Replica | `delivery` | 7 | 1.33 | 5.36 | 2.85; 3.42 |
| Replica | `applying` | 7 | 7.25 | 21.7 | 13.8; 17.6 |
| Gateway | `intake` | 5 | 6.70 | 2706 | 98.3; 99.0 |
| Gateway | `decision` | 5 | 304 | 622 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 6.44 | 19.5 | 13.0; 15.6 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s82 (west) | It was last for 49 of 405. Its median answer took it 415 ms, against 342. *A slower machine:* % stolen, 25.7 against 0.91 |
| answering for payouts | s97 (west) | It was last for 38 of 405. Its median answer took it 422 ms, against 342. *A slower machine:* % stolen, 47.1 against 0.91 |
| answering for payouts | s52 (west) | It was last for 37 of 405. Its median answer took it 439 ms, against 342. *A slower machine:* % stolen, 35.9 against 0.91 |
| the slowest 1% of requests |  | They waited 4518 ms more than the typical: 2123 in "in the gateway", 1223 in "to the leader that proposes it", 951 in "deferred, and sent again" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 157 | 24.2 | 82 kB by b1 (east) | -102 |  |
| 124 | 0.04 | 1 kB by b1 (east) | -25.2 |  |
| 97.7 | 0.26 | 46 kB by b1 (east) | -97.2 |  |
| 97.5 | 7.64 | 89 kB by b1 (east) | -98.0 |  |
| 96.7 | 10.5 | 91 kB by b1 (east) | -102 |  |
| 90.1 | 7.81 | 70 kB by b1 (east) | -103 |  |
