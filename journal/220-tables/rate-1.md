# Where the time went

Clocks were up to 64.2 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 484 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 2038 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3405 | 12.6 | 778 | 2037 | 125 | 0 |
| 5 | 4000 | 4217 | 15 | 473 | 886 | 81.7 | 0 |
| 10 | 4000 | 3989 | 14.2 | 473 | 570 | 99.4 | 0 |
| 15 | 4000 | 3931 | 14 | 501 | 610 | 117 | 0 |
| 20 | 4000 | 4047 | 14.4 | 485 | 558 | 87.7 | 0 |
| 25 | 3999 | 4046 | 14.4 | 466 | 535 | 97.9 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 189 | 227 | 227 | 0 |
| a signer has synced it | 103 | 219 | 241 | 261 | 20.0 |
| a member has answered for a payout, from the session's opening | 66 | 71.0 | 151 | 158 | 6.48 |

## Single requests

These are means in ms, over the middle fifth of the 120014 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.40 | 30.8 |
| to a gateway | 3.54 | 32.7 |
| in the gateway | 5.56 | 1730 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 10.9 | 30.8 |
| admitted | 3.68 | 2.73 |
| until a proposal that holds | 26.9 | 24.0 |
| its batch waits for a block | 40.7 | 54.9 |
| notarized | 103 | 101 |
| final | 66.6 | 66.5 |
| delivered to the coordinator | 16.3 | 11.5 |
| applied | 9.37 | 8.37 |
| synced | 1.44 | 1.51 |
| earlier payouts are taken | 127 | 144 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 53.0 | 49.2 |
| added up | 0.13 | 0.14 |
| until it is submitted | 2.02 | 1.95 |
| Bitcoin's node takes it | 15.2 | 14.5 |
| **all stages** | 486 | 2305 |
| **the measured wait** | 484 | 2303 |
| unexplained | -2.32 (-0.5%) | -2.09 (-0.1%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.26; 0.44 | 0.86; 1.10 | 1.45; 1.59 | 0.18; 0.21 | 3.20 |
| its threads waited for one | 0.03; 0.26 | 0.79; 1.10 | 1.09; 1.22 | 0.11; 0.18 | 1.11 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 20.6; 45.9 | 43.3; 52.8 | 51.5; 54.5 | 12.8; 24.2 | 55.1 |
| stolen by other tenants, % | 1.59; 38.4 | 12.3; 18.4 | 0.47; 2.04 | 0.37; 4.24 | 2.76 |
| waiting for a disk, % | 0.39; 0.67 | 0.54; 0.64 | 0.06; 0.07 | 0.04; 0.07 | 0.04 |
| idle, % | 77.1; 87.1 | 41.3; 54.4 | 47.9; 50.3 | 82.3; 92.5 | 42.1 |
| its disk was busy, % | 1.33; 4.36 | 5.57; 7.61 | 0.42; 0.49 | 0.18; 0.48 | 0.64 |
| it sent, MB/s | 0.40; 1.62 | 22.0; 25.6 | 8.88; 9.16 | 7.07; 7.42 | 10.9 |
| it received, MB/s | 1.29; 2.11 | 6.84; 7.14 | 4.01; 4.07 | 6.00; 7.08 | 23.6 |
| over its loopback, MB/s | 1.35; 2.43 | 8.64; 8.87 | 4.22; 4.28 | 6.13; 7.53 | 24.3 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.99 | 24.9 | 13.5; 30.6 |
| Signer | `syncing` | 103 | 1.09 | 6.57 | 2.28; 8.47 |
| Signer | `turn` | 100 | 67.8 | 255 | 96.1; 97.7 |
| Signer | `signing` | 3 | 199 | 353 | 97.2; 98.9 |
| Signer | `submission` | 100 | 15.6 | 24.8 | 21.4; 27.0 |
| Replica | `admission` | 7 | 2.32 | 12.4 | 31.4; 43.6 |
| Replica | `proposal` | 1 | 26.3 | 53.5 | 90.8 |
| Replica | `votes` | 7 | 159 | 211 | 99.8; 100.0 |
| Replica | `delivery` | 7 | 1.75 | 12.7 | 5.15; 6.04 |
| Replica | `applying` | 7 | 8.68 | 29.4 | 19.0; 25.0 |
| Gateway | `intake` | 5 | 5.50 | 900 | 96.7; 98.3 |
| Gateway | `decision` | 5 | 333 | 434 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 7.47 | 21.1 | 15.0; 15.6 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s91 (east) | It was last for 67 of 429. Its median answer took it 119 ms, against 67.8. *A slower machine:* % stolen, 38.4 against 1.59 |
| answering for payouts | s67 (west) | It was last for 47 of 429. Its median answer took it 104 ms, against 67.8. *A slower machine:* % stolen, 16.4 against 1.59 |
| answering for payouts | s40 (south) | It was last for 31 of 429. Its median answer took it 0.57 ms, against 67.8. *A slower machine:* % stolen, 12.9 against 1.59 |
| the slowest 1% of requests |  | They waited 1819 ms more than the typical: 1724 in "in the gateway", 30.4 in "in the client", 29.1 in "to a gateway" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 125 | 2.11 | 94 kB by b1 (east) | -119 |  |
| 124 | 0.04 | 0 kB by b1 (east) | -30.1 |  |
| 117 | 19.5 | 75 kB by b1 (east) | -113 |  |
| 108 | 18.2 | 45 kB by b1 (east) | -110 |  |
| 103 | 18.7 | 28 kB by b1 (east) | -114 |  |
| 99.4 | 12.0 | 49 kB by b1 (east) | -115 |  |
