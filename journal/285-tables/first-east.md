# Where the time went in the handover to epoch 1

Clocks were up to 83.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 556 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 844 | 0 | the same, without the nodes that a fault struck |
| Key generation, s | 1.15 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.6 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.6 | 7.47 | the 1226 s that signers computed, on their 164 processors |
| The handover, s | 58.7 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 473 | 472 | 7.80 | 394 | 471 | 83.7 | 14355 |
| 5 | 52.6 | 54.8 | 7.20 | 398 | 479 | 83.2 | 20724 |
| 10 | 229 | 228 | 6 | 708 | 843 | 502 | 9834 |
| 15 | 120 | 102 | 6.40 | 646 | 778 | 184 | 21483 |
| 20 | 59 | 53.6 | 6.20 | 617 | 704 | 174 | 17325 |
| 25 | 38.6 | 58.6 | 6.40 | 606 | 710 | 123 | 13872 |
| 30 | 38.6 | 41 | 6.40 | 599 | 698 | 128 | 99 |
| 35 | 30.4 | 30 | 6.20 | 598 | 719 | 72.0 | 0 |
| 40 | 27.4 | 30.4 | 6.40 | 637 | 797 | 190 | 1.60 |
| 45 | 95.4 | 77.8 | 6 | 606 | 725 | 103 | 2 |
| 50 | 41.6 | 56.8 | 6.20 | 606 | 738 | 181 | 0 |
| 55 | 30.0 | 29.2 | 6.22 | 579 | 676 | 166 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.23 | 0.26 | 0.03 |
| posted its verdict | 100 | 0.67 | 0.71 | 0.72 | 0.01 |
| proved its share | 100 | 1.05 | 1.08 | 1.10 | 0.02 |
| read the activation | 103 | 1.34 | 1.37 | 1.39 | 0.02 |
| its last sweep was taken, from activation | 80 | 27.1 | 27.6 | 27.7 | 0.17 |
| the same for all coins | 488477 | 15.1 | 25.0 | 45.1 | 20.1 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 343 | 343 | 0 |
| a signer has synced it | 82 | 325 | 347 | 358 | 11.0 |
| a member has answered for a payout, from the session's opening | 66 | 77.3 | 94.2 | 104 | 9.52 |
| the same for a sweep | 66 | 106 | 135 | 171 | 35.6 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 264 | 330 |
| in that one's queue, and for nonces | 823 | 922 |
| earlier parts, and sessions that failed | 59.6 | 3.41 |
| until the last part's answers are in | 306 | 267 |
| added up | 14.9 | 12.9 |
| submitted and taken | 30.3 | 27.0 |

## Single requests

These are means in ms, over the middle fifth of the 6135 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.27 | 0.31 |
| to a gateway | 29.8 | 64.1 |
| in the gateway | 0.32 | 1.96 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.12 | 26.4 |
| admitted | 0.87 | 2.10 |
| until a proposal that holds | 23.8 | 33.6 |
| its batch waits for a block | 26.7 | 51.1 |
| notarized | 161 | 178 |
| final | 92.7 | 170 |
| delivered to the coordinator | 6.06 | 25.7 |
| applied | 4.03 | 6.47 |
| synced | 1.71 | 1.89 |
| earlier payouts are taken | 37.2 | 139 |
| until a session opens | 0.17 | 0.02 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 138 | 119 |
| added up | 0.15 | 0.33 |
| until it is submitted | 2.25 | 1.68 |
| Bitcoin's node takes it | 14.2 | 14.1 |
| **all stages** | 545 | 836 |
| **the measured wait** | 542 | 834 |
| unexplained | -2.04 (-0.4%) | -1.88 (-0.2%) |

## What the machines did

