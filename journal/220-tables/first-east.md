# Where the time went in the handover to epoch 1

Clocks were up to 75.8 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 615 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 892 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.33 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.9 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.9 | 7.39 | the 1212 s that signers computed, on their 164 processors |
| The handover, s | 149 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 457 | 473 | 7 | 431 | 550 | 124 | 10197 |
| 5 | 51.4 | 54 | 5.60 | 441 | 541 | 147 | 19965 |
| 10 | 233 | 229 | 5.60 | 652 | 808 | 496 | 11418 |
| 15 | 29 | 30.8 | 6.20 | 630 | 749 | 115 | 21417 |
| 20 | 45.8 | 45.2 | 6.80 | 661 | 770 | 196 | 17622 |
| 25 | 101 | 99 | 6.20 | 667 | 808 | 154 | 16490 |
| 30 | 67.8 | 68.4 | 6 | 664 | 841 | 165 | 582 |
| 35 | 97.8 | 92.6 | 7 | 653 | 818 | 131 | 0 |
| 40 | 101 | 108 | 6.60 | 638 | 755 | 167 | 0 |
| 45 | 50.2 | 45 | 6 | 643 | 742 | 138 | 0 |
| 50 | 25.4 | 31.4 | 6.40 | 665 | 797 | 237 | 0 |
| 55 | 29 | 28.8 | 6.20 | 615 | 712 | 119 | 0 |
| 60 | 64.4 | 62.2 | 6.60 | 636 | 725 | 112 | 0 |
| 65 | 56 | 56.6 | 6.60 | 660 | 792 | 174 | 2.60 |
| 70 | 29.4 | 29.4 | 6 | 622 | 841 | 244 | 0.80 |
| 75 | 138 | 130 | 6.60 | 634 | 735 | 166 | 1.20 |
| 80 | 24.4 | 33.8 | 6.60 | 641 | 755 | 175 | 0 |
| 85 | 50.4 | 39 | 5.60 | 636 | 765 | 163 | 0 |
| 90 | 27.8 | 39 | 5.80 | 630 | 735 | 167 | 0 |
| 95 | 67.4 | 61.4 | 6.20 | 619 | 750 | 118 | 0 |
| 100 | 35.2 | 32.8 | 6.40 | 596 | 710 | 203 | 0 |
| 105 | 50.4 | 58.6 | 6.60 | 616 | 718 | 161 | 0 |
| 110 | 48.2 | 47.6 | 5.80 | 652 | 787 | 179 | 0 |
| 115 | 56 | 56.8 | 6.20 | 643 | 773 | 168 | 0 |
| 120 | 37.6 | 30 | 6.40 | 624 | 712 | 110 | 0 |
| 125 | 96.8 | 103 | 6.80 | 613 | 727 | 176 | 0 |
| 130 | 29.4 | 30.8 | 6.40 | 619 | 705 | 156 | 0 |
| 135 | 28.2 | 27.4 | 6 | 613 | 766 | 178 | 0 |
| 140 | 32.8 | 30 | 6 | 629 | 717 | 121 | 0 |
| 145 | 78.0 | 82.9 | 6.95 | 646 | 733 | 145 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.22 | 0.24 | 0.29 | 0.05 |
| posted its verdict | 100 | 0.75 | 0.76 | 0.80 | 0.04 |
| proved its share | 100 | 1.14 | 1.17 | 1.19 | 0.02 |
| read the activation | 103 | 1.53 | 1.56 | 1.58 | 0.03 |
| its last sweep was taken, from activation | 80 | 27.5 | 27.9 | 28.1 | 0.13 |
| the same for all coins | 488480 | 15.7 | 25.7 | 78.4 | 52.7 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 311 | 342 | 342 | 0 |
| a signer has synced it | 82 | 326 | 346 | 357 | 10.3 |
| a member has answered for a payout, from the session's opening | 66 | 78.6 | 103 | 113 | 9.74 |
| the same for a sweep | 66 | 105 | 139 | 233 | 93.7 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 270 | 334 |
| in that one's queue, and for nonces | 1057 | 1000 |
| earlier parts, and sessions that failed | 58.6 | 6.15 |
| until the last part's answers are in | 372 | 309 |
| added up | 18.5 | 17.0 |
| submitted and taken | 29.7 | 27.5 |

## Single requests

These are means in ms, over the middle fifth of the 11153 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.59 | 0.41 |
| to a gateway | 36.2 | 41.3 |
| in the gateway | 0.36 | 1.45 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.09 | 25.0 |
| admitted | 0.87 | 1.00 |
| until a proposal that holds | 51.1 | 105 |
| its batch waits for a block | 15.4 | 86.8 |
| notarized | 177 | 182 |
| final | 102 | 120 |
| delivered to the coordinator | 4.11 | 7.82 |
| applied | 2.24 | 4.94 |
| synced | 1.47 | 1.43 |
| earlier payouts are taken | 65.7 | 71.2 |
| until a session opens | 0.25 | 0.92 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 136 | 142 |
| added up | 0.11 | 0.09 |
| until it is submitted | 2.29 | 2.96 |
| Bitcoin's node takes it | 15.8 | 16.0 |
| **all stages** | 617 | 810 |
| **the measured wait** | 614 | 807 |
| unexplained | -2.70 (-0.4%) | -2.55 (-0.3%) |

## What the machines did

