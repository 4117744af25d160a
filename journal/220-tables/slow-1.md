# Where the time went in the handover to epoch 1

Clocks were up to 62.7 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.9 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 629 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1138 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.86 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.9 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.9 | 11.3 | the 1848 s that signers computed, on their 164 processors |
| The handover, s | 61.3 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 438 | 437 | 7.80 | 519 | 645 | 117 | 4389 |
| 5 | 32.2 | 33.8 | 7.20 | 487 | 610 | 95.6 | 24387 |
| 10 | 291 | 235 | 7 | 738 | 1101 | 616 | 11517 |
| 15 | 126 | 165 | 7.40 | 723 | 892 | 96.3 | 15114 |
| 20 | 31.8 | 46.6 | 6.20 | 698 | 863 | 112 | 19701 |
| 25 | 29 | 27.8 | 5.80 | 691 | 811 | 100 | 18909 |
| 30 | 42 | 42.8 | 5.80 | 682 | 897 | 188 | 3666 |
| 35 | 33.4 | 33.6 | 6.80 | 647 | 770 | 102 | 0 |
| 40 | 28.2 | 29.4 | 6.20 | 674 | 844 | 192 | 0 |
| 45 | 28 | 26.6 | 6 | 694 | 896 | 133 | 4.80 |
| 50 | 55.6 | 56.2 | 6 | 659 | 788 | 97.6 | 0 |
| 55 | 37.2 | 38.5 | 6.23 | 685 | 910 | 157 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.24 | 0.28 | 0.37 | 0.09 |
| posted its verdict | 100 | 0.90 | 0.95 | 1.11 | 0.16 |
| proved its share | 100 | 1.57 | 1.62 | 1.75 | 0.13 |
| read the activation | 103 | 2.11 | 2.13 | 2.17 | 0.04 |
| its last sweep was taken, from activation | 80 | 28.4 | 28.8 | 29.0 | 0.20 |
| the same for all coins | 488439 | 16.4 | 26.6 | 46.6 | 20.0 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 327 | 370 | 370 | 0 |
| a signer has synced it | 82 | 342 | 380 | 400 | 19.8 |
| a member has answered for a payout, from the session's opening | 66 | 85.9 | 119 | 135 | 16.5 |
| the same for a sweep | 66 | 154 | 235 | 415 | 180 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 301 | 359 |
| in that one's queue, and for nonces | 1559 | 1329 |
| earlier parts, and sessions that failed | 79.5 | 4.49 |
| until the last part's answers are in | 530 | 386 |
| added up | 37.3 | 24.1 |
| submitted and taken | 35.5 | 29.4 |

## Single requests

These are means in ms, over the middle fifth of the 5911 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.51 | 0.39 |
| to a gateway | 27.9 | 1.87 |
| in the gateway | 0.43 | 0.32 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 9.65 | 39.5 |
| admitted | 2.78 | 0.48 |
| until a proposal that holds | 27.0 | 321 |
| its batch waits for a block | 31.7 | 0 |
| notarized | 173 | 197 |
| final | 110 | 200 |
| delivered to the coordinator | 10.0 | 6.43 |
| applied | 6.98 | 46.0 |
| synced | 4.04 | 2.08 |
| earlier payouts are taken | 80.9 | 0 |
| until a session opens | 0.21 | 10.4 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 129 | 203 |
| added up | 0.25 | 0.07 |
| until it is submitted | 3.06 | 2.78 |
| Bitcoin's node takes it | 14.8 | 13.2 |
| **all stages** | 633 | 1045 |
| **the measured wait** | 630 | 1044 |
| unexplained | -2.79 (-0.4%) | -1.15 (-0.1%) |

## What the machines did

