# Where the time went

Clocks were up to 75.4 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 714 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 8790 | 0 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3423 | 12.4 | 640 | 808 | 110 | 0 |
| 5 | 4000 | 3994 | 14.2 | 726 | 890 | 135 | 0 |
| 10 | 4000 | 3999 | 14.2 | 685 | 790 | 117 | 0 |
| 15 | 4000 | 3940 | 14 | 691 | 1516 | 104 | 0 |
| 20 | 4000 | 3622 | 13 | 730 | 8789 | 107 | 0 |
| 25 | 3999 | 3325 | 12.2 | 1796 | 3404 | 106 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 279 | 327 | 327 | 0 |
| a signer has synced it | 103 | 294 | 317 | 368 | 51.3 |
| a member has answered for a payout, from the session's opening | 66 | 89.0 | 174 | 180 | 5.44 |

## Single requests

These are means in ms, over the middle fifth of the 120015 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 3.76 | 660 |
| to a gateway | 30.0 | 43.8 |
| in the gateway | 10.7 | 4551 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 34.5 | 48.9 |
| admitted | 3.09 | 1.55 |
| until a proposal that holds | 27.9 | 30.5 |
| its batch waits for a block | 33.9 | 48.5 |
| notarized | 140 | 133 |
| final | 112 | 115 |
| delivered to the coordinator | 50.8 | 8.35 |
| applied | 10.1 | 7.03 |
| synced | 1.84 | 1.89 |
| earlier payouts are taken | 186 | 82.0 |
| until a session opens | 0 | 0.03 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 54.4 | 78.0 |
| added up | 0.14 | 0.12 |
| until it is submitted | 2.56 | 1.99 |
| Bitcoin's node takes it | 15.7 | 15.7 |
| **all stages** | 717 | 5826 |
| **the measured wait** | 714 | 5823 |
| unexplained | -2.60 (-0.4%) | -2.73 (-0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.24; 0.43 | 0.75; 0.90 | 1.20; 1.47 | 0.17; 0.21 | 2.13 |
| its threads waited for one | 0.04; 0.33 | 0.70; 8.67 | 1.19; 4.39 | 0.10; 0.21 | 0.48 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 20.5; 44.5 | 43.0; 94.7 | 48.8; 86.0 | 12.9; 23.5 | 40.6 |
| stolen by other tenants, % | 2.08; 39.1 | 4.45; 18.6 | 3.68; 29.1 | 2.60; 16.7 | 5.52 |
| waiting for a disk, % | 0.39; 0.61 | 0.44; 0.57 | 0.06; 0.07 | 0.04; 0.09 | 0.03 |
| idle, % | 76.3; 89.9 | 43.8; 61.5 | 43.7; 53.5 | 80.8; 92.2 | 53.9 |
| its disk was busy, % | 1.50; 5.28 | 3.61; 6.61 | 0.62; 0.94 | 0.22; 0.87 | 0.55 |
| it sent, MB/s | 0.38; 1.58 | 21.5; 28.7 | 8.32; 8.57 | 6.71; 7.00 | 10.6 |
| it received, MB/s | 1.24; 2.06 | 6.71; 7.27 | 3.97; 4.15 | 5.72; 6.84 | 22.4 |
| over its loopback, MB/s | 1.31; 2.38 | 9.46; 9.68 | 4.26; 4.43 | 5.84; 7.30 | 23.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.04 | 23.1 | 11.8; 25.9 |
| Signer | `syncing` | 103 | 1.25 | 7.82 | 2.73; 10.1 |
| Signer | `turn` | 100 | 70.9 | 283 | 95.8; 97.2 |
| Signer | `signing` | 4 | 240 | 363 | 82.2; 96.5 |
| Signer | `submission` | 100 | 15.7 | 32.1 | 20.8; 28.5 |
| Replica | `admission` | 7 | 2.03 | 202 | 23.8; 93.0 |
| Replica | `proposal` | 1 | 27.5 | 53.3 | 90.9 |
| Replica | `votes` | 7 | 219 | 359 | 99.8; 100.0 |
| Replica | `delivery` | 7 | 2.04 | 250 | 5.06; 42.8 |
| Replica | `applying` | 7 | 7.91 | 491 | 15.9; 75.7 |
| Gateway | `intake` | 5 | 6.09 | 1411 | 97.8; 98.2 |
| Gateway | `decision` | 5 | 450 | 610 | 99.4; 99.8 |
| Gateway | `applying` | 5 | 7.46 | 50.9 | 15.4; 29.4 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s12 (west) | It was last for 38 of 405. Its median answer took it 143 ms, against 70.9. *A slower machine:* % stolen, 38.1 against 2.08 |
| answering for payouts | s72 (west) | It was last for 36 of 405. Its median answer took it 136 ms, against 70.9. *A slower machine:* % stolen, 20.7 against 2.08 |
| answering for payouts | s91 (east) | It was last for 28 of 405. Its median answer took it 131 ms, against 70.9. *A slower machine:* % stolen, 20.5 against 2.08 |
| the slowest 1% of requests |  | They waited 5109 ms more than the typical: 4540 in "in the gateway", 656 in "in the client", 23.6 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 135 | 9.09 | 84 kB by b1 (east) | -182 |  |
| 117 | 12.8 | 39 kB by b1 (east) | -144 |  |
| 110 | 0.94 | 74 kB by b1 (east) | -149 |  |
| 107 | 6.81 | 105 kB by b1 (east) | -181 |  |
| 107 | 23.9 | 6 kB by b1 (east) | -192 |  |
| 106 | 25.0 | 87 kB by b1 (east) | -176 |  |
