# Where the time went in the handover to epoch 1

Clocks were up to 65.5 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.5 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 577 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1663 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.51 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.2 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.2 | 11.3 | the 1824 s that signers computed, on their 162 processors |
| The handover, s | 59.9 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 451 | 462 | 8.40 | 457 | 605 | 65.4 | 6633 |
| 5 | 45.8 | 47.6 | 6.20 | 432 | 535 | 98.7 | 26301 |
| 10 | 229 | 228 | 5.40 | 844 | 1658 | 294 | 8085 |
| 15 | 58.4 | 36.4 | 5.40 | 703 | 875 | 121 | 20361 |
| 20 | 46 | 60.6 | 5.60 | 660 | 875 | 164 | 18249 |
| 25 | 49.8 | 56.6 | 5.20 | 658 | 826 | 128 | 17344 |
| 30 | 58.8 | 50.4 | 6 | 603 | 764 | 90.0 | 711 |
| 35 | 41 | 50.6 | 6.20 | 609 | 726 | 123 | 0 |
| 40 | 29.6 | 27.2 | 5.80 | 654 | 772 | 158 | 1 |
| 45 | 26.8 | 28.2 | 6.20 | 606 | 741 | 57.1 | 4.20 |
| 50 | 32.6 | 31.8 | 6.20 | 644 | 772 | 167 | 0 |
| 55 | 30.8 | 31.8 | 6.08 | 614 | 744 | 125 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.23 | 0.31 | 0.08 |
| posted its verdict | 100 | 0.71 | 0.73 | 0.87 | 0.14 |
| proved its share | 100 | 1.21 | 1.24 | 1.42 | 0.18 |
| read the activation | 103 | 1.71 | 1.73 | 1.79 | 0.06 |
| its last sweep was taken, from activation | 79 | 27.8 | 28.3 | 28.4 | 0.12 |
| the same for all coins | 488450 | 15.5 | 25.8 | 45.6 | 19.8 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 342 | 342 | 0 |
| a signer has synced it | 81 | 326 | 347 | 362 | 15.4 |
| a member has answered for a payout, from the session's opening | 65 | 77.2 | 111 | 125 | 14.1 |
| the same for a sweep | 65 | 138 | 185 | 293 | 108 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 266 | 327 |
| in that one's queue, and for nonces | 1201 | 927 |
| earlier parts, and sessions that failed | 59.2 | 5.07 |
| until the last part's answers are in | 461 | 319 |
| added up | 27.0 | 18.2 |
| submitted and taken | 44.6 | 34.5 |

## Single requests

These are means in ms, over the middle fifth of the 5492 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.54 | 0.58 |
| to a gateway | 24.2 | 64.6 |
| in the gateway | 0.32 | 2.84 |
| deferred, and sent again | 0 | 71.7 |
| to the leader that proposes it | 4.40 | 881 |
| admitted | 0.87 | 0.96 |
| until a proposal that holds | 26.4 | 26.0 |
| its batch waits for a block | 33.4 | 57.8 |
| notarized | 146 | 174 |
| final | 87.9 | 111 |
| delivered to the coordinator | 9.48 | 2.77 |
| applied | 6.20 | 2.18 |
| synced | 1.80 | 1.37 |
| earlier payouts are taken | 82.1 | 72.5 |
| until a session opens | 0.07 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 134 | 139 |
| added up | 0.16 | 0.12 |
| until it is submitted | 3.05 | 2.22 |
| Bitcoin's node takes it | 16.5 | 16.7 |
| **all stages** | 578 | 1627 |
| **the measured wait** | 574 | 1622 |
| unexplained | -3.57 (-0.6%) | -4.68 (-0.3%) |

## What the machines did

