# Where the time went in the handover to epoch 1

Clocks were up to 82.5 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 91.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 820 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 13609 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.77 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 324 | 253 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 324 | 141 | the 19482 s that signers computed, on their 138 processors |
| The handover, s | 348 | 260 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2031 | 3564 | 12 | 572 | 751 | 135 | 4686 |
| 5 | 2029 | 2745 | 9.60 | 704 | 857 | 77.8 | 20658 |
| 10 | 2035 | 2315 | 8.20 | 989 | 1268 | 81.1 | 18183 |
| 15 | 2023 | 2347 | 8.20 | 1120 | 1269 | 74.3 | 17985 |
| 20 | 2046 | 2167 | 7.60 | 1312 | 1476 | 96.3 | 15708 |
| 25 | 2061 | 2513 | 8.80 | 1270 | 1545 | 65.3 | 15906 |
| 30 | 2033 | 2704 | 9.40 | 672 | 970 | 100 | 15972 |
| 35 | 2028 | 2777 | 9.60 | 603 | 824 | 71.1 | 15081 |
| 40 | 2070 | 2633 | 9.20 | 690 | 879 | 99.6 | 16335 |
| 45 | 2067 | 2570 | 9 | 807 | 1041 | 85.1 | 15774 |
| 50 | 2039 | 2755 | 9.60 | 595 | 722 | 93.7 | 15708 |
| 55 | 2053 | 2595 | 9 | 687 | 838 | 73.3 | 15345 |
| 60 | 2046 | 2760 | 9.60 | 525 | 635 | 79.6 | 15708 |
| 65 | 2032 | 2612 | 9 | 723 | 946 | 64.0 | 15510 |
| 70 | 2034 | 2288 | 8 | 986 | 1142 | 58.8 | 15939 |
| 75 | 2029 | 2523 | 8.80 | 763 | 1029 | 88.6 | 15411 |
| 80 | 2027 | 2657 | 9.20 | 655 | 877 | 77.6 | 15807 |
| 85 | 2038 | 2530 | 8.80 | 662 | 888 | 92.5 | 15840 |
| 90 | 2057 | 1884 | 6.60 | 1543 | 5754 | 482 | 5742 |
| 95 | 2053 | 2718 | 9.60 | 910 | 1374 | 73.4 | 9735 |
| 100 | 2032 | 2790 | 9.80 | 839 | 1177 | 160 | 11583 |
| 105 | 2059 | 2779 | 9.60 | 837 | 1044 | 129 | 12177 |
| 110 | 2039 | 2975 | 10.2 | 905 | 1099 | 140 | 10626 |
| 115 | 2053 | 2969 | 10.2 | 909 | 1160 | 157 | 11187 |
| 120 | 2073 | 2893 | 10 | 829 | 1048 | 171 | 11880 |
| 125 | 2048 | 2697 | 9.40 | 737 | 937 | 117 | 13266 |
| 130 | 2030 | 2685 | 9.40 | 780 | 963 | 123 | 11154 |
| 135 | 2029 | 2866 | 9.80 | 878 | 1350 | 66.7 | 8811 |
| 140 | 2032 | 2637 | 9.20 | 873 | 1218 | 135 | 10593 |
| 145 | 2057 | 2413 | 8.40 | 796 | 1533 | 151 | 10824 |
| 150 | 2027 | 1588 | 5.60 | 2091 | 4002 | 177 | 10032 |
| 155 | 2052 | 2276 | 8 | 2068 | 2775 | 91.4 | 9240 |
| 160 | 2035 | 2438 | 8.60 | 1824 | 2491 | 172 | 6303 |
| 165 | 2106 | 2212 | 7.80 | 1776 | 3401 | 67.9 | 9009 |
| 170 | 2040 | 2222 | 7.80 | 1605 | 10272 | 261 | 8316 |
| 175 | 2064 | 2333 | 8.20 | 1453 | 2682 | 125 | 8745 |
| 180 | 2071 | 1883 | 6.60 | 2244 | 9551 | 174 | 8910 |
| 185 | 2049 | 2449 | 8.60 | 2137 | 2820 | 141 | 9174 |
| 190 | 2092 | 2445 | 8.60 | 2006 | 9489 | 143 | 8976 |
| 195 | 2133 | 2621 | 9.20 | 1586 | 12907 | 137 | 10065 |
| 200 | 2050 | 2620 | 9.20 | 1105 | 1476 | 157 | 9966 |
| 205 | 2128 | 2642 | 9.20 | 768 | 9388 | 135 | 10725 |
| 210 | 2037 | 2495 | 8.80 | 775 | 1026 | 127 | 11187 |
| 215 | 2042 | 2504 | 8.80 | 767 | 962 | 153 | 11484 |
| 220 | 2030 | 2404 | 8.40 | 874 | 1031 | 165 | 10593 |
| 225 | 2032 | 2353 | 8.40 | 906 | 1263 | 138 | 9768 |
| 230 | 2030 | 2536 | 8.80 | 1169 | 1409 | 170 | 8712 |
| 235 | 2043 | 2664 | 9.20 | 1058 | 1327 | 130 | 9933 |
| 240 | 2046 | 2752 | 9.60 | 838 | 1127 | 169 | 10923 |
| 245 | 2058 | 2708 | 9.40 | 815 | 980 | 163 | 11319 |
| 250 | 2027 | 2778 | 9.60 | 787 | 943 | 110 | 11187 |
| 255 | 2030 | 2473 | 8.60 | 778 | 948 | 122 | 10725 |
| 260 | 2030 | 2356 | 8.40 | 809 | 1132 | 129 | 9603 |
| 265 | 2145 | 2441 | 8.60 | 753 | 932 | 164 | 10989 |
| 270 | 2082 | 2525 | 8.80 | 736 | 914 | 166 | 10923 |
| 275 | 2024 | 2453 | 8.60 | 746 | 864 | 129 | 11550 |
| 280 | 2053 | 2982 | 10.2 | 813 | 980 | 169 | 11418 |
| 285 | 2102 | 3021 | 10.4 | 894 | 1163 | 90.2 | 11220 |
| 290 | 2089 | 3124 | 10.6 | 1035 | 1766 | 130 | 8712 |
| 295 | 2046 | 2960 | 10.2 | 1079 | 1649 | 159 | 10527 |
| 300 | 2112 | 2637 | 9.20 | 760 | 1423 | 65.5 | 13398 |
| 305 | 2028 | 2634 | 9.20 | 762 | 932 | 136 | 13332 |
| 310 | 2045 | 2516 | 8.80 | 760 | 858 | 171 | 10923 |
| 315 | 2039 | 2400 | 8.40 | 730 | 818 | 120 | 10989 |
| 320 | 2028 | 2349 | 8.20 | 742 | 856 | 162 | 13431 |
| 325 | 2026 | 2457 | 8.60 | 715 | 806 | 65.1 | 9502 |
| 330 | 2030 | 2347 | 8.20 | 707 | 834 | 134 | 0 |
| 335 | 2034 | 2463 | 8.60 | 803 | 932 | 161 | 0 |
| 340 | 2043 | 2615 | 9.20 | 748 | 869 | 112 | 0 |
| 345 | 2095 | 2545 | 8.99 | 708 | 834 | 58.1 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.35 | 0.38 | 0.63 | 0.26 |
| posted its verdict | 100 | 0.94 | 1.07 | 1.21 | 0.14 |
| proved its share | 100 | 1.58 | 1.63 | 1.72 | 0.09 |
| read the activation | 103 | 1.96 | 2.01 | 2.08 | 0.07 |
| its last sweep was taken, from activation | 67 | 323 | 324 | 324 | 0.07 |
| the same for all coins | 3904717 | 140 | 295 | 328 | 33.1 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 315 | 345 | 345 | 0 |
| a signer has synced it | 69 | 328 | 356 | 374 | 17.8 |
| a member has answered for a payout, from the session's opening | 66 | 206 | 290 | 317 | 26.6 |
| the same for a sweep | 66 | 115 | 162 | 740 | 578 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 280 | 330 |
| in that one's queue, and for nonces | 5224 | 7224 |
| earlier parts, and sessions that failed | 8.58 | 0.18 |
| until the last part's answers are in | 748 | 797 |
| added up | 23.9 | 25.5 |
| submitted and taken | 54.1 | 44.0 |

