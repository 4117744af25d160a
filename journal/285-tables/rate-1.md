# Where the time went

Clocks were up to 54.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 905 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 5485 | 275 | the same, without the nodes that a fault struck |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 4000 | 2714 | 10.8 | 1415 | 3995 | 117 | 0 | 3600 |
| 5 | 4000 | 4162 | 14.8 | 1210 | 3314 | 78.0 | 0 | 2869 |
| 10 | 4000 | 4213 | 15 | 971 | 3796 | 107 | 0 | 3372 |
| 15 | 4000 | 4224 | 15 | 849 | 1911 | 110 | 0 | 1456 |
| 20 | 4000 | 3989 | 14.2 | 824 | 1887 | 105 | 0 | 1390 |
| 25 | 3999 | 4205 | 15.0 | 673 | 823 | 61.5 | 0 | 573 |

## When the machines finished

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 7 | 168 | 215 | 215 | 0 |
| a signer has synced it | 103 | 199 | 226 | 256 | 30.0 |
| a member has answered for a payout, from the session's opening | 66 | 84.0 | 360 | 371 | 10.1 |

## Single requests

These are means in ms, over the middle fifth of the 120032 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 58.8 | 393 |
| to a gateway | 76.8 | 94.9 |
| in the gateway | 17.8 | 835 |
| deferred, and sent again | 0 | 2149 |
| to the leader that proposes it | 69.0 | 391 |
| admitted | 2.64 | 2.03 |
| until a proposal that holds | 28.3 | 26.4 |
| its batch waits for a block | 34.6 | 50.7 |
| notarized | 96.9 | 99.0 |
| final | 61.8 | 64.0 |
| delivered to the coordinator | 13.2 | 14.6 |
| applied | 15.0 | 13.5 |
| synced | 1.97 | 1.67 |
| earlier payouts are taken | 368 | 304 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 49.9 | 47.6 |
| added up | 0.27 | 0.15 |
| until it is submitted | 2.87 | 2.35 |
| Bitcoin's node takes it | 15.1 | 15.1 |
| **all stages** | 913 | 4503 |
| **the measured wait** | 910 | 4501 |
| unexplained | -2.16 (-0.2%) | -2.08 (-0.0%) |

## What the machines did

This is for the 30.0 s of the load. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.23; 0.66 | 0.74; 0.82 | 1.36; 1.65 | 0.16; 0.21 | 3.56 |
| its threads waited for one | 0.03; 0.78 | 0.40; 0.47 | 0.94; 1.65 | 0.08; 0.24 | 1.96 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 19.6; 68.8 | 38.7; 43.8 | 45.4; 54.9 | 12.5; 26.5 | 60.3 |
| stolen by other tenants, % | 0.90; 48.5 | 3.96; 9.68 | 0.78; 10.1 | 1.18; 30.4 | 12.9 |
| waiting for a disk, % | 0.30; 0.68 | 0.42; 0.48 | 0.06; 0.07 | 0.03; 0.07 | 0.03 |
| idle, % | 79.2; 88.2 | 54.8; 65.7 | 54.1; 61.2 | 79.0; 87.9 | 26.8 |
| its disk was busy, % | 1.04; 6.17 | 3.13; 3.70 | 0.51; 9.83 | 0.22; 0.33 | 0.87 |
| it sent, MB/s | 0.39; 1.67 | 22.1; 24.2 | 5.72; 9.53 | 7.26; 7.60 | 12.6 |
| it received, MB/s | 1.34; 2.22 | 4.91; 6.74 | 4.18; 4.39 | 6.10; 7.26 | 22.6 |
| over its loopback, MB/s | 1.42; 2.58 | 7.85; 8.13 | 4.41; 4.63 | 6.28; 7.77 | 23.3 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 103 | 6.20 | 30.1 | 12.1; 54.5 |
| Signer | `syncing` | 103 | 0.99 | 6.83 | 2.02; 12.7 |
| Signer | `turn` | 100 | 171 | 466 | 93.3; 96.8 |
| Signer | `signing` | 3 | 399 | 540 | 98.5; 99.2 |
| Signer | `submission` | 100 | 15.2 | 39.2 | 20.8; 53.4 |
| Replica | `admission` | 7 | 1.94 | 6.83 | 20.4; 22.7 |
| Replica | `proposal` | 1 | 26.0 | 51.9 | 92.5 |
| Replica | `votes` | 7 | 154 | 190 | 99.9; 99.9 |
| Replica | `delivery` | 7 | 1.45 | 19.9 | 3.02; 11.9 |
| Replica | `applying` | 7 | 7.06 | 21.4 | 14.2; 17.2 |
| Gateway | `intake` | 5 | 5.93 | 668 | 76.2; 93.5 |
| Gateway | `decision` | 5 | 303 | 529 | 96.9; 99.3 |
| Gateway | `applying` | 5 | 6.42 | 26.1 | 12.8; 19.6 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| answering for payouts | s16 (east) | It was last for 67 of 428. Its median answer took it 307 ms, against 171. *A slower machine:* % stolen, 17.5 against 0.90 |
| answering for payouts | s96 (east) | It was last for 50 of 428. Its median answer took it 305 ms, against 171. *A slower machine:* % stolen, 21.0 against 0.90 |
| answering for payouts | s52 (west) | It was last for 40 of 428. Its median answer took it 293 ms, against 171. *A slower machine:* % stolen, 23.3 against 0.90 |
| the slowest 1% of requests |  | They waited 3591 ms more than the typical: 2149 in "deferred, and sent again", 817 in "in the gateway", 334 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 117 | 4.05 | 124 kB by b1 (east) | -141 |  |
| 110 | 18.8 | 72 kB by b1 (east) | -101 |  |
| 107 | 13.1 | 63 kB by b1 (east) | -101 |  |
| 105 | 23.1 | 56 kB by b1 (east) | -101 |  |
| 102 | 19.0 | 102 kB by b1 (east) | -106 |  |
| 101 | 0.29 | 41 kB by b1 (east) | -103 |  |
