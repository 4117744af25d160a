# Where the time went

Clocks were up to 105 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 3905 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 18902 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 5000 | 2854 | 11 | 1774 | 5913 | 130 | 0 | 5609 |
| 5 | 5000 | 4496 | 16 | 2346 | 10367 | 111 | 0 | 9891 |
| 10 | 5000 | 4271 | 15.2 | 3036 | 17433 | 109 | 0 | 17008 |
| 15 | 5000 | 4052 | 14.4 | 4140 | 18514 | 89.8 | 0 | 18058 |
| 20 | 5000 | 3939 | 14 | 5417 | 16647 | 62.5 | 0 | 16435 |
| 25 | 4999 | 3866 | 13.8 | 6409 | 11556 | 75.2 | 0 | 11197 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 168 | 215 | 215 | 0 |
| a signer has synced it | 103 | 200 | 226 | 248 | 21.6 |
| a member has answered for a payout, from the session's opening | 66 | 88.9 | 397 | 408 | 10.6 |

## Single requests

These are means in ms, over the middle fifth of the 150069 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 2742 | 3274 |
| to a gateway | 14.8 | 9.60 |
| in the gateway | 282 | 1250 |
| deferred, and sent again | 90.5 | 12959 |
| to the leader that proposes it | 45.6 | 65.7 |
| admitted | 3.06 | 2.39 |
| until a proposal that holds | 27.8 | 31.1 |
| its batch waits for a block | 30.4 | 39.6 |
| notarized | 95.7 | 95.0 |
| final | 59.2 | 58.3 |
| delivered to the coordinator | 18.3 | 16.6 |
| applied | 17.8 | 8.69 |
| synced | 2.39 | 1.96 |
| earlier payouts are taken | 394 | 254 |
| until a session opens | 0 | 0.02 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 51.2 | 59.7 |
| added up | 0.22 | 0.18 |
| until it is submitted | 2.99 | 2.49 |
| Bitcoin's node takes it | 15.6 | 15.2 |
| **all stages** | 3894 | 18143 |
| **the measured wait** | 3892 | 18141 |
| unexplained | -2.44 (-0.1%) | -2.12 (-0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.25; 0.63 | 0.71; 0.81 | 1.26; 1.47 | 0.17; 0.22 | 3.54 |
| its threads waited for one | 0.04; 0.69 | 0.37; 0.49 | 1.17; 1.54 | 0.10; 0.21 | 1.73 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 21.3; 62.8 | 37.9; 42.8 | 41.8; 48.4 | 14.0; 27.9 | 60.0 |
| stolen by other tenants, % | 2.51; 31.1 | 3.16; 13.5 | 3.23; 6.44 | 5.93; 18.1 | 8.23 |
| waiting for a disk, % | 0.33; 0.80 | 0.41; 0.46 | 0.06; 0.07 | 0.02; 0.10 | 0.04 |
| idle, % | 75.9; 85.5 | 57.5; 64.5 | 52.4; 59.5 | 66.1; 87.6 | 31.7 |
| its disk was busy, % | 1.21; 5.40 | 3.13; 4.36 | 0.45; 0.52 | 0.18; 0.47 | 0.68 |
| it sent, MB/s | 0.40; 1.65 | 18.2; 24.9 | 2.86; 9.87 | 7.06; 7.46 | 11.7 |
| it received, MB/s | 1.40; 2.24 | 3.56; 4.64 | 3.72; 4.56 | 6.01; 7.25 | 20.9 |
| over its loopback, MB/s | 1.49; 2.59 | 7.04; 7.13 | 3.94; 4.80 | 6.20; 7.75 | 21.6 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.72 | 29.6 | 13.2; 52.6 |
| Signer | `syncing` | 103 | 1.07 | 6.99 | 2.28; 11.5 |
| Signer | `turn` | 100 | 256 | 497 | 94.1; 96.9 |
| Signer | `signing` | 3 | 435 | 572 | 98.6; 98.8 |
| Signer | `submission` | 100 | 15.8 | 33.5 | 23.6; 37.2 |
| Replica | `admission` | 7 | 2.45 | 7.86 | 20.1; 23.8 |
| Replica | `proposal` | 1 | 27.8 | 51.9 | 91.3 |
| Replica | `votes` | 7 | 153 | 184 | 99.6; 100.0 |
| Replica | `delivery` | 7 | 1.21 | 5.04 | 2.93; 3.30 |
| Replica | `applying` | 7 | 7.11 | 23.7 | 15.0; 16.5 |
| Gateway | `intake` | 5 | 7.25 | 4131 | 94.0; 95.4 |
| Gateway | `decision` | 5 | 341 | 495 | 99.5; 100.0 |
| Gateway | `applying` | 5 | 7.11 | 26.4 | 14.5; 17.9 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s52 (west) | It was last for 41 of 433. Its median answer took it 354 ms, against 256. *A slower machine:* % stolen, 28.2 against 2.51 |
| answering for payouts | s97 (west) | It was last for 35 of 433. Its median answer took it 341 ms, against 256. *A slower machine:* threads that waited, 0.11 against 0.04 |
| answering for payouts | s41 (east) | It was last for 25 of 433. Its median answer took it 342 ms, against 256. *A slower machine:* % stolen, 18.2 against 2.51 |
| the slowest 1% of requests |  | They waited 14249 ms more than the typical: 12868 in "deferred, and sent again", 967 in "in the gateway", 532 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 130 | 0.03 | 0 kB by b1 (east) | -21.2 |  |
| 111 | 8.89 | 126 kB by b1 (east) | -120 |  |
| 109 | 13.3 | 111 kB by b1 (east) | -102 |  |
| 89.8 | 15.4 | 94 kB by b1 (east) | -98.3 |  |
| 89.0 | 1.88 | 32 kB by b1 (east) | -98.5 |  |
| 83.8 | 3.91 | 96 kB by b1 (east) | -115 |  |