This is for the 25.8 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.79; 0.87 | 0.52; 0.56 | 0.34; 0.35 | 0.53; 0.72 | 0.53 |
| its threads waited for one | 0.34; 1.26 | 0.26; 0.38 | 0.03; 0.03 | 0.26; 1.25 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.0; 59.0 | 35.5; 35.9 | 12.5; 14.0 | 26.2; 35.9 | 11.1 |
| stolen by other tenants, % | 1.10; 54.2 | 1.32; 4.62 | 0.71; 2.00 | 0.46; 43.4 | 3.52 |
| waiting for a disk, % | 0.17; 0.58 | 0.34; 0.38 | 0; 0 | 0.04; 0.10 | 0.03 |
| idle, % | 44.9; 84.1 | 63.0; 66.5 | 85.2; 87.2 | 72.3; 88.4 | 85.3 |
| its disk was busy, % | 0.90; 9.40 | 2.89; 3.30 | 0.01; 0.02 | 0.27; 1.26 | 0.43 |
| it sent, MB/s | 5.24; 5.73 | 2.56; 3.10 | 0.34; 0.40 | 70.4; 73.7 | 0.45 |
| it received, MB/s | 8.47; 8.98 | 1.10; 1.15 | 0.44; 0.54 | 5.36; 13.2 | 3.63 |
| over its loopback, MB/s | 8.60; 9.10 | 1.73; 1.80 | 0.50; 0.61 | 5.50; 13.3 | 3.72 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 81 | 3.59 | 21.3 | 7.31; 23.2 |
| Signer | `syncing` | 81 | 1.03 | 14.2 | 2.38; 16.8 |
| Signer | `turn` | 81 | 0.79 | 515 | 14.5; 62.1 |
| Signer | `signing` | 3 | 230 | 575 | 37.0; 56.3 |
| Signer | `background_turn` | 79 | 8.56 | 279 | 51.8; 66.6 |
| Signer | `background_signing` | 79 | 423 | 1238 | 58.5; 72.6 |
| Signer | `submission` | 81 | 16.7 | 143 | 14.1; 40.3 |
| Replica | `admission` | 5 | 0.45 | 2.88 | 6.14; 6.35 |
| Replica | `proposal` | 1 | 27.3 | 220 | 44.0 |
| Replica | `votes` | 5 | 247 | 333 | 99.5; 99.8 |
| Replica | `delivery` | 5 | 0.76 | 3.06 | 1.66; 1.80 |
| Replica | `applying` | 5 | 3.45 | 10.6 | 6.69; 7.10 |
| Gateway | `intake` | 4 | 0.23 | 12.9 | 4.19; 4.39 |
| Gateway | `decision` | 4 | 444 | 778 | 99.8; 100.0 |
| Gateway | `applying` | 4 | 2.88 | 7.17 | 5.11; 5.37 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s15, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s33 (europe) | It was 98.9 ms after the median, and had the block 35.5 ms after it. *A slower machine:* % stolen, 54.9 against 0.45 |
| posted its verdict | s50 (south) | It was 165 ms after the median, and had the block 42.5 ms after it. *A slower machine:* % stolen, 58.8 against 0.46 |
| proved its share | s50 (south) | It was 211 ms after the median, and had the block 156 ms after it. *A slower machine:* % stolen, 58.8 against 0.63 |
| read the activation | s33 (europe) | It was 80.6 ms after the median, and had the block 80.6 ms after it. *A slower machine:* % stolen, 55.6 against 0.66 |
| its last sweep was taken, from activation | s69 (asia) | It was 540 ms after the median. Its machine was like the others |
| answering for payouts | s50 (south) | It was last for 74 of 363. Its median answer took it 0.35 ms, against 0.77. *A slower machine:* % stolen, 38.0 against 0.94 |
| answering for payouts | s89 (asia) | It was last for 29 of 363. Its median answer took it 97.5 ms, against 0.77. *A slower machine:* % stolen, 52.3 against 0.94 |
| answering for payouts | s33 (europe) | It was last for 28 of 363. Its median answer took it 0.42 ms, against 0.77. *A slower machine:* % stolen, 45.9 against 0.94 |
| answering for sweeps | s74 (asia) | It was last for 200 of 2971. Its median answer took it 49.5 ms, against 8.10. *A slower machine:* % stolen, 49.7 against 0.94 |
| answering for sweeps | s5 (south) | It was last for 145 of 2971. Its median answer took it 15.1 ms, against 8.10. Its machine was like the others |
| answering for sweeps | s75 (south) | It was last for 142 of 2971. Its median answer took it 15.8 ms, against 8.10. *A slower machine:* % stolen, 15.0 against 0.94 |
| the slowest 1% of requests |  | They waited 1048 ms more than the typical: 877 in "to the leader that proposes it", 71.7 in "deferred, and sent again", 40.4 in "to a gateway" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 294 | 12.4 | 15 kB by b2 (west) | 22.6 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 197 | 12.2 | 0 kB by b1 (east) | -105 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 174 | 12.7 | 26 kB by b2 (west) | -97.5 | 0 kB by b1 (east), 0 kB by b1 (east) |
| 167 | 52.7 | 10 kB by b2 (west) | -238 |  |
| 164 | 23.1 | 7 kB by b2 (west) | -218 |  |
| 158 | 42.2 | 24 kB by b2 (west) | -234 |  |
