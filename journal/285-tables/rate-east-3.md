# Where the time went in the handover to epoch 1

Clocks were up to 79.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 643 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 845 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.10 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 29.0 | 30.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 29.0 | 9.12 | the 1496 s that signers computed, on their 164 processors |
| The handover, s | 60.9 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 2026 | 1999 | 9.40 | 411 | 508 | 81.4 | 12639 | 284 |
| 5 | 2038 | 2097 | 9.80 | 408 | 501 | 65.7 | 23397 | 283 |
| 10 | 2026 | 2031 | 9 | 407 | 498 | 67.9 | 15477 | 287 |
| 15 | 2079 | 1894 | 7 | 693 | 845 | 392 | 9504 | 681 |
| 20 | 2075 | 2081 | 7.40 | 690 | 788 | 180 | 20097 | 559 |
| 25 | 2031 | 2069 | 7.40 | 675 | 792 | 114 | 15210 | 474 |
| 30 | 2142 | 2137 | 7.60 | 684 | 798 | 127 | 1375 | 506 |
| 35 | 2077 | 2078 | 7.40 | 663 | 787 | 157 | 0 | 567 |
| 40 | 2039 | 2080 | 7.40 | 648 | 746 | 171 | 0 | 469 |
| 45 | 2030 | 2027 | 7.20 | 647 | 752 | 128 | 4 | 519 |
| 50 | 2054 | 2027 | 7.20 | 663 | 775 | 152 | 0 | 502 |
| 55 | 2032 | 2047 | 7.29 | 646 | 734 | 175 | 0 | 546 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.25 | 0.29 | 0.04 |
| posted its verdict | 100 | 0.68 | 0.71 | 0.71 | 0 |
| proved its share | 100 | 0.99 | 1.03 | 1.04 | 0.01 |
| read the activation | 103 | 1.30 | 1.33 | 1.33 | 0 |
| its last sweep was taken, from activation | 80 | 28.3 | 29.0 | 29.1 | 0.11 |
| the same for all coins | 488512 | 13.2 | 26.1 | 47.0 | 20.9 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 311 | 341 | 341 | 0 |
| a signer has synced it | 82 | 321 | 349 | 360 | 11.3 |
| a member has answered for a payout, from the session's opening | 66 | 85.8 | 129 | 135 | 5.73 |
| the same for a sweep | 54 | 107 | 137 | 156 | 19.4 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 247 | 330 |
| in that one's queue, and for nonces | 846 | 957 |
| earlier parts, and sessions that failed | 46.7 | 2.97 |
| until the last part's answers are in | 319 | 260 |
| added up | 15.8 | 12.2 |
| submitted and taken | 34.5 | 28.8 |

## Single requests

These are means in ms, over the middle fifth of the 125068 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.38 | 0.50 |
| to a gateway | 37.1 | 36.3 |
| in the gateway | 3.98 | 4.25 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 7.95 | 8.54 |
| admitted | 1.04 | 0.89 |
| until a proposal that holds | 26.1 | 71.6 |
| its batch waits for a block | 51.2 | 88.4 |
| notarized | 174 | 176 |
| final | 104 | 116 |
| delivered to the coordinator | 4.60 | 20.8 |
| applied | 5.27 | 13.5 |
| synced | 1.32 | 1.37 |
| earlier payouts are taken | 94.6 | 112 |
| until a session opens | 0 | 0.28 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 115 | 146 |
| added up | 0.11 | 0.11 |
| until it is submitted | 1.69 | 2.28 |
| Bitcoin's node takes it | 17.5 | 17.6 |
| **all stages** | 645 | 817 |
| **the measured wait** | 642 | 814 |
| unexplained | -3.28 (-0.5%) | -3.17 (-0.4%) |

## What the machines did

