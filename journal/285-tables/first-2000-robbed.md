# Where the time went in the handover to epoch 1

Clocks were up to 73.2 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.4 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 781 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1275 | 0 | the same, without the nodes that a fault struck |
| Key generation, s | 1.52 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.9 | 30.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.9 | 8.72 | the 1412 s that signers computed, on their 162 processors |
| The handover, s | 61.8 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2049 | 2011 | 9 | 470 | 557 | 71.4 | 12507 |
| 5 | 2033 | 2010 | 8 | 485 | 590 | 72.0 | 22011 |
| 10 | 2029 | 1941 | 7.40 | 772 | 1110 | 448 | 8052 |
| 15 | 2032 | 2006 | 7.20 | 773 | 898 | 159 | 20922 |
| 20 | 2029 | 2040 | 7.80 | 820 | 980 | 169 | 16104 |
| 25 | 2039 | 2064 | 7.60 | 860 | 1006 | 249 | 15444 |
| 30 | 2075 | 2051 | 7.60 | 843 | 1001 | 154 | 2649 |
| 35 | 2090 | 2110 | 8 | 798 | 968 | 295 | 0 |
| 40 | 2062 | 2043 | 7.80 | 784 | 914 | 172 | 0 |
| 45 | 2061 | 2106 | 7.60 | 813 | 1229 | 143 | 4.60 |
| 50 | 2029 | 2010 | 7.80 | 756 | 1275 | 243 | 0 |
| 55 | 2029 | 2039 | 7.60 | 781 | 1175 | 131 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.27 | 0.30 | 0.02 |
| posted its verdict | 100 | 0.67 | 0.94 | 1.00 | 0.06 |
| proved its share | 100 | 1.32 | 1.41 | 1.43 | 0.02 |
| read the activation | 103 | 1.72 | 1.81 | 1.85 | 0.04 |
| its last sweep was taken, from activation | 79 | 28.5 | 28.9 | 29.0 | 0.13 |
| the same for all coins | 488469 | 15.3 | 26.4 | 47.7 | 21.3 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 366 | 437 | 437 | 0 |
| a signer has synced it | 81 | 386 | 458 | 497 | 38.5 |
| a member has answered for a payout, from the session's opening | 66 | 119 | 173 | 186 | 12.8 |
| the same for a sweep | 65 | 106 | 137 | 171 | 34.6 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 316 | 440 |
| in that one's queue, and for nonces | 863 | 967 |
| earlier parts, and sessions that failed | 63.2 | 5.73 |
| until the last part's answers are in | 320 | 289 |
| added up | 15.7 | 13.5 |
| submitted and taken | 35.3 | 37.3 |

## Single requests

These are means in ms, over the middle fifth of the 126517 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.22 | 0.20 |
| to a gateway | 36.5 | 36.7 |
| in the gateway | 4.07 | 4.23 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 8.09 | 7.86 |
| admitted | 1.23 | 1.24 |
| until a proposal that holds | 27.8 | 27.0 |
| its batch waits for a block | 56.9 | 86.1 |
| notarized | 207 | 212 |
| final | 143 | 158 |
| delivered to the coordinator | 13.6 | 14.2 |
| applied | 11.7 | 7.66 |
| synced | 4.02 | 5.36 |
| earlier payouts are taken | 146 | 371 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 87.8 |
| until the answers are in | 100 | 176 |
| added up | 0.24 | 0.13 |
| until it is submitted | 4.59 | 4.42 |
| Bitcoin's node takes it | 20.9 | 23.4 |
| **all stages** | 785 | 1222 |
| **the measured wait** | 781 | 1217 |
| unexplained | -4.60 (-0.6%) | -5.07 (-0.4%) |

## What the machines did

