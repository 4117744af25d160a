# Where the time went in the handover to epoch 1

Clocks were up to 83.3 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.8 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 777 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 2005 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.79 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 341 | 256 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 341 | 146 | the 20124 s that signers computed, on their 138 processors |
| The handover, s | 366 | 263 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2030 | 3500 | 11.8 | 691 | 834 | 147 | 4851 |
| 5 | 2068 | 2657 | 9.40 | 741 | 964 | 81.2 | 21978 |
| 10 | 2047 | 2751 | 9.60 | 558 | 717 | 92.8 | 19767 |
| 15 | 2030 | 3018 | 10.4 | 529 | 648 | 85.0 | 15906 |
| 20 | 2088 | 3103 | 10.6 | 538 | 704 | 83.7 | 14718 |
| 25 | 2087 | 3351 | 11.4 | 520 | 682 | 82.7 | 16038 |
| 30 | 2121 | 3412 | 11.6 | 512 | 637 | 91.6 | 15543 |
| 35 | 2069 | 3155 | 10.8 | 607 | 870 | 89.8 | 15312 |
| 40 | 2028 | 3431 | 11.6 | 644 | 933 | 80.2 | 13893 |
| 45 | 2029 | 3286 | 11.2 | 644 | 834 | 88.6 | 16500 |
| 50 | 2049 | 3222 | 11 | 553 | 659 | 83.6 | 15543 |
| 55 | 2030 | 3293 | 11.2 | 499 | 639 | 88.3 | 15345 |
| 60 | 2027 | 3030 | 10.4 | 527 | 647 | 88.7 | 15345 |
| 65 | 2074 | 3095 | 10.6 | 495 | 647 | 99.9 | 15345 |
| 70 | 2029 | 2992 | 10.2 | 592 | 945 | 68.1 | 14850 |
| 75 | 2030 | 3135 | 10.8 | 617 | 809 | 83.9 | 15807 |
| 80 | 2051 | 3297 | 11.2 | 647 | 814 | 79.3 | 15411 |
| 85 | 2023 | 3105 | 10.6 | 654 | 826 | 81.3 | 14586 |
| 90 | 2028 | 2900 | 10 | 610 | 1717 | 95.9 | 16203 |
| 95 | 2082 | 2115 | 7.60 | 1418 | 2005 | 807 | 3102 |
| 100 | 2030 | 2773 | 9.60 | 961 | 1137 | 101 | 8943 |
| 105 | 2099 | 2398 | 8.40 | 1137 | 1300 | 83.0 | 8679 |
| 110 | 2076 | 2327 | 8.20 | 1122 | 1355 | 168 | 10032 |
| 115 | 2041 | 2332 | 8.20 | 1075 | 1220 | 132 | 9471 |
| 120 | 2086 | 2396 | 8.40 | 1007 | 1205 | 112 | 8844 |
| 125 | 2069 | 2478 | 8.60 | 1008 | 1376 | 161 | 8250 |
| 130 | 2060 | 2447 | 8.60 | 1085 | 1372 | 105 | 9900 |
| 135 | 2039 | 2525 | 8.80 | 896 | 1024 | 260 | 9438 |
| 140 | 2055 | 2584 | 9 | 949 | 1188 | 119 | 8481 |
| 145 | 2030 | 2456 | 8.60 | 861 | 1051 | 109 | 8877 |
| 150 | 2029 | 2218 | 7.80 | 1061 | 1298 | 151 | 8481 |
| 155 | 2054 | 2337 | 8.20 | 1055 | 1257 | 184 | 9834 |
| 160 | 2067 | 2522 | 8.80 | 948 | 1250 | 128 | 10098 |
| 165 | 2032 | 2780 | 9.60 | 805 | 997 | 142 | 10329 |
| 170 | 2029 | 2842 | 9.80 | 776 | 947 | 171 | 9042 |
| 175 | 2038 | 2761 | 9.60 | 736 | 1022 | 124 | 10890 |
| 180 | 2111 | 2575 | 9 | 747 | 985 | 158 | 10065 |
| 185 | 2103 | 2578 | 9 | 756 | 920 | 133 | 9801 |
| 190 | 2028 | 2582 | 9 | 740 | 864 | 146 | 10263 |
| 195 | 2025 | 2521 | 8.80 | 743 | 885 | 127 | 10329 |
| 200 | 2029 | 2546 | 9 | 882 | 1194 | 193 | 9471 |
| 205 | 2069 | 2869 | 10 | 846 | 1096 | 148 | 9372 |
| 210 | 2035 | 2569 | 9 | 807 | 1107 | 186 | 9240 |
| 215 | 2032 | 2510 | 8.80 | 860 | 1182 | 68.7 | 6633 |
| 220 | 2101 | 2713 | 9.40 | 835 | 1063 | 110 | 9669 |
| 225 | 2031 | 2858 | 9.80 | 912 | 1052 | 106 | 8250 |
| 230 | 2029 | 2844 | 9.80 | 903 | 1135 | 132 | 8382 |
| 235 | 2058 | 2624 | 9.20 | 755 | 1009 | 164 | 10560 |
| 240 | 2035 | 2504 | 8.80 | 758 | 1088 | 129 | 10890 |
| 245 | 2036 | 2633 | 9.20 | 840 | 1043 | 147 | 9504 |
| 250 | 2058 | 2467 | 8.60 | 791 | 933 | 135 | 9240 |
| 255 | 2093 | 2402 | 8.40 | 859 | 1006 | 170 | 9174 |
| 260 | 2037 | 2768 | 9.60 | 855 | 1085 | 188 | 11253 |
| 265 | 2026 | 2955 | 10.2 | 1007 | 1182 | 75.9 | 9834 |
| 270 | 2029 | 2856 | 9.80 | 959 | 1108 | 201 | 10857 |
| 275 | 2054 | 2784 | 9.60 | 873 | 1064 | 122 | 12573 |
| 280 | 2070 | 2847 | 9.80 | 1017 | 1174 | 113 | 9999 |
| 285 | 2064 | 2784 | 9.60 | 1026 | 1152 | 151 | 12111 |
| 290 | 2034 | 2678 | 9.40 | 796 | 993 | 88.2 | 12012 |
| 295 | 2027 | 2622 | 9.20 | 768 | 895 | 170 | 11286 |
| 300 | 2027 | 2712 | 9.40 | 738 | 889 | 75.6 | 10395 |
| 305 | 2055 | 2280 | 8 | 892 | 1296 | 173 | 9702 |
| 310 | 2089 | 2427 | 8.60 | 756 | 985 | 78.6 | 9471 |
| 315 | 2054 | 2642 | 9.20 | 776 | 1026 | 107 | 11286 |
| 320 | 2030 | 2449 | 8.60 | 736 | 829 | 152 | 10461 |
| 325 | 2055 | 2461 | 8.60 | 722 | 804 | 105 | 10989 |
| 330 | 2031 | 2204 | 7.80 | 994 | 1272 | 168 | 10065 |
| 335 | 2041 | 2390 | 8.40 | 747 | 922 | 147 | 9108 |
| 340 | 2094 | 2506 | 8.80 | 807 | 976 | 119 | 8349 |
| 345 | 2105 | 2521 | 8.80 | 714 | 806 | 175 | 4718 |
| 350 | 2031 | 2398 | 8.40 | 697 | 789 | 106 | 0 |
| 355 | 2028 | 2344 | 8.20 | 689 | 777 | 121 | 0 |
| 360 | 2030 | 2333 | 8.16 | 727 | 854 | 178 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.36 | 0.40 | 0.63 | 0.23 |
| posted its verdict | 100 | 0.96 | 1.01 | 1.30 | 0.28 |
| proved its share | 100 | 1.63 | 1.66 | 1.72 | 0.06 |
| read the activation | 103 | 2.01 | 2.03 | 2.08 | 0.05 |
| its last sweep was taken, from activation | 67 | 341 | 341 | 341 | 0.01 |
| the same for all coins | 3904721 | 150 | 306 | 346 | 39.3 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 316 | 346 | 346 | 0 |
| a signer has synced it | 69 | 329 | 358 | 384 | 26.4 |
| a member has answered for a payout, from the session's opening | 66 | 196 | 243 | 268 | 25.0 |
| the same for a sweep | 66 | 113 | 159 | 796 | 637 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 280 | 337 |
| in that one's queue, and for nonces | 5623 | 8887 |
| earlier parts, and sessions that failed | 7.60 | 0.31 |
| until the last part's answers are in | 773 | 979 |
| added up | 24.4 | 22.1 |
| submitted and taken | 49.7 | 37.7 |