This is for the 26.6 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.81; 0.91 | 0.56; 0.61 | 0.32; 0.36 | 0.52; 0.62 | 0.59 |
| its threads waited for one | 0.37; 2.88 | 0.39; 0.93 | 0.02; 0.03 | 0.24; 0.75 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.9; 62.5 | 33.5; 35.5 | 11.9; 14.2 | 26.1; 36.7 | 12.2 |
| stolen by other tenants, % | 0.82; 47.1 | 5.82; 42.7 | 0.11; 0.67 | 0.41; 25.8 | 2.52 |
| waiting for a disk, % | 0.16; 0.45 | 0.40; 0.79 | 0; 0 | 0.06; 0.08 | 0.03 |
| idle, % | 43.7; 83.6 | 58.7; 65.8 | 87.9; 88.2 | 72.8; 88.7 | 85.2 |
| its disk was busy, % | 0.86; 4.99 | 3.71; 12.3 | 0.01; 0.01 | 0.28; 0.64 | 0.51 |
| it sent, MB/s | 5.30; 5.91 | 2.78; 2.88 | 0.35; 0.37 | 68.5; 75.0 | 0.47 |
| it received, MB/s | 8.48; 9.17 | 1.07; 1.13 | 0.50; 0.53 | 4.99; 12.9 | 3.70 |
| over its loopback, MB/s | 8.61; 9.30 | 1.73; 1.85 | 0.56; 0.59 | 5.13; 13.0 | 3.80 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.89 | 28.1 | 7.56; 38.1 |
| Signer | `syncing` | 82 | 1.10 | 12.2 | 2.39; 19.8 |
| Signer | `turn` | 82 | 2.12 | 205 | 21.0; 71.1 |
| Signer | `signing` | 3 | 234 | 402 | 53.3; 63.6 |
| Signer | `background_turn` | 80 | 12.8 | 338 | 56.5; 68.8 |
| Signer | `background_signing` | 80 | 565 | 1023 | 67.3; 78.3 |
| Signer | `submission` | 82 | 16.2 | 98.3 | 15.8; 38.7 |
| Replica | `admission` | 5 | 0.75 | 11.1 | 7.66; 16.0 |
| Replica | `proposal` | 1 | 29.7 | 329 | 43.8 |
| Replica | `votes` | 5 | 259 | 347 | 99.1; 99.2 |
| Replica | `delivery` | 5 | 1.03 | 12.1 | 2.06; 6.36 |
| Replica | `applying` | 5 | 3.76 | 19.8 | 7.94; 11.2 |
| Gateway | `intake` | 4 | 0.24 | 7.17 | 4.25; 4.83 |
| Gateway | `decision` | 4 | 477 | 869 | 99.9; 99.9 |
| Gateway | `applying` | 4 | 2.73 | 7.05 | 4.94; 5.38 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s17 (west) | It was 127 ms after the median, and had the block 71.1 ms after it. *A slower machine:* % stolen, 48.3 against 0.42 |
| posted its verdict | s17 (west) | It was 212 ms after the median, and had the block 76.9 ms after it. *A slower machine:* % stolen, 48.3 against 0.25 |
| proved its share | s10 (south) | It was 178 ms after the median, and had the block 127 ms after it. *A slower machine:* threads that waited, 0.69 against 0.04 |
| read the activation | s14 (asia) | It was 55.2 ms after the median, and had the block 55.2 ms after it. *A slower machine:* threads that waited, 0.50 against 0.07 |
| its last sweep was taken, from activation | s72 (west) | It was 655 ms after the median. Its machine was like the others |
| answering for payouts | s35 (south) | It was last for 65 of 401. Its median answer took it 0.45 ms, against 2.02. *A slower machine:* % stolen, 38.6 against 1.18 |
| answering for payouts | s10 (south) | It was last for 61 of 401. Its median answer took it 0.43 ms, against 2.02. *A slower machine:* threads that waited, 0.68 against 0.17 |
| answering for payouts | s15 (south) | It was last for 45 of 401. Its median answer took it 0.35 ms, against 2.02. *A slower machine:* threads that waited, 0.55 against 0.17 |
| answering for sweeps | s35 (south) | It was last for 166 of 2970. Its median answer took it 48.1 ms, against 11.6. *A slower machine:* % stolen, 38.6 against 1.18 |
| answering for sweeps | s59 (asia) | It was last for 106 of 2970. Its median answer took it 18.9 ms, against 11.6. *A slower machine:* % stolen, 12.4 against 1.18 |
| answering for sweeps | s19 (asia) | It was last for 102 of 2970. Its median answer took it 17.5 ms, against 11.6. *A slower machine:* % stolen, 28.9 against 1.18 |
| the slowest 1% of requests |  | They waited 414 ms more than the typical: 294 in "until a proposal that holds", 90.5 in "final", 74.0 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 616 | 13.3 | 32 kB by b2 (west) | 219 | 2 kB by b1 (east), 3 kB by b1 (east), 2 kB by b1 (east), 3 kB by b1 (east), 2 kB by b1 (east), 3 kB by b1 (east), 3 kB by b1 (east), 2 kB by b1 (east), 0 kB by b1 (east) |
| 192 | 42.9 | 9 kB by b2 (west) | -249 |  |
| 188 | 31.1 | 1 kB by b2 (west) | -258 |  |
| 185 | 43.1 | 1 kB by b2 (west) | -288 |  |
| 181 | 32.5 | 0 kB by b2 (west) | -226 |  |
| 171 | 13.9 | 38 kB by b2 (west) | -188 |  |
