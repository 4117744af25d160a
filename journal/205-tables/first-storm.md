# Where the time went in the handover to epoch 1

Clocks were up to 73.7 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 91.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 4068 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 21613 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.56 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 33.8 | 31.6 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 33.8 | 8.99 | the 1439 s that signers computed, on their 160 processors |
| The handover, s | 46.9 | 38.5 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2044 | 4105 | 13.6 | 1188 | 3113 | 175 | 8910 |
| 5 | 2029 | 3797 | 12.8 | 1271 | 3017 | 162 | 18909 |
| 10 | 2032 | 3280 | 11 | 1891 | 5417 | 1033 | 8283 |
| 15 | 2038 | 2930 | 10 | 2124 | 10275 | 266 | 13299 |
| 20 | 2056 | 2958 | 9.80 | 4373 | 16293 | 268 | 15939 |
| 25 | 2049 | 2826 | 9.60 | 4226 | 18607 | 270 | 14916 |
| 30 | 2032 | 2810 | 9.60 | 4829 | 19000 | 276 | 15213 |
| 35 | 2029 | 2903 | 9.80 | 5142 | 16758 | 272 | 2211 |
| 40 | 2044 | 2940 | 9.99 | 5221 | 12527 | 277 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.36 | 0.40 | 0.41 | 0.02 |
| posted its verdict | 100 | 0.92 | 0.94 | 1.02 | 0.08 |
| proved its share | 100 | 1.45 | 1.47 | 1.52 | 0.05 |
| read the activation | 103 | 1.85 | 1.88 | 1.91 | 0.04 |
| its last sweep was taken, from activation | 78 | 33.3 | 33.8 | 33.9 | 0.10 |
| the same for all coins | 488398 | 18.4 | 31.0 | 35.2 | 4.18 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 320 | 356 | 356 | 0 |
| a signer has synced it | 80 | 342 | 370 | 408 | 38.7 |
| a member has answered for a payout, from the session's opening | 66 | 534 | 618 | 626 | 7.84 |
| the same for a sweep | 64 | 102 | 135 | 187 | 51.4 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 335 | 421 |
| in that one's queue, and for nonces | 1073 | 818 |
| earlier parts, and sessions that failed | 182 | 141 |
| until the last part's answers are in | 347 | 266 |
| added up | 16.7 | 13.8 |
| submitted and taken | 34.8 | 29.9 |

## Single requests

These are means in ms, over the middle fifth of the 95663 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1958 | 2149 |
| to a gateway | 79.3 | 74.5 |
| in the gateway | 520 | 568 |
| deferred, and sent again | 90.9 | 11395 |
| to the leader that proposes it | 97.7 | 3161 |
| admitted | 2.14 | 4.51 |
| until a proposal that holds | 76.4 | 42.5 |
| its batch waits for a block | 64.2 | 60.3 |
| notarized | 214 | 207 |
| final | 131 | 118 |
| delivered to the coordinator | 33.1 | 37.1 |
| applied | 6.51 | 6.24 |
| synced | 1.16 | 1.13 |
| earlier payouts are taken | 619 | 509 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 82.6 | 78.3 |
| added up | 0.10 | 0.08 |
| until it is submitted | 1.55 | 1.04 |
| Bitcoin's node takes it | 15.0 | 13.7 |
| **all stages** | 3993 | 18425 |
| **the measured wait** | 4012 | 18468 |
| unexplained | 18.6 (0.5%) | 42.7 (0.2%) |

## What the machines did

