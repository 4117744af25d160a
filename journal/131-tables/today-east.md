# Where the time went in the handover to epoch 1

Clocks were up to 54.8 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 816 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 4412 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 3.08 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 62.8 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 62.8 | 9.19 | the 1507 s that signers computed, on their 164 processors |
| The handover, s | 78.7 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 439 | 440 | 3.80 | 754 | 1029 | 284 | 1254 |
| 5 | 92.6 | 70.6 | 4.20 | 594 | 967 | 155 | 9867 |
| 10 | 102 | 122 | 4.40 | 539 | 756 | 158 | 9834 |
| 15 | 56 | 59.4 | 4.80 | 528 | 685 | 130 | 8910 |
| 20 | 231 | 68.6 | 2.40 | 2375 | 3150 | 2281 | 5148 |
| 25 | 113 | 249 | 2.80 | 763 | 1097 | 323 | 7062 |
| 30 | 83 | 93 | 2.40 | 903 | 1384 | 449 | 7161 |
| 35 | 30.2 | 43 | 2 | 1160 | 1684 | 682 | 6501 |
| 40 | 38.6 | 23.6 | 1.20 | 1677 | 4412 | 648 | 6864 |
| 45 | 38.4 | 40.4 | 1.20 | 1161 | 2781 | 3725 | 7194 |
| 50 | 51.6 | 66.8 | 2.20 | 862 | 1288 | 620 | 8943 |
| 55 | 32 | 29.4 | 2.20 | 825 | 1330 | 483 | 9207 |
| 60 | 39 | 25 | 2 | 2487 | 4156 | 607 | 7565 |
| 65 | 32.2 | 47.6 | 0.60 | 1589 | 3474 | 3206 | 2196 |
| 70 | 95.6 | 97.2 | 2.40 | 819 | 1240 | 381 | 0 |
| 75 | 31.5 | 30.1 | 2.74 | 744 | 1205 | 382 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.23 | 0.25 | 0.37 | 0.12 |
| posted its verdict | 100 | 0.91 | 1.86 | 2.28 | 0.42 |
| proved its share | 100 | 2.81 | 2.87 | 2.97 | 0.10 |
| read the activation | 103 | 3.26 | 3.29 | 3.32 | 0.03 |
| its last sweep was taken, from activation | 80 | 61.8 | 62.8 | 63.0 | 0.13 |
| the same for all coins | 488528 | 31.7 | 57.0 | 64.9 | 7.94 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 231 | 247 | 247 | 0 |
| a signer has synced it | 82 | 243 | 287 | 356 | 68.4 |
| a member has answered for a payout, from the session's opening | 66 | 57.8 | 86.6 | 90.1 | 3.50 |
| the same for a sweep | 66 | 107 | 138 | 706 | 568 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 333 | 439 |
| in that one's queue, and for nonces | 7122 | 17910 |
| earlier parts, and sessions that failed | 111 | 1.85 |
| until the last part's answers are in | 810 | 729 |
| added up | 26.0 | 25.2 |
| submitted and taken | 28.0 | 26.3 |

## Single requests

These are means in ms, over the middle fifth of the 7488 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.35 | 0.71 |
| to a gateway | 31.4 | 38.9 |
| in the gateway | 1.50 | 0.34 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 21.7 | 11.1 |
| admitted | 2.27 | 2.21 |
| until a proposal that holds | 141 | 2983 |
| its batch waits for a block | 55.7 | 25.2 |
| notarized | 175 | 234 |
| final | 101 | 252 |
| delivered to the coordinator | 34.0 | 57.1 |
| applied | 5.41 | 7.62 |
| synced | 1.95 | 0.89 |
| earlier payouts are taken | 36.8 | 0 |
| until a session opens | 2.50 | 0.73 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 190 | 175 |
| added up | 0.11 | 0.09 |
| until it is submitted | 1.79 | 1.40 |
| Bitcoin's node takes it | 16.0 | 14.9 |
| **all stages** | 818 | 3805 |
| **the measured wait** | 815 | 3802 |
| unexplained | -2.69 (-0.3%) | -2.34 (-0.1%) |

## What the machines did

