# Where the time went in the handover to epoch 1

Clocks were up to 109 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 91.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 688 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1328 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.60 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 74.0 | 28.3 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 74.0 | 12.5 | the 2048 s that signers computed, on their 164 processors |
| The handover, s | 88.1 | 35.2 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 477 | 475 | 10.2 | 643 | 789 | 72.0 | 2772 |
| 5 | 81.8 | 83 | 11 | 519 | 666 | 106 | 7359 |
| 10 | 108 | 109 | 11.2 | 500 | 621 | 61.9 | 8481 |
| 15 | 46.8 | 47.4 | 12 | 473 | 654 | 75.7 | 8547 |
| 20 | 181 | 24.6 | 10.2 | 943 | 1243 | 90.3 | 8283 |
| 25 | 79 | 232 | 6.80 | 874 | 985 | 649 | 3432 |
| 30 | 32.4 | 33 | 6 | 687 | 850 | 167 | 7656 |
| 35 | 97.8 | 86.6 | 6.60 | 799 | 930 | 180 | 6567 |
| 40 | 33 | 44 | 6.40 | 722 | 1004 | 146 | 6765 |
| 45 | 35.8 | 32.2 | 6 | 665 | 864 | 111 | 6402 |
| 50 | 66.2 | 68.8 | 7 | 703 | 919 | 175 | 7227 |
| 55 | 29 | 29.6 | 7.20 | 724 | 920 | 143 | 6831 |
| 60 | 28.2 | 29.4 | 7.20 | 740 | 931 | 117 | 6205 |
| 65 | 57 | 57 | 7.20 | 815 | 968 | 213 | 5808 |
| 70 | 33 | 33.2 | 7.20 | 708 | 862 | 140 | 4048 |
| 75 | 73 | 34.6 | 7.80 | 745 | 900 | 180 | 1307 |
| 80 | 36.4 | 73.6 | 7.40 | 707 | 847 | 136 | 0 |
| 85 | 119 | 121 | 7.31 | 791 | 1011 | 96.0 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.26 | 0.53 | 0.27 |
| posted its verdict | 100 | 0.88 | 0.97 | 1.08 | 0.11 |
| proved its share | 100 | 1.40 | 1.46 | 1.58 | 0.12 |
| read the activation | 103 | 1.82 | 1.85 | 1.95 | 0.10 |
| its last sweep was taken, from activation | 80 | 70.9 | 73.7 | 74.1 | 0.45 |
| the same for all coins | 488449 | 35.1 | 64.4 | 76.1 | 11.7 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 319 | 352 | 352 | 0 |
| a signer has synced it | 82 | 333 | 357 | 386 | 28.9 |
| a member has answered for a payout, from the session's opening | 66 | 92.6 | 188 | 207 | 19.1 |
| the same for a sweep | 66 | 108 | 141 | 787 | 646 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 272 | 340 |
| in that one's queue, and for nonces | 10316 | 18693 |
| earlier parts, and sessions that failed | 92.7 | 24.9 |
| until the last part's answers are in | 896 | 789 |
| added up | 26.6 | 24.1 |
| submitted and taken | 34.3 | 35.2 |

## Single requests

These are means in ms, over the middle fifth of the 7849 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.94 | 1.39 |
| to a gateway | 40.2 | 51.3 |
| in the gateway | 1.24 | 0.33 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 19.6 | 7.13 |
| admitted | 2.66 | 0.90 |
| until a proposal that holds | 16.3 | 326 |
| its batch waits for a block | 51.9 | 106 |
| notarized | 152 | 172 |
| final | 97.6 | 170 |
| delivered to the coordinator | 21.7 | 55.4 |
| applied | 2.63 | 11.4 |
| synced | 1.66 | 6.93 |
| earlier payouts are taken | 159 | 106 |
| until a session opens | 0.02 | 0.11 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 102 | 142 |
| added up | 0.16 | 0.09 |
| until it is submitted | 2.26 | 2.24 |
| Bitcoin's node takes it | 18.1 | 13.9 |
| **all stages** | 691 | 1174 |
| **the measured wait** | 687 | 1172 |
| unexplained | -3.23 (-0.5%) | -1.26 (-0.1%) |

## What the machines did