This is for the 31.0 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.48; 0.65 | 0.64; 0.74 | 1.11; 1.32 | 0.40; 0.62 | 2.12 |
| its threads waited for one | 0.21; 0.95 | 0.27; 0.52 | 0.68; 1.29 | 0.26; 0.78 | 3.43 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 36.9; 57.8 | 34.5; 38.4 | 39.6; 48.4 | 22.6; 46.8 | 63.6 |
| stolen by other tenants, % | 2.28; 47.6 | 2.55; 11.2 | 3.55; 15.8 | 5.09; 17.8 | 15.4 |
| waiting for a disk, % | 0.24; 0.99 | 0.30; 0.42 | 0.04; 0.05 | 0.05; 0.09 | 0.05 |
| idle, % | 58.1; 82.4 | 62.7; 69.7 | 48.4; 58.9 | 71.2; 77.0 | 21.0 |
| its disk was busy, % | 1.04; 4.31 | 2.25; 3.71 | 0.35; 27.0 | 0.31; 0.69 | 1.39 |
| it sent, MB/s | 3.83; 4.39 | 28.7; 32.2 | 6.68; 6.80 | 49.8; 69.0 | 11.1 |
| it received, MB/s | 7.97; 8.38 | 0.34; 19.9 | 0.11; 4.60 | 13.6; 23.1 | 24.1 |
| over its loopback, MB/s | 8.12; 8.67 | 7.72; 7.75 | 4.64; 4.80 | 8.98; 13.7 | 24.8 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 80 | 6.03 | 35.1 | 11.8; 33.4 |
| Signer | `syncing` | 80 | 1.23 | 8.47 | 2.34; 9.65 |
| Signer | `turn` | 80 | 264 | 831 | 75.2; 99.2 |
| Signer | `signing` | 6 | 685 | 954 | 26.5; 95.1 |
| Signer | `background_turn` | 78 | 1.71 | 97.5 | 24.5; 48.1 |
| Signer | `background_signing` | 78 | 280 | 865 | 49.5; 63.5 |
| Signer | `submission` | 80 | 16.4 | 67.9 | 23.1; 34.1 |
| Replica | `admission` | 5 | 1.63 | 7.98 | 16.7; 22.8 |
| Replica | `proposal` | 1 | 35.1 | 2413 | 99.7 |
| Replica | `votes` | 5 | 259 | 493 | 99.5; 99.6 |
| Replica | `delivery` | 5 | 1.31 | 17.2 | 3.16; 4.53 |
| Replica | `applying` | 5 | 5.70 | 26.7 | 10.6; 13.5 |
| Gateway | `intake` | 4 | 345 | 3701 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 494 | 2008 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 6.18 | 32.9 | 11.3; 16.0 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s5, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s60, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 54.1 ms after the median, and had the block 1.75 ms after it. *A slower machine:* threads that waited, 0.47 against 0.05 |
| posted its verdict | s78 (europe) | It was 96.1 ms after the median, and had the block 91.1 ms after it. *A slower machine:* % stolen, 50.1 against 1.53 |
| proved its share | s9 (asia) | It was 68.1 ms after the median, and had the block 36.6 ms after it. *A slower machine:* % stolen, 17.4 against 1.74 |
| read the activation | s46 (east) | It was 58.3 ms after the median, and had the block 58.3 ms after it. *A slower machine:* % stolen, 57.0 against 1.68 |
| its last sweep was taken, from activation | s55 (south) | It was 622 ms after the median. Its machine was like the others |
| answering for payouts | s73 (europe) | It was last for 68 of 500. Its median answer took it 505 ms, against 339. *A slower machine:* % stolen, 17.7 against 1.97 |
| answering for payouts | s12 (west) | It was last for 46 of 500. Its median answer took it 513 ms, against 339. *A slower machine:* % stolen, 13.2 against 1.97 |
| answering for payouts | s17 (west) | It was last for 35 of 500. Its median answer took it 504 ms, against 339. *A slower machine:* % stolen, 13.8 against 1.97 |
| answering for sweeps | s9 (asia) | It was last for 234 of 2962. Its median answer took it 6.26 ms, against 1.69. *A slower machine:* % stolen, 15.2 against 1.97 |
| answering for sweeps | s24 (asia) | It was last for 209 of 2962. Its median answer took it 10.6 ms, against 1.69. *A slower machine:* % stolen, 39.9 against 1.97 |
| answering for sweeps | s49 (asia) | It was last for 180 of 2962. Its median answer took it 3.96 ms, against 1.69. *A slower machine:* threads that waited, 0.38 against 0.14 |
| the slowest 1% of requests |  | They waited 14456 ms more than the typical: 11304 in "deferred, and sent again", 3063 in "to the leader that proposes it", 191 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 1033 | 13.4 | 26 kB by b1 (east) | -101 | 97 kB by b1 (east), 62 kB by b1 (east), 23 kB by b1 (east), 28 kB by b1 (east), 23 kB by b1 (east), 23 kB by b1 (east), 23 kB by b1 (east), 23 kB by b1 (east), 23 kB by b1 (east), 23 kB by b1 (east), 23 kB by b1 (east), 22 kB by b1 (east) |
| 277 | 43.9 | 150 kB by b2 (west) | -387 |  |
| 276 | 30.2 | 71 kB by b2 (west) | -224 |  |
| 272 | 36.1 | 183 kB by b2 (west) | -227 |  |
| 271 | 31.6 | 167 kB by b2 (west) | -237 |  |
| 270 | 29.7 | 145 kB by b2 (west) | -236 |  |