## Single requests

These are means in ms, over the middle fifth of the 713828 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.54 | 25.3 |
| to a gateway | 35.9 | 50.7 |
| in the gateway | 8.40 | 4890 |
| deferred, and sent again | 0 | 48.8 |
| to the leader that proposes it | 15.8 | 223 |
| admitted | 2.02 | 2.50 |
| until a proposal that holds | 26.8 | 26.8 |
| its batch waits for a block | 61.5 | 68.5 |
| notarized | 166 | 184 |
| final | 105 | 114 |
| delivered to the coordinator | 17.1 | 30.4 |
| applied | 13.9 | 23.1 |
| synced | 2.39 | 4.77 |
| earlier payouts are taken | 262 | 628 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 87.9 | 96.4 |
| added up | 0.20 | 0.16 |
| until it is submitted | 4.62 | 5.13 |
| Bitcoin's node takes it | 18.2 | 20.9 |
| **all stages** | 828 | 6443 |
| **the measured wait** | 824 | 6439 |
| unexplained | -3.82 (-0.5%) | -4.07 (-0.1%) |

## What the machines did

This is for the 295 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.77; 0.91 | 0.80; 0.83 | 1.92; 1.99 | 0.38; 0.94 | 2.29 |
| its threads waited for one | 0.35; 1.08 | 0.45; 0.53 | 2.38; 2.73 | 0.14; 1.95 | 0.51 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 50.0; 62.5 | 38.7; 39.7 | 66.0; 67.6 | 19.5; 62.7 | 42.5 |
| stolen by other tenants, % | 3.07; 18.5 | 6.65; 10.8 | 3.52; 8.54 | 1.70; 7.91 | 7.02 |
| waiting for a disk, % | 0.39; 0.47 | 0.52; 0.54 | 0.12; 0.13 | 0.05; 0.14 | 0.03 |
| idle, % | 46.4; 76.7 | 54.2; 58.9 | 27.5; 31.8 | 71.0; 86.7 | 50.4 |
| its disk was busy, % | 1.70; 3.49 | 4.37; 5.24 | 1.49; 1.62 | 0.33; 1.37 | 0.58 |
| it sent, MB/s | 4.19; 4.34 | 10.4; 18.3 | 5.25; 5.35 | 32.0; 84.0 | 5.15 |
| it received, MB/s | 7.34; 7.50 | 3.64; 4.01 | 3.49; 3.52 | 5.62; 14.3 | 13.5 |
| over its loopback, MB/s | 7.44; 7.60 | 5.43; 5.47 | 3.74; 3.78 | 5.71; 14.4 | 14.0 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 8.61 | 33.6 | 17.6; 30.4 |
| Signer | `syncing` | 69 | 1.26 | 8.66 | 2.97; 6.52 |
| Signer | `turn` | 69 | 2.04 | 876 | 69.7; 99.4 |
| Signer | `signing` | 5 | 417 | 1226 | 10.1; 97.9 |
| Signer | `background_turn` | 67 | 6.13 | 633 | 37.3; 73.9 |
| Signer | `background_signing` | 67 | 901 | 1744 | 78.7; 82.1 |
| Signer | `submission` | 69 | 17.8 | 125 | 19.0; 39.8 |
| Replica | `admission` | 5 | 1.84 | 10.3 | 27.0; 29.2 |
| Replica | `proposal` | 1 | 26.6 | 52.5 | 64.8 |
| Replica | `votes` | 5 | 257 | 362 | 99.9; 99.9 |
| Replica | `delivery` | 5 | 1.25 | 9.67 | 2.96; 3.69 |
| Replica | `applying` | 5 | 8.18 | 26.2 | 17.3; 17.7 |
| Gateway | `intake` | 4 | 9.20 | 2900 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 505 | 1292 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 10.4 | 57.3 | 24.4; 26.8 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s101 (east) | It was 280 ms after the median, and had the block 47.1 ms after it. *A slower machine:* % stolen, 36.2 against 1.61 |
| posted its verdict | s4 (asia) | It was 269 ms after the median, and had the block 244 ms after it. *A slower machine:* % stolen, 35.9 against 1.71 |
| proved its share | s51 (europe) | It was 142 ms after the median, and had the block 114 ms after it. *A slower machine:* % stolen, 51.7 against 1.71 |
| read the activation | s51 (europe) | It was 119 ms after the median, and had the block 119 ms after it. *A slower machine:* % stolen, 51.6 against 1.64 |
| its last sweep was taken, from activation | s3 (europe) | It was 448 ms after the median. Its machine was like the others |
| answering for payouts | s4 (asia) | It was last for 589 of 3112. Its median answer took it 1.29 ms, against 96.0. *A slower machine:* % stolen, 16.4 against 2.70 |
| answering for payouts | s44 (asia) | It was last for 145 of 3112. Its median answer took it 243 ms, against 96.0. Its machine was like the others |
| answering for payouts | s56 (asia) | It was last for 130 of 3112. Its median answer took it 242 ms, against 96.0. Its machine was like the others |
| answering for sweeps | s4 (asia) | It was last for 8266 of 23667. Its median answer took it 534 ms, against 6.26. *A slower machine:* % stolen, 16.4 against 2.70 |
| answering for sweeps | s55 (europe) | It was last for 2465 of 23667. Its median answer took it 29.6 ms, against 6.26. *A slower machine:* % stolen, 15.6 against 2.70 |
| answering for sweeps | s24 (asia) | It was last for 1581 of 23667. Its median answer took it 7.99 ms, against 6.26. *The way there and back* |
| the slowest 1% of requests |  | They waited 5615 ms more than the typical: 4882 in "in the gateway", 366 in "earlier payouts are taken", 207 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 482 | 90.8 | 237 kB by b2 (west) | 204 | 3 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 1 kB by b1 (east), 2 kB by b1 (east), 1 kB by b1 (east), 0 kB by b1 (east) |
| 261 | 171 | 129 kB by b2 (west) | -219 |  |
| 178 | 91.3 | 95 kB by b2 (west) | -98.0 | 0 kB by b1 (east) |
| 177 | 150 | 32 kB by b2 (west) | -293 |  |
| 174 | 185 | 43 kB by b2 (west) | -224 |  |
| 172 | 161 | 36 kB by b2 (west) | -236 |  |