## Single requests

These are means in ms, over the middle fifth of the 751733 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.50 | 1.85 |
| to a gateway | 38.6 | 64.9 |
| in the gateway | 6.71 | 477 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 14.7 | 63.5 |
| admitted | 1.90 | 2.40 |
| until a proposal that holds | 26.9 | 81.5 |
| its batch waits for a block | 61.6 | 60.2 |
| notarized | 170 | 207 |
| final | 108 | 124 |
| delivered to the coordinator | 13.4 | 26.1 |
| applied | 11.3 | 23.2 |
| synced | 1.72 | 3.34 |
| earlier payouts are taken | 218 | 580 |
| until a session opens | 0 | 0.03 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 89.2 | 96.0 |
| added up | 0.18 | 0.18 |
| until it is submitted | 3.39 | 6.87 |
| Bitcoin's node takes it | 17.6 | 17.0 |
| **all stages** | 783 | 1836 |
| **the measured wait** | 779 | 1831 |
| unexplained | -3.62 (-0.5%) | -5.18 (-0.3%) |

## What the machines did

This is for the 306 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.75; 0.91 | 0.80; 0.93 | 1.81; 1.89 | 0.37; 0.89 | 2.32 |
| its threads waited for one | 0.32; 1.14 | 0.41; 0.63 | 1.99; 2.08 | 0.15; 1.64 | 0.55 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 48.2; 62.1 | 39.9; 42.6 | 64.1; 65.4 | 18.8; 60.1 | 40.6 |
| stolen by other tenants, % | 1.99; 35.4 | 2.60; 9.37 | 2.77; 3.37 | 2.00; 4.91 | 5.64 |
| waiting for a disk, % | 0.37; 0.64 | 0.46; 0.54 | 0.09; 0.10 | 0.05; 0.16 | 0.03 |
| idle, % | 48.8; 78.2 | 55.7; 59.1 | 32.9; 34.7 | 74.0; 82.7 | 53.7 |
| its disk was busy, % | 1.53; 5.80 | 3.78; 5.15 | 1.22; 4.50 | 0.27; 1.09 | 0.55 |
| it sent, MB/s | 4.06; 4.31 | 11.0; 19.8 | 5.43; 5.46 | 29.5; 81.8 | 0 |
| it received, MB/s | 7.17; 7.32 | 3.80; 4.15 | 3.56; 4.94 | 7.09; 17.2 | 17.4 |
| over its loopback, MB/s | 7.27; 7.47 | 5.65; 5.71 | 3.80; 3.87 | 6.26; 14.7 | 14.3 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 8.79 | 43.0 | 17.8; 39.6 |
| Signer | `syncing` | 69 | 1.27 | 12.2 | 2.88; 10.7 |
| Signer | `turn` | 69 | 2.02 | 552 | 69.8; 98.8 |
| Signer | `signing` | 3 | 328 | 773 | 93.1; 96.8 |
| Signer | `background_turn` | 67 | 5.78 | 651 | 34.0; 74.3 |
| Signer | `background_signing` | 67 | 937 | 1745 | 78.2; 83.4 |
| Signer | `submission` | 69 | 17.3 | 102 | 20.6; 38.2 |
| Replica | `admission` | 5 | 1.76 | 7.19 | 26.6; 34.9 |
| Replica | `proposal` | 1 | 26.5 | 52.6 | 65.2 |
| Replica | `votes` | 5 | 258 | 353 | 99.9; 99.9 |
| Replica | `delivery` | 5 | 1.27 | 7.76 | 2.84; 3.86 |
| Replica | `applying` | 5 | 8.40 | 24.3 | 16.9; 20.0 |
| Gateway | `intake` | 4 | 6.44 | 2744 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 519 | 848 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 9.19 | 45.9 | 21.2; 22.9 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s102 (west) | It was 273 ms after the median, and had the block 216 ms after it. *A slower machine:* % stolen, 28.3 against 0.91 |
| posted its verdict | s102 (west) | It was 339 ms after the median, and had the block 240 ms after it. *A slower machine:* % stolen, 37.1 against 1.05 |
| proved its share | s102 (west) | It was 92.6 ms after the median, and had the block 66.4 ms after it. *A slower machine:* % stolen, 37.1 against 1.08 |
| read the activation | s49 (east) | It was 67.7 ms after the median, and had the block 67.7 ms after it. *A slower machine:* % stolen, 38.9 against 1.05 |
| its last sweep was taken, from activation | s59 (europe) | It was 293 ms after the median. Its machine was like the others |
| answering for payouts | s4 (asia) | It was last for 543 of 3442. Its median answer took it 1.18 ms, against 63.7. *A slower machine:* % stolen, 11.9 against 2.06 |
| answering for payouts | s58 (west) | It was last for 376 of 3442. Its median answer took it 175 ms, against 63.7. *A slower machine:* % stolen, 36.3 against 2.06 |
| answering for payouts | s19 (asia) | It was last for 326 of 3442. Its median answer took it 1.34 ms, against 63.7. *A slower machine:* % stolen, 11.8 against 2.06 |
| answering for sweeps | s58 (west) | It was last for 3669 of 23667. Its median answer took it 139 ms, against 5.80. *A slower machine:* % stolen, 36.3 against 2.06 |
| answering for sweeps | s13 (europe) | It was last for 3493 of 23667. Its median answer took it 17.9 ms, against 5.80. *A slower machine:* % stolen, 19.3 against 2.06 |
| answering for sweeps | s4 (asia) | It was last for 2890 of 23667. Its median answer took it 62.0 ms, against 5.80. *A slower machine:* % stolen, 11.9 against 2.06 |
| the slowest 1% of requests |  | They waited 1051 ms more than the typical: 471 in "in the gateway", 362 in "earlier payouts are taken", 54.7 in "until a proposal that holds" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 807 | 95.0 | 311 kB by b2 (west) | 177 | 27 kB by b1 (east), 17 kB by b1 (east), 37 kB by b1 (east), 6 kB by b1 (east), 3 kB by b1 (east), 5 kB by b1 (east), 9 kB by b1 (east), 15 kB by b1 (east), 1 kB by b1 (east), 4 kB by b1 (east) |
| 260 | 137 | 45 kB by b2 (west) | -233 |  |
| 201 | 271 | 32 kB by b2 (west) | -250 |  |
| 193 | 201 | 30 kB by b2 (west) | -223 |  |
| 188 | 261 | 37 kB by b2 (west) | -219 |  |
| 186 | 212 | 37 kB by b2 (west) | -220 |  |
