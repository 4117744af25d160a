# Where the time went

Clocks were up to 54.9 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 967 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 6454 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 4000 | 2523 | 10.6 | 1567 | 6307 | 127 | 0 | 5861 |
| 5 | 4000 | 4214 | 15 | 1440 | 5386 | 118 | 0 | 4857 |
| 10 | 4000 | 4152 | 14.8 | 1107 | 5227 | 88.7 | 0 | 4803 |
| 15 | 4000 | 4390 | 15.6 | 866 | 2174 | 105 | 0 | 1712 |
| 20 | 4000 | 4332 | 15.4 | 625 | 893 | 113 | 0 | 481 |
| 25 | 3999 | 3937 | 14.0 | 478 | 663 | 71.7 | 0 | 409 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 166 | 215 | 215 | 0 |
| a signer has synced it | 103 | 196 | 228 | 253 | 25.8 |
| a member has answered for a payout, from the session's opening | 66 | 91.6 | 303 | 309 | 5.52 |

## Single requests

These are means in ms, over the middle fifth of the 120026 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 152 | 452 |
| to a gateway | 78.6 | 75.1 |
| in the gateway | 19.5 | 1896 |
| deferred, and sent again | 0 | 2825 |
| to the leader that proposes it | 58.4 | 218 |
| admitted | 2.80 | 2.44 |
| until a proposal that holds | 28.3 | 23.5 |
| its batch waits for a block | 28.7 | 48.2 |
| notarized | 95.9 | 95.3 |
| final | 60.5 | 59.1 |
| delivered to the coordinator | 14.2 | 10.5 |
| applied | 15.2 | 13.5 |
| synced | 2.82 | 1.78 |
| earlier payouts are taken | 351 | 346 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 49.5 | 49.0 |
| added up | 0.16 | 0.13 |
| until it is submitted | 2.79 | 2.27 |
| Bitcoin's node takes it | 15.3 | 15.4 |
| **all stages** | 975 | 6135 |
| **the measured wait** | 973 | 6133 |
| unexplained | -2.18 (-0.2%) | -2.17 (-0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.24; 0.66 | 0.72; 0.83 | 1.44; 1.56 | 0.16; 0.20 | 3.56 |
| its threads waited for one | 0.03; 0.72 | 0.34; 0.72 | 1.04; 2.16 | 0.08; 0.20 | 2.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 20.2; 67.9 | 36.8; 43.9 | 47.6; 51.3 | 13.0; 26.6 | 59.9 |
| stolen by other tenants, % | 1.41; 41.2 | 3.73; 17.3 | 2.18; 15.6 | 0.90; 21.5 | 9.84 |
| waiting for a disk, % | 0.31; 0.65 | 0.39; 0.49 | 0.06; 0.07 | 0.03; 0.09 | 0.05 |
| idle, % | 78.3; 86.9 | 57.2; 63.4 | 50.8; 60.0 | 78.3; 87.2 | 30.2 |
| its disk was busy, % | 1.16; 5.38 | 2.97; 4.80 | 0.53; 10.0 | 0.32; 0.44 | 1.18 |
| it sent, MB/s | 0.40; 1.64 | 20.3; 23.9 | 5.58; 9.10 | 7.14; 7.38 | 12.4 |
| it received, MB/s | 1.35; 2.18 | 4.67; 5.49 | 4.19; 4.23 | 6.02; 7.20 | 22.6 |
| over its loopback, MB/s | 1.44; 2.54 | 7.81; 8.09 | 4.42; 4.49 | 6.21; 7.70 | 23.3 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.55 | 28.0 | 12.5; 44.3 |
| Signer | `syncing` | 103 | 1.04 | 6.64 | 2.17; 11.1 |
| Signer | `turn` | 100 | 119 | 461 | 93.4; 97.2 |
| Signer | `signing` | 3 | 354 | 547 | 98.8; 98.8 |
| Signer | `submission` | 100 | 15.0 | 32.6 | 20.6; 36.6 |
| Replica | `admission` | 7 | 1.65 | 7.43 | 20.5; 28.5 |
| Replica | `proposal` | 1 | 26.9 | 52.1 | 92.7 |
| Replica | `votes` | 7 | 152 | 187 | 99.5; 99.9 |
| Replica | `delivery` | 7 | 1.27 | 6.10 | 2.77; 4.37 |
| Replica | `applying` | 7 | 7.26 | 21.1 | 14.3; 18.7 |
| Gateway | `intake` | 5 | 6.15 | 1317 | 89.2; 93.5 |
| Gateway | `decision` | 5 | 314 | 511 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 7.04 | 24.9 | 13.8; 20.2 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s16 (east) | It was last for 54 of 434. Its median answer took it 262 ms, against 119. *A slower machine:* threads that waited, 0.10 against 0.03 |
| answering for payouts | s32 (west) | It was last for 52 of 434. Its median answer took it 250 ms, against 119. *A slower machine:* % stolen, 21.2 against 1.41 |
| answering for payouts | s76 (east) | It was last for 34 of 434. Its median answer took it 236 ms, against 119. Its machine was like the others |
| the slowest 1% of requests |  | They waited 5159 ms more than the typical: 2825 in "deferred, and sent again", 1877 in "in the gateway", 301 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 127 | 4.78 | 90 kB by b1 (east) | -126 |  |
| 118 | 8.58 | 105 kB by b1 (east) | -104 |  |
| 113 | 21.2 | 81 kB by b1 (east) | -96.8 |  |
| 105 | 16.6 | 70 kB by b1 (east) | -99.2 |  |
| 90.6 | 4.45 | 93 kB by b1 (east) | -110 |  |
| 90.2 | 15.3 | 94 kB by b1 (east) | -107 |  |