This is for the 26.1 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.58; 0.75 | 0.55; 0.60 | 0.89; 1.08 | 0.50; 0.62 | 2.50 |
| its threads waited for one | 0.22; 1.19 | 0.20; 0.23 | 0.24; 0.60 | 0.29; 0.88 | 0.80 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 42.2; 68.5 | 32.1; 34.0 | 33.3; 39.6 | 27.5; 43.8 | 48.1 |
| stolen by other tenants, % | 0.67; 17.5 | 0.95; 4.14 | 0.54; 9.76 | 4.41; 9.12 | 7.73 |
| waiting for a disk, % | 0.20; 0.37 | 0.31; 0.31 | 0.01; 0.01 | 0.05; 0.07 | 0.03 |
| idle, % | 56.6; 80.8 | 65.4; 67.5 | 60.8; 67.4 | 69.5; 76.5 | 44.2 |
| its disk was busy, % | 0.84; 2.91 | 2.40; 2.45 | 0.09; 0.12 | 0.23; 0.56 | 0.69 |
| it sent, MB/s | 4.19; 4.62 | 13.1; 14.1 | 4.44; 4.47 | 71.6; 74.6 | 5.26 |
| it received, MB/s | 7.69; 8.17 | 3.81; 4.02 | 2.23; 2.29 | 8.61; 18.6 | 12.8 |
| over its loopback, MB/s | 7.84; 8.33 | 5.66; 5.82 | 2.48; 2.54 | 8.83; 18.8 | 13.5 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 6.01 | 24.2 | 11.5; 47.5 |
| Signer | `syncing` | 82 | 1.02 | 5.36 | 2.14; 9.17 |
| Signer | `turn` | 82 | 1.19 | 159 | 22.1; 87.7 |
| Signer | `signing` | 3 | 184 | 337 | 29.3; 67.6 |
| Signer | `background_turn` | 80 | 3.22 | 70.5 | 26.0; 45.3 |
| Signer | `background_signing` | 80 | 295 | 1115 | 39.2; 53.9 |
| Signer | `submission` | 82 | 16.7 | 68.7 | 20.4; 29.6 |
| Replica | `admission` | 5 | 0.86 | 2.53 | 12.3; 13.3 |
| Replica | `proposal` | 1 | 28.0 | 179 | 40.3 |
| Replica | `votes` | 5 | 154 | 347 | 99.3; 99.4 |
| Replica | `delivery` | 5 | 0.89 | 12.2 | 1.88; 4.45 |
| Replica | `applying` | 5 | 5.57 | 15.3 | 10.8; 11.6 |
| Gateway | `intake` | 4 | 4.38 | 8.05 | 97.0; 97.2 |
| Gateway | `decision` | 4 | 315 | 609 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 5.43 | 14.1 | 9.55; 12.8 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 84.8 ms after the median, and had the block 20.2 ms after it. *A slower machine:* threads that waited, 0.24 against 0.03 |
| posted its verdict | s65 (south) | It was 32.2 ms after the median, and had the block 29.5 ms after it. *Waiting for the log* |
| proved its share | s100 (south) | It was 47.2 ms after the median, and had the block 46.6 ms after it. *Waiting for the log* |
| read the activation | s70 (south) | It was 32.2 ms after the median, and had the block 32.2 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s95 (south) | It was 880 ms after the median. *A slower machine:* % stolen, 16.7 against 0.69 |
| answering for payouts | s15 (south) | It was last for 57 of 477. Its median answer took it 0.45 ms, against 2.92. *A slower machine:* % stolen, 21.0 against 0.74 |
| answering for payouts | s95 (south) | It was last for 34 of 477. Its median answer took it 0.35 ms, against 2.92. *A slower machine:* % stolen, 20.3 against 0.74 |
| answering for payouts | s39 (asia) | It was last for 27 of 477. Its median answer took it 99.8 ms, against 2.92. Its machine was like the others |
| answering for sweeps | s74 (asia) | It was last for 412 of 2969. Its median answer took it 7.51 ms, against 3.22. *A slower machine:* % stolen, 10.7 against 0.74 |
| answering for sweeps | s95 (south) | It was last for 262 of 2969. Its median answer took it 6.35 ms, against 3.22. *A slower machine:* % stolen, 20.3 against 0.74 |
| answering for sweeps | s15 (south) | It was last for 214 of 2969. Its median answer took it 6.12 ms, against 3.22. *A slower machine:* % stolen, 21.0 against 0.74 |
| the slowest 1% of requests |  | They waited 172 ms more than the typical: 45.5 in "until a proposal that holds", 37.2 in "its batch waits for a block", 31.4 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 392 | 15.7 | 146 kB by b2 (west) | 121 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 180 | 21.3 | 28 kB by b2 (west) | -217 |  |
| 175 | 59.9 | 27 kB by b2 (west) | -220 |  |
| 174 | 16.1 | 83 kB by b2 (west) | -97.3 | 0 kB by b1 (east) |
| 171 | 39.9 | 25 kB by b2 (west) | -243 |  |
| 169 | 21.5 | 25 kB by b2 (west) | -241 |  |
