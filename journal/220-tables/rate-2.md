# Where the time went

Clocks were up to 62.7 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 552 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 3067 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 4000 | 3230 | 12.2 | 946 | 3066 | 133 | 0 |
| 5 | 4000 | 4330 | 15.4 | 558 | 1255 | 139 | 0 |
| 10 | 4000 | 3936 | 14 | 554 | 633 | 96.8 | 0 |
| 15 | 4000 | 4067 | 14.8 | 657 | 1062 | 108 | 0 |
| 20 | 4000 | 4034 | 14.4 | 508 | 586 | 102 | 0 |
| 25 | 3999 | 3974 | 14.2 | 526 | 607 | 100 | 0 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 209 | 233 | 233 | 0 |
| a signer has synced it | 103 | 224 | 243 | 269 | 25.3 |
| a member has answered for a payout, from the session's opening | 66 | 70.7 | 158 | 163 | 4.97 |

## Single requests

These are means in ms, over the middle fifth of the 120047 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.48 | 139 |
| to a gateway | 8.21 | 46.4 |
| in the gateway | 6.67 | 1814 |
| deferred, and sent again | 0 | 313 |
| to the leader that proposes it | 41.2 | 353 |
| admitted | 2.25 | 1.75 |
| until a proposal that holds | 28.6 | 25.7 |
| its batch waits for a block | 45.9 | 44.5 |
| notarized | 117 | 148 |
| final | 71.9 | 87.1 |
| delivered to the coordinator | 12.2 | 12.7 |
| applied | 9.58 | 8.28 |
| synced | 1.63 | 1.40 |
| earlier payouts are taken | 137 | 140 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 54.4 | 55.5 |
| added up | 0.14 | 0.12 |
| until it is submitted | 2.07 | 2.01 |
| Bitcoin's node takes it | 14.8 | 15.3 |
| **all stages** | 555 | 3207 |
| **the measured wait** | 553 | 3205 |
| unexplained | -2.15 (-0.4%) | -2.47 (-0.1%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.26; 0.47 | 0.89; 0.94 | 1.38; 1.60 | 0.20; 0.22 | 2.98 |
| its threads waited for one | 0.03; 0.26 | 0.57; 2.26 | 0.88; 1.46 | 0.13; 0.16 | 1.22 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 20.3; 48.4 | 42.7; 45.3 | 45.4; 50.4 | 14.4; 24.7 | 46.1 |
| stolen by other tenants, % | 1.12; 33.0 | 7.54; 49.0 | 1.97; 10.0 | 0.86; 14.0 | 20.5 |
| waiting for a disk, % | 0.39; 0.57 | 0.46; 0.94 | 0.07; 0.09 | 0.04; 0.07 | 0.03 |
| idle, % | 77.8; 89.0 | 50.0; 55.0 | 53.1; 58.5 | 76.9; 91.1 | 33.4 |
| its disk was busy, % | 1.33; 3.90 | 4.19; 17.4 | 0.61; 0.68 | 0.26; 0.49 | 1.20 |
| it sent, MB/s | 0.40; 1.64 | 22.1; 30.4 | 7.50; 8.98 | 7.03; 7.40 | 11.3 |
| it received, MB/s | 1.30; 2.15 | 6.15; 6.40 | 4.00; 4.01 | 5.99; 7.17 | 23.2 |
| over its loopback, MB/s | 1.35; 2.46 | 7.78; 8.24 | 4.14; 4.16 | 6.12; 7.62 | 23.7 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.81 | 24.4 | 13.4; 26.0 |
| Signer | `syncing` | 103 | 1.08 | 5.68 | 2.25; 6.74 |
| Signer | `turn` | 100 | 68.8 | 298 | 94.4; 96.2 |
| Signer | `signing` | 3 | 209 | 373 | 92.8; 98.5 |
| Signer | `submission` | 100 | 15.8 | 33.1 | 22.0; 28.1 |
| Replica | `admission` | 7 | 2.61 | 50.5 | 28.7; 58.6 |
| Replica | `proposal` | 1 | 26.2 | 51.7 | 91.8 |
| Replica | `votes` | 7 | 165 | 267 | 99.3; 99.8 |
| Replica | `delivery` | 7 | 1.74 | 35.9 | 3.77; 17.7 |
| Replica | `applying` | 7 | 8.78 | 59.4 | 17.2; 36.6 |
| Gateway | `intake` | 5 | 6.56 | 936 | 96.7; 97.0 |
| Gateway | `decision` | 5 | 343 | 547 | 99.5; 99.9 |
| Gateway | `applying` | 5 | 7.28 | 27.8 | 14.5; 19.2 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s2 (west) | It was last for 65 of 431. Its median answer took it 90.3 ms, against 68.8. *A slower machine:* threads that waited, 0.26 against 0.03 |
| answering for payouts | s37 (west) | It was last for 46 of 431. Its median answer took it 120 ms, against 68.8. *A slower machine:* % stolen, 11.2 against 1.12 |
| answering for payouts | s32 (west) | It was last for 22 of 431. Its median answer took it 118 ms, against 68.8. Its machine was like the others |
| the slowest 1% of requests |  | They waited 2651 ms more than the typical: 1808 in "in the gateway", 313 in "deferred, and sent again", 311 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 139 | 6.28 | 75 kB by b2 (west) | -171 |  |
| 133 | 3.88 | 68 kB by b2 (west) | -186 |  |
| 132 | 1.34 | 70 kB by b2 (west) | -143 |  |
| 132 | 2.38 | 94 kB by b2 (west) | -142 |  |
| 123 | 2.73 | 95 kB by b2 (west) | -125 |  |
| 121 | 1.58 | 68 kB by b2 (west) | -128 |  |