This is for the 57.0 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.26; 0.40 | 0.24; 0.28 | 0.13; 0.21 | 0.26; 0.36 | 0.39 |
| its threads waited for one | 0.08; 0.91 | 0.64; 1.25 | 0.05; 0.12 | 0.07; 0.15 | 0.01 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 21.0; 30.0 | 33.7; 37.3 | 14.6; 22.1 | 11.7; 17.3 | 11.9 |
| stolen by other tenants, % | 8.47; 61.4 | 22.5; 30.4 | 0.76; 14.7 | 4.61; 14.1 | 5.77 |
| waiting for a disk, % | 0.07; 0.20 | 0.50; 0.87 | 0; 0.01 | 0.04; 0.06 | 0.03 |
| idle, % | 70.3; 92.0 | 44.6; 55.6 | 77.1; 86.8 | 83.0; 90.9 | 82.3 |
| its disk was busy, % | 0.33; 2.73 | 6.05; 9.18 | 0.01; 0.01 | 0.28; 0.45 | 0.66 |
| it sent, MB/s | 3.67; 3.97 | 1.42; 1.95 | 0.41; 0.43 | 35.1; 37.5 | 1.84 |
| it received, MB/s | 3.67; 3.97 | 0.62; 1.13 | 0.41; 0.43 | 2.54; 7.36 | 1.84 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 1.85 | 26.0 | 1.33; 6.01 |
| Signer | `syncing` | 82 | 0.96 | 19.6 | 0.62; 6.53 |
| Signer | `turn` | 82 | 0.21 | 41.9 | 1.62; 5.85 |
| Signer | `signing` | 7 | 195 | 768 | 7.59; 38.6 |
| Signer | `background_turn` | 80 | 2.42 | 591 | 13.8; 97.2 |
| Signer | `background_signing` | 80 | 782 | 1834 | 49.0; 67.9 |
| Signer | `submission` | 82 | 17.9 | 65.0 | 7.03; 13.1 |
| Replica | `admission` | 5 | 0.50 | 17.1 | 8.00; 14.3 |
| Replica | `proposal` | 2 | 132 | 1951 | 40.7; 52.8 |
| Replica | `votes` | 5 | 165 | 624 | 81.5; 85.6 |
| Replica | `delivery` | 5 | 2.19 | 19.5 | 1.64; 2.63 |
| Replica | `applying` | 5 | 4.35 | 34.7 | 2.71; 3.74 |
| Gateway | `intake` | 4 | 0.19 | 6.76 | 2.81; 3.89 |
| Gateway | `decision` | 4 | 597 | 2803 | 99.9; 99.9 |
| Gateway | `applying` | 4 | 1.74 | 14.6 | 1.01; 1.81 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s58 (europe) | It was 144 ms after the median, and had the block 144 ms after it. *A slower machine:* % stolen, 44.2 against 3.98 |
| posted its verdict | s80 (south) | It was 1370 ms after the median, and had the block 1370 ms after it. *Waiting for the log* |
| proved its share | s73 (europe) | It was 151 ms after the median, and had the block 141 ms after it. *A slower machine:* % stolen, 51.9 against 4.12 |
| read the activation | s5 (south) | It was 60.4 ms after the median, and had the block 60.4 ms after it. *A slower machine:* % stolen, 66.2 against 4.13 |
| its last sweep was taken, from activation | s93 (europe) | It was 1191 ms after the median. Its machine was like the others |
| answering for payouts | s70 (south) | It was last for 17 of 203. Its median answer took it 0.23 ms, against 0.21. *A slower machine:* % stolen, 21.3 against 7.16 |
| answering for payouts | s10 (south) | It was last for 16 of 203. Its median answer took it 0.25 ms, against 0.21. *A slower machine:* % stolen, 15.5 against 7.16 |
| answering for payouts | s60 (south) | It was last for 12 of 203. Its median answer took it 0.22 ms, against 0.21. *The way there and back* |
| answering for sweeps | s77 (west) | It was last for 1226 of 2962. Its median answer took it 571 ms, against 2.41. *A slower machine:* % stolen, 50.9 against 7.16 |
| answering for sweeps | s57 (west) | It was last for 525 of 2962. Its median answer took it 221 ms, against 2.41. *A slower machine:* % stolen, 51.5 against 7.16 |
| answering for sweeps | s98 (europe) | It was last for 350 of 2962. Its median answer took it 7.74 ms, against 2.41. *A slower machine:* % stolen, 35.9 against 7.16 |
| the slowest 1% of requests |  | They waited 2987 ms more than the typical: 2842 in "until a proposal that holds", 151 in "final", 59.8 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 3725 | 42.5 | 58 kB by b2 (west) | 3408 | 37 kB by b2 (west), 45 kB by b3 (europe) |
| 3206 | 63.8 | 56 kB by b2 (west) | 2433 | 11 kB by b2 (west), 48 kB by b3 (europe), 6 kB by b3 (europe) |
| 2444 | 67.0 | 65 kB by b2 (west) | 1968 |  |
| 2281 | 22.3 | 272 kB by b3 (europe) | 1945 |  |
| 753 | 47.4 | 33 kB by b2 (west) | 45.1 |  |
| 693 | 48.1 | 4 kB by b3 (europe) | -223 |  |