This is for the 26.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.57; 0.74 | 0.64; 0.75 | 0.87; 1.10 | 0.52; 0.61 | 1.59 |
| its threads waited for one | 0.26; 1.26 | 0.27; 4.75 | 0.41; 0.49 | 0.25; 1.17 | 0.31 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 41.6; 57.5 | 37.2; 83.9 | 35.2; 42.6 | 28.2; 38.2 | 38.4 |
| stolen by other tenants, % | 1.16; 47.1 | 1.35; 2.36 | 0.18; 8.57 | 0.71; 32.6 | 0.56 |
| waiting for a disk, % | 0.26; 0.39 | 0.40; 0.71 | 0.03; 0.03 | 0.06; 0.06 | 0.09 |
| idle, % | 56.3; 87.7 | 62.0; 71.6 | 57.3; 68.4 | 70.1; 84.6 | 60.9 |
| its disk was busy, % | 1.19; 5.05 | 3.06; 3.46 | 0.24; 0.26 | 0.28; 1.06 | 1.23 |
| it sent, MB/s | 4.33; 4.70 | 13.2; 13.3 | 4.27; 4.29 | 72.2; 75.6 | 5.15 |
| it received, MB/s | 7.85; 8.25 | 3.73; 3.88 | 2.23; 2.40 | 8.40; 17.7 | 12.3 |
| over its loopback, MB/s | 7.99; 8.40 | 5.64; 6.04 | 2.52; 2.69 | 8.60; 17.8 | 13.1 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 81 | 6.29 | 35.5 | 11.7; 31.3 |
| Signer | `syncing` | 81 | 1.26 | 11.8 | 2.57; 11.4 |
| Signer | `turn` | 81 | 38.4 | 250 | 35.1; 88.9 |
| Signer | `signing` | 3 | 252 | 406 | 69.0; 80.4 |
| Signer | `background_turn` | 79 | 2.65 | 105 | 23.7; 54.5 |
| Signer | `background_signing` | 79 | 300 | 891 | 40.8; 54.9 |
| Signer | `submission` | 81 | 17.1 | 75.3 | 19.9; 35.7 |
| Replica | `admission` | 5 | 0.99 | 78.2 | 13.0; 59.7 |
| Replica | `proposal` | 1 | 28.4 | 253 | 54.0 |
| Replica | `votes` | 5 | 297 | 476 | 99.2; 99.5 |
| Replica | `delivery` | 5 | 1.09 | 58.7 | 2.44; 30.8 |
| Replica | `applying` | 5 | 5.92 | 97.2 | 11.2; 45.6 |
| Gateway | `intake` | 4 | 3.99 | 8.57 | 98.2; 98.7 |
| Gateway | `decision` | 4 | 555 | 1234 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 5.48 | 21.0 | 10.2; 12.0 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s35, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s100 (south) | It was 98.7 ms after the median, and had the block 90.2 ms after it. *A slower machine:* % stolen, 16.3 against 0.50 |
| posted its verdict | s35 (south) | It was 327 ms after the median, and had the block 321 ms after it. *Waiting for the log* |
| proved its share | s94 (asia) | It was 117 ms after the median, and had the block 69.8 ms after it. *A slower machine:* % stolen, 42.6 against 0.66 |
| read the activation | s101 (east) | It was 128 ms after the median, and had the block 128 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s64 (asia) | It was 541 ms after the median. Its machine was like the others |
| answering for payouts | s55 (south) | It was last for 73 of 482. Its median answer took it 6.18 ms, against 46.9. *A slower machine:* % stolen, 24.9 against 0.94 |
| answering for payouts | s94 (asia) | It was last for 32 of 482. Its median answer took it 131 ms, against 46.9. *A slower machine:* % stolen, 37.5 against 0.94 |
| answering for payouts | s34 (asia) | It was last for 27 of 482. Its median answer took it 122 ms, against 46.9. *A slower machine:* % stolen, 17.7 against 0.94 |
| answering for sweeps | s55 (south) | It was last for 323 of 2971. Its median answer took it 5.06 ms, against 2.61. *A slower machine:* % stolen, 24.9 against 0.94 |
| answering for sweeps | s94 (asia) | It was last for 259 of 2971. Its median answer took it 8.72 ms, against 2.61. *A slower machine:* % stolen, 37.5 against 0.94 |
| answering for sweeps | s74 (asia) | It was last for 209 of 2971. Its median answer took it 5.54 ms, against 2.61. *A slower machine:* threads that waited, 0.28 against 0.12 |
| the slowest 1% of requests |  | They waited 436 ms more than the typical: 225 in "earlier payouts are taken", 87.8 in "sessions that did not finish first", 75.4 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 448 | 12.5 | 184 kB by b2 (west) | 117 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 295 | 35.9 | 25 kB by b2 (west) | -275 |  |
| 274 | 13.0 | 114 kB by b2 (west) | -103 |  |
| 249 | 25.2 | 42 kB by b2 (west) | -242 |  |
| 243 | 50.5 | 24 kB by b2 (west) | -260 |  |
| 182 | 27.0 | 23 kB by b2 (west) | -334 |  |
