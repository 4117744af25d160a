# Where the time went

Clocks were up to 101 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 91.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 22266 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 65736 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 1281 | 5.20 | 4081 | 37681 | 213 | 0 |
| 5 | 4000 | 1855 | 6.60 | 8768 | 65424 | 222 | 0 |
| 10 | 4000 | 1855 | 6.60 | 16169 | 62665 | 217 | 0 |
| 15 | 4000 | 1520 | 5.40 | 22816 | 58605 | 2105 | 0 |
| 20 | 4000 | 1466 | 5.20 | 28741 | 54028 | 266 | 0 |
| 25 | 3999 | 1460 | 5.19 | 34681 | 49476 | 295 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 215 | 245 | 245 | 0 |
| a signer has synced it | 103 | 251 | 280 | 381 | 101 |
| a member has answered for a payout, from the session's opening | 66 | 59.8 | 79.2 | 100.0 | 20.8 |

## Single requests

These are means in ms, over the middle fifth of the 120039 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 16736 | 8215 |
| to a gateway | 49.9 | 54.7 |
| in the gateway | 572 | 918 |
| deferred, and sent again | 947 | 50187 |
| to the leader that proposes it | 719 | 948 |
| admitted | 3.09 | 1.90 |
| until a proposal that holds | 869 | 824 |
| its batch waits for a block | 169 | 237 |
| notarized | 124 | 110 |
| final | 75.1 | 72.4 |
| delivered to the coordinator | 36.2 | 21.7 |
| applied | 14.3 | 7.08 |
| synced | 2.19 | 1.41 |
| earlier payouts are taken | 1531 | 1503 |
| until a session opens | 1.33 | 2.39 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 159 | 158 |
| added up | 0.12 | 0.11 |
| until it is submitted | 3.56 | 2.65 |
| Bitcoin's node takes it | 17.6 | 18.4 |
| **all stages** | 22029 | 63283 |
| **the measured wait** | 22025 | 63278 |
| unexplained | -3.46 (-0.0%) | -4.48 (-0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.16; 0.28 | 0.42; 0.47 | 0.65; 0.77 | 0.10; 0.11 | 2.04 |
| its threads waited for one | 0.06; 0.43 | 1.32; 1.82 | 1.77; 2.29 | 0.03; 0.09 | 1.14 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 19.4; 29.6 | 47.4; 50.9 | 44.7; 55.0 | 6.83; 13.9 | 36.5 |
| stolen by other tenants, % | 12.9; 56.7 | 15.3; 22.4 | 32.5; 37.2 | 5.00; 26.7 | 35.2 |
| waiting for a disk, % | 0.13; 0.47 | 0.46; 0.61 | 0.02; 0.03 | 0.03; 0.06 | 0.06 |
| idle, % | 66.3; 93.3 | 36.8; 55.8 | 18.3; 54.9 | 69.1; 95.5 | 28.3 |
| its disk was busy, % | 0.59; 3.29 | 6.28; 9.67 | 0.18; 0.43 | 0.15; 0.72 | 1.86 |
| it sent, MB/s | 0.96; 1.16 | 13.3; 16.4 | 2.65; 4.26 | 3.07; 3.30 | 13.6 |
| it received, MB/s | 0.96; 1.16 | 2.80; 3.65 | 2.58; 2.67 | 2.42; 3.40 | 13.6 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 8.14 | 71.6 | 5.92; 25.0 |
| Signer | `syncing` | 103 | 1.29 | 20.7 | 1.13; 6.39 |
| Signer | `turn` | 100 | 0.40 | 51.4 | 14.3; 21.2 |
| Signer | `signing` | 19 | 162 | 375 | 2.76; 52.7 |
| Signer | `submission` | 100 | 20.5 | 68.1 | 13.3; 21.5 |
| Replica | `admission` | 7 | 2.03 | 37.0 | 30.0; 39.8 |
| Replica | `proposal` | 3 | 186 | 40623 | 92.7; 93.9 |
| Replica | `votes` | 7 | 160 | 264 | 80.6; 88.9 |
| Replica | `delivery` | 7 | 3.89 | 103 | 3.15; 27.3 |
| Replica | `applying` | 7 | 14.5 | 70.2 | 11.3; 14.9 |
| Gateway | `intake` | 5 | 396 | 36477 | 92.2; 94.6 |
| Gateway | `decision` | 5 | 533 | 3030 | 99.4; 99.9 |
| Gateway | `applying` | 5 | 15.8 | 148 | 18.8; 22.5 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s5 (south) | It was last for 16 of 183. Its median answer took it 0.43 ms, against 0.40. *The way there and back* |
| answering for payouts | s60 (south) | It was last for 13 of 183. Its median answer took it 9.40 ms, against 0.40. Its machine was like the others |
| answering for payouts | s53 (europe) | It was last for 11 of 183. Its median answer took it 14.1 ms, against 0.40. *A slower machine:* % stolen, 50.2 against 12.9 |
| the slowest 1% of requests |  | They waited 41253 ms more than the typical: 49240 in "deferred, and sent again", 346 in "in the gateway", 230 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 2105 | 17.8 | 465 kB by b2 (west) | 1874 | 56 kB by b3 (europe), 384 kB by b1 (east) |
| 311 | 16.3 | 59 kB by b3 (europe) | 97.2 |  |
| 295 | 28.6 | 107 kB by b3 (europe) | 68.3 |  |
| 266 | 24.0 | 158 kB by b3 (europe) | 40.5 |  |
| 265 | 29.7 | 83 kB by b3 (europe) | 14.6 |  |
| 256 | 20.5 | 337 kB by b3 (europe) | 22.7 |  |