This is for the 25.0 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.51; 0.70 | 0.51; 0.57 | 0.33; 0.35 | 0.46; 0.56 | 0.48 |
| its threads waited for one | 0.23; 1.10 | 0.22; 0.46 | 0.04; 0.05 | 0.25; 0.38 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 39.3; 58.0 | 32.0; 35.7 | 13.7; 15.2 | 27.1; 29.5 | 11.2 |
| stolen by other tenants, % | 2.90; 45.1 | 4.12; 23.4 | 2.91; 3.31 | 0.90; 6.28 | 0.86 |
| waiting for a disk, % | 0.19; 0.40 | 0.34; 0.50 | 0.01; 0.01 | 0.05; 0.08 | 0.03 |
| idle, % | 56.4; 87.5 | 63.5; 76.9 | 83.0; 85.9 | 69.6; 86.5 | 87.9 |
| its disk was busy, % | 1.05; 5.29 | 2.94; 6.24 | 0.03; 0.12 | 0.23; 0.44 | 0.43 |
| it sent, MB/s | 4.26; 4.79 | 3.27; 3.50 | 0.43; 0.44 | 70.7; 73.8 | 0.59 |
| it received, MB/s | 7.55; 8.05 | 1.21; 1.26 | 0.50; 0.55 | 5.43; 13.0 | 3.95 |
| over its loopback, MB/s | 7.68; 8.20 | 1.91; 1.99 | 0.63; 0.68 | 5.89; 13.1 | 4.09 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.99 | 18.9 | 5.95; 18.1 |
| Signer | `syncing` | 82 | 1.14 | 12.0 | 2.44; 12.3 |
| Signer | `turn` | 82 | 0.54 | 138 | 6.80; 47.7 |
| Signer | `signing` | 3 | 182 | 339 | 19.8; 62.6 |
| Signer | `background_turn` | 80 | 2.66 | 96.6 | 22.9; 58.6 |
| Signer | `background_signing` | 80 | 303 | 605 | 40.9; 53.0 |
| Signer | `submission` | 82 | 15.4 | 55.7 | 15.0; 21.3 |
| Replica | `admission` | 5 | 0.46 | 2.96 | 5.78; 8.90 |
| Replica | `proposal` | 1 | 29.5 | 169 | 41.0 |
| Replica | `votes` | 5 | 244 | 365 | 99.8; 99.9 |
| Replica | `delivery` | 5 | 0.78 | 18.1 | 1.68; 11.1 |
| Replica | `applying` | 5 | 2.76 | 10.9 | 5.47; 6.93 |
| Gateway | `intake` | 4 | 0.22 | 7.47 | 3.73; 4.54 |
| Gateway | `decision` | 4 | 450 | 641 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.53 | 8.68 | 4.67; 5.18 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s65 (south) | It was 58.1 ms after the median, and had the block 51.7 ms after it. *A slower machine:* % stolen, 34.5 against 0.91 |
| posted its verdict | s15 (south) | It was 48.1 ms after the median, and had the block 46.5 ms after it. *A slower machine:* % stolen, 16.4 against 0.99 |
| proved its share | s15 (south) | It was 47.8 ms after the median, and had the block 41.3 ms after it. *A slower machine:* % stolen, 16.4 against 1.48 |
| read the activation | s50 (south) | It was 55.0 ms after the median, and had the block 55.0 ms after it. *A slower machine:* % stolen, 22.1 against 1.58 |
| its last sweep was taken, from activation | s39 (asia) | It was 626 ms after the median. Its machine was like the others |
| answering for payouts | s15 (south) | It was last for 124 of 379. Its median answer took it 0.44 ms, against 0.51. *A slower machine:* % stolen, 25.3 against 3.40 |
| answering for payouts | s30 (south) | It was last for 31 of 379. Its median answer took it 0.31 ms, against 0.51. *A slower machine:* % stolen, 12.1 against 3.40 |
| answering for payouts | s55 (south) | It was last for 20 of 379. Its median answer took it 0.31 ms, against 0.51. *The way there and back* |
| answering for sweeps | s15 (south) | It was last for 330 of 2972. Its median answer took it 8.50 ms, against 2.58. *A slower machine:* % stolen, 25.3 against 3.40 |
| answering for sweeps | s94 (asia) | It was last for 326 of 2972. Its median answer took it 9.55 ms, against 2.58. *A slower machine:* % stolen, 39.0 against 3.40 |
| answering for sweeps | s34 (asia) | It was last for 286 of 2972. Its median answer took it 17.7 ms, against 2.58. *A slower machine:* % stolen, 41.9 against 3.40 |
| the slowest 1% of requests |  | They waited 291 ms more than the typical: 102 in "earlier payouts are taken", 77.3 in "final", 34.4 in "to a gateway" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 502 | 12.6 | 0 kB by b1 (east) | -162 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 190 | 41.6 | 8 kB by b2 (west) | -223 |  |
| 184 | 18.2 | 5 kB by b2 (west) | -223 |  |
| 181 | 53.9 | 6 kB by b2 (west) | -226 |  |
| 174 | 23.8 | 0 kB by b2 (west) | -222 |  |
| 172 | 18.3 | 3 kB by b2 (west) | -251 |  |