This is for the 25.7 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.51; 0.71 | 0.42; 0.48 | 0.36; 0.40 | 0.45; 0.55 | 0.35 |
| its threads waited for one | 0.22; 0.88 | 0.14; 0.28 | 0.04; 0.16 | 0.21; 0.56 | 0.01 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 37.9; 54.9 | 25.6; 29.5 | 13.5; 15.8 | 24.5; 36.1 | 6.46 |
| stolen by other tenants, % | 2.30; 52.5 | 4.65; 16.5 | 1.82; 10.4 | 1.35; 13.1 | 0.06 |
| waiting for a disk, % | 0.11; 0.35 | 0.19; 0.26 | 0.02; 0.04 | 0.06; 0.08 | 0.04 |
| idle, % | 55.9; 85.6 | 67.8; 75.1 | 76.8; 85.2 | 74.1; 88.6 | 93.4 |
| its disk was busy, % | 0.59; 4.29 | 1.76; 3.12 | 0.15; 0.38 | 0.30; 0.52 | 0.43 |
| it sent, MB/s | 4.34; 4.73 | 2.54; 3.08 | 0.33; 0.37 | 70.2; 73.5 | 0.47 |
| it received, MB/s | 7.60; 8.12 | 0.86; 0.90 | 0.44; 0.49 | 4.87; 10.3 | 3.52 |
| over its loopback, MB/s | 7.75; 8.26 | 1.36; 1.45 | 0.52; 0.58 | 5.05; 10.4 | 3.63 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 4.89 | 26.4 | 5.19; 18.1 |
| Signer | `syncing` | 82 | 1.15 | 12.8 | 1.32; 8.69 |
| Signer | `turn` | 82 | 0.42 | 176 | 36.1; 45.6 |
| Signer | `signing` | 6 | 231 | 344 | 24.3; 63.8 |
| Signer | `background_turn` | 80 | 2.90 | 174 | 30.9; 59.2 |
| Signer | `background_signing` | 80 | 354 | 902 | 47.3; 68.8 |
| Signer | `submission` | 82 | 15.4 | 61.5 | 13.2; 20.5 |
| Replica | `admission` | 5 | 0.39 | 2.95 | 5.57; 6.88 |
| Replica | `proposal` | 1 | 55.0 | 222 | 48.9 |
| Replica | `votes` | 5 | 246 | 348 | 98.7; 99.0 |
| Replica | `delivery` | 5 | 0.77 | 5.53 | 0.94; 1.29 |
| Replica | `applying` | 5 | 4.41 | 13.6 | 4.70; 5.42 |
| Gateway | `intake` | 4 | 0.22 | 7.53 | 3.52; 4.04 |
| Gateway | `decision` | 4 | 449 | 648 | 99.7; 100.0 |
| Gateway | `applying` | 4 | 3.84 | 17.0 | 3.81; 5.01 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s80 (south) | It was 73.1 ms after the median, and had the block 67.3 ms after it. *A slower machine:* % stolen, 37.0 against 1.94 |
| posted its verdict | s29 (asia) | It was 55.8 ms after the median, and had the block 44.8 ms after it. *A slower machine:* % stolen, 49.7 against 1.90 |
| proved its share | s70 (south) | It was 45.8 ms after the median, and had the block 40.9 ms after it. *A slower machine:* % stolen, 11.7 against 2.25 |
| read the activation | s80 (south) | It was 50.9 ms after the median, and had the block 50.9 ms after it. *A slower machine:* % stolen, 41.1 against 2.25 |
| its last sweep was taken, from activation | s5 (south) | It was 530 ms after the median. *A slower machine:* threads that waited, 0.40 against 0.18 |
| answering for payouts | s29 (asia) | It was last for 93 of 941. Its median answer took it 37.7 ms, against 0.34. *A slower machine:* % stolen, 43.1 against 2.20 |
| answering for payouts | s75 (south) | It was last for 80 of 941. Its median answer took it 0.29 ms, against 0.34. *A slower machine:* % stolen, 13.9 against 2.20 |
| answering for payouts | s19 (asia) | It was last for 49 of 941. Its median answer took it 17.8 ms, against 0.34. *A slower machine:* % stolen, 24.7 against 2.20 |
| answering for sweeps | s19 (asia) | It was last for 181 of 2974. Its median answer took it 6.15 ms, against 2.81. *A slower machine:* % stolen, 24.7 against 2.20 |
| answering for sweeps | s60 (south) | It was last for 180 of 2974. Its median answer took it 10.7 ms, against 2.81. *A slower machine:* % stolen, 12.2 against 2.20 |
| answering for sweeps | s18 (europe) | It was last for 172 of 2974. Its median answer took it 26.1 ms, against 2.81. *A slower machine:* % stolen, 18.5 against 2.20 |
| the slowest 1% of requests |  | They waited 193 ms more than the typical: 71.4 in "its batch waits for a block", 53.4 in "until a proposal that holds", 20.0 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 496 | 12.1 | 72 kB by b2 (west) | 224 | 1 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 244 | 71.1 | 4 kB by b2 (west) | -168 |  |
| 237 | 53.8 | 1 kB by b2 (west) | -173 |  |
| 203 | 100 | 0 kB by b2 (west) | -170 |  |
| 196 | 24.0 | 0 kB by b2 (west) | -171 |  |
| 187 | 24.8 | 0 kB by b2 (west) | -168 |  |