This is for the 64.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.31; 0.47 | 0.39; 0.45 | 0.26; 0.38 | 0.29; 0.42 | 0.42 |
| its threads waited for one | 0.15; 1.16 | 1.70; 1.82 | 0.20; 0.68 | 0.10; 0.53 | 0.07 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 25.3; 36.6 | 59.3; 65.4 | 22.8; 30.0 | 14.3; 25.6 | 13.6 |
| stolen by other tenants, % | 9.56; 59.8 | 8.49; 21.7 | 13.6; 25.9 | 7.88; 33.8 | 29.1 |
| waiting for a disk, % | 0.42; 0.72 | 0.63; 0.83 | 0; 0 | 0.03; 0.09 | 0.06 |
| idle, % | 63.5; 80.6 | 26.9; 42.2 | 51.1; 83.2 | 59.7; 82.1 | 57.2 |
| its disk was busy, % | 2.42; 14.9 | 5.82; 9.16 | 0.01; 0.02 | 0.30; 0.98 | 1.34 |
| it sent, MB/s | 3.28; 3.96 | 2.58; 2.89 | 0.61; 0.74 | 31.7; 33.7 | 3.64 |
| it received, MB/s | 3.28; 3.96 | 1.41; 1.45 | 0.61; 0.74 | 2.47; 4.78 | 3.64 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 0.50 | 10.4 | 2.56; 8.94 |
| Signer | `syncing` | 82 | 0.88 | 21.1 | 4.77; 31.0 |
| Signer | `turn` | 82 | 0.71 | 311 | 73.7; 86.3 |
| Signer | `signing` | 6 | 284 | 494 | 67.4; 85.7 |
| Signer | `background_turn` | 80 | 2.57 | 596 | 13.7; 96.0 |
| Signer | `background_signing` | 80 | 763 | 2071 | 47.4; 70.4 |
| Signer | `submission` | 82 | 16.7 | 69.7 | 18.9; 28.0 |
| Replica | `admission` | 5 | 0.70 | 15.3 | 14.2; 14.9 |
| Replica | `proposal` | 1 | 13.9 | 383 | 38.2 |
| Replica | `votes` | 5 | 259 | 373 | 100.0; 100.0 |
| Replica | `delivery` | 5 | 1.51 | 32.7 | 9.86; 18.8 |
| Replica | `applying` | 5 | 0.81 | 15.1 | 5.77; 7.12 |
| Gateway | `intake` | 4 | 0.18 | 9.23 | 2.30; 7.36 |
| Gateway | `decision` | 4 | 441 | 902 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 0.50 | 17.4 | 2.36; 5.94 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s83 (europe) | It was 317 ms after the median, and had the block 281 ms after it. *A slower machine:* % stolen, 72.1 against 9.13 |
| posted its verdict | s8 (europe) | It was 201 ms after the median, and had the block 201 ms after it. *A slower machine:* % stolen, 61.8 against 10.4 |
| proved its share | s38 (europe) | It was 176 ms after the median, and had the block 157 ms after it. *A slower machine:* % stolen, 62.0 against 10.4 |
| read the activation | s35 (south) | It was 127 ms after the median, and had the block 127 ms after it. *A slower machine:* % stolen, 56.8 against 10.4 |
| its last sweep was taken, from activation | s48 (europe) | It was 3255 ms after the median. Its machine was like the others |
| answering for payouts | s65 (south) | It was last for 52 of 709. Its median answer took it 0.49 ms, against 26.4. *A slower machine:* % stolen, 52.6 against 8.53 |
| answering for payouts | s82 (west) | It was last for 42 of 709. Its median answer took it 135 ms, against 26.4. *A slower machine:* % stolen, 59.0 against 8.53 |
| answering for payouts | s73 (europe) | It was last for 37 of 709. Its median answer took it 147 ms, against 26.4. *A slower machine:* % stolen, 36.5 against 8.53 |
| answering for sweeps | s82 (west) | It was last for 1380 of 2962. Its median answer took it 813 ms, against 2.54. *A slower machine:* % stolen, 59.0 against 8.53 |
| answering for sweeps | s65 (south) | It was last for 232 of 2962. Its median answer took it 61.8 ms, against 2.54. *A slower machine:* % stolen, 52.6 against 8.53 |
| answering for sweeps | s43 (europe) | It was last for 188 of 2962. Its median answer took it 5.14 ms, against 2.54. *A slower machine:* % stolen, 38.7 against 8.53 |
| the slowest 1% of requests |  | They waited 485 ms more than the typical: 310 in "until a proposal that holds", 72.8 in "final", 54.1 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 649 | 24.4 | 0 kB by b1 (east) | -254 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 213 | 68.1 | 8 kB by b2 (west) | -197 |  |
| 198 | 67.7 | 0 kB by b2 (west) | -296 |  |
| 180 | 36.6 | 1 kB by b2 (west) | -254 |  |
| 180 | 79.3 | 0 kB by b2 (west) | -251 |  |
| 179 | 25.0 | 59 kB by b2 (west) | -96.9 |  |
