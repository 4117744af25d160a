# Where the time went in the handover to epoch 1

Clocks were up to 80.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.9 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 765 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1392 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.53 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 299 | 251 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 299 | 138 | the 19081 s that signers computed, on their 138 processors |
| The handover, s | 323 | 258 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2059 | 3183 | 10.8 | 799 | 1197 | 178 | 6138 |
| 5 | 2041 | 2458 | 8.80 | 698 | 1179 | 68.6 | 23001 |
| 10 | 2055 | 2584 | 9 | 670 | 900 | 86.6 | 17853 |
| 15 | 2029 | 2763 | 9.60 | 553 | 745 | 107 | 16203 |
| 20 | 2032 | 2691 | 9.40 | 599 | 833 | 126 | 15477 |
| 25 | 2062 | 2908 | 10 | 530 | 663 | 101 | 15444 |
| 30 | 2046 | 2907 | 10 | 483 | 593 | 99.3 | 15840 |
| 35 | 2031 | 2898 | 10 | 497 | 601 | 88.4 | 15345 |
| 40 | 2075 | 3045 | 10.4 | 663 | 864 | 72.1 | 15477 |
| 45 | 2031 | 2877 | 10 | 623 | 854 | 82.9 | 15807 |
| 50 | 2031 | 3006 | 10.4 | 518 | 718 | 86.5 | 15312 |
| 55 | 2030 | 2777 | 9.60 | 601 | 787 | 100 | 15510 |
| 60 | 2079 | 2789 | 9.60 | 553 | 675 | 82.3 | 14124 |
| 65 | 2084 | 2533 | 8.80 | 646 | 1082 | 97.8 | 16137 |
| 70 | 2050 | 2758 | 9.60 | 538 | 744 | 100 | 16203 |
| 75 | 2056 | 2718 | 9.40 | 520 | 628 | 93.3 | 15840 |
| 80 | 2042 | 2722 | 9.40 | 524 | 689 | 113 | 15279 |
| 85 | 2030 | 2530 | 8.80 | 655 | 881 | 85.3 | 15609 |
| 90 | 2042 | 2581 | 9 | 646 | 816 | 72.1 | 15411 |
| 95 | 2030 | 2868 | 9.80 | 721 | 1088 | 84.2 | 16335 |
| 100 | 2055 | 2930 | 10.2 | 626 | 895 | 97.9 | 15411 |
| 105 | 2028 | 2781 | 9.60 | 673 | 859 | 102 | 15642 |
| 110 | 2041 | 2398 | 8.40 | 824 | 1282 | 489 | 4521 |
| 115 | 2030 | 2784 | 9.60 | 745 | 933 | 167 | 12936 |
| 120 | 2099 | 2582 | 9 | 715 | 805 | 66.9 | 12408 |
| 125 | 2029 | 2462 | 8.60 | 718 | 841 | 129 | 14454 |
| 130 | 2080 | 2468 | 8.60 | 741 | 898 | 170 | 11187 |
| 135 | 2030 | 2392 | 8.40 | 736 | 836 | 133 | 12276 |
| 140 | 2090 | 2344 | 8.20 | 740 | 867 | 185 | 12375 |
| 145 | 2061 | 2517 | 8.80 | 739 | 871 | 151 | 11451 |
| 150 | 2030 | 2508 | 8.80 | 917 | 1205 | 153 | 12870 |
| 155 | 2042 | 2652 | 9.20 | 1070 | 1352 | 161 | 12606 |
| 160 | 2056 | 2616 | 9.20 | 889 | 1093 | 149 | 10659 |
| 165 | 2032 | 2843 | 9.80 | 1016 | 1194 | 123 | 12111 |
| 170 | 2027 | 2722 | 9.40 | 934 | 1157 | 185 | 10428 |
| 175 | 2050 | 2568 | 9 | 747 | 877 | 188 | 12375 |
| 180 | 2061 | 2590 | 9 | 806 | 1037 | 59.2 | 10494 |
| 185 | 2043 | 2685 | 9.40 | 776 | 954 | 125 | 10956 |
| 190 | 2104 | 2555 | 9 | 783 | 962 | 143 | 10032 |
| 195 | 2080 | 2492 | 8.80 | 789 | 1016 | 186 | 11055 |
| 200 | 2029 | 2580 | 9 | 865 | 1244 | 155 | 8085 |
| 205 | 2029 | 2781 | 9.60 | 825 | 1282 | 66.7 | 10560 |
| 210 | 2041 | 2708 | 9.40 | 1000 | 1286 | 128 | 12342 |
| 215 | 2054 | 2507 | 8.80 | 840 | 959 | 147 | 10395 |
| 220 | 2047 | 2897 | 10 | 934 | 1084 | 131 | 12276 |
| 225 | 2062 | 2803 | 9.80 | 843 | 996 | 165 | 12606 |
| 230 | 2030 | 2771 | 9.60 | 802 | 1035 | 138 | 12672 |
| 235 | 2070 | 2581 | 9 | 1055 | 1386 | 111 | 11220 |
| 240 | 2095 | 2557 | 9 | 818 | 1077 | 152 | 13299 |
| 245 | 2030 | 2514 | 8.80 | 731 | 840 | 163 | 11946 |
| 250 | 2032 | 2470 | 8.60 | 730 | 834 | 100 | 11253 |
| 255 | 2093 | 2516 | 8.80 | 727 | 859 | 160 | 12903 |
| 260 | 2082 | 2565 | 9 | 764 | 903 | 69.2 | 13365 |
| 265 | 2030 | 2628 | 9.20 | 852 | 999 | 128 | 10593 |
| 270 | 2030 | 2796 | 9.60 | 1066 | 1251 | 159 | 10296 |
| 275 | 2032 | 2644 | 9.20 | 924 | 1072 | 123 | 9702 |
| 280 | 2036 | 2846 | 9.80 | 891 | 1047 | 149 | 9339 |
| 285 | 2030 | 2783 | 9.60 | 842 | 1381 | 155 | 10230 |
| 290 | 2040 | 2569 | 9 | 855 | 1366 | 109 | 10329 |
| 295 | 2035 | 2586 | 9 | 854 | 1090 | 169 | 10494 |
| 300 | 2031 | 2666 | 9.20 | 927 | 1277 | 64.2 | 8449 |
| 305 | 2109 | 3047 | 10.4 | 910 | 1232 | 160 | 0 |
| 310 | 2042 | 2899 | 10 | 986 | 1221 | 122 | 0 |
| 315 | 2036 | 2844 | 10 | 817 | 1043 | 105 | 0 |
| 320 | 2036 | 3038 | 10.5 | 925 | 1168 | 124 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.35 | 0.38 | 0.44 | 0.06 |
| posted its verdict | 100 | 0.95 | 1.01 | 1.15 | 0.14 |
| proved its share | 100 | 1.38 | 1.43 | 1.60 | 0.17 |
| read the activation | 103 | 1.72 | 1.76 | 1.77 | 0.01 |
| its last sweep was taken, from activation | 67 | 298 | 299 | 299 | 0.08 |
| the same for all coins | 3904732 | 130 | 264 | 303 | 39.3 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 313 | 343 | 343 | 0 |
| a signer has synced it | 69 | 325 | 354 | 367 | 13.8 |
| a member has answered for a payout, from the session's opening | 66 | 174 | 230 | 251 | 21.5 |
| the same for a sweep | 66 | 116 | 164 | 623 | 459 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 267 | 325 |
| in that one's queue, and for nonces | 3621 | 8421 |
| earlier parts, and sessions that failed | 8.42 | 0 |
| until the last part's answers are in | 612 | 980 |
| added up | 24.7 | 24.5 |
| submitted and taken | 56.8 | 40.6 |

## Single requests

These are means in ms, over the middle fifth of the 662133 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.39 | 0.34 |
| to a gateway | 37.8 | 51.2 |
| in the gateway | 7.71 | 127 |
| deferred, and sent again | 0 | 0.24 |
| to the leader that proposes it | 21.0 | 60.1 |
| admitted | 2.17 | 2.02 |
| until a proposal that holds | 26.8 | 31.1 |
| its batch waits for a block | 58.1 | 63.4 |
| notarized | 164 | 177 |
| final | 99.8 | 102 |
| delivered to the coordinator | 15.5 | 20.1 |
| applied | 13.0 | 15.7 |
| synced | 2.04 | 2.32 |
| earlier payouts are taken | 210 | 633 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 88.3 | 92.6 |
| added up | 0.18 | 0.12 |
| until it is submitted | 4.53 | 6.14 |
| Bitcoin's node takes it | 18.5 | 21.3 |
| **all stages** | 770 | 1407 |
| **the measured wait** | 766 | 1402 |
| unexplained | -4.07 (-0.5%) | -5.01 (-0.4%) |

## What the machines did

This is for the 264 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.81; 0.91 | 0.83; 0.98 | 1.92; 2.01 | 0.41; 0.99 | 2.16 |
| its threads waited for one | 0.38; 0.93 | 0.43; 0.83 | 2.34; 2.65 | 0.20; 2.05 | 0.43 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.0; 66.6 | 41.4; 43.8 | 67.3; 69.4 | 21.0; 66.2 | 39.8 |
| stolen by other tenants, % | 2.94; 18.0 | 4.68; 12.8 | 3.53; 5.30 | 2.40; 5.84 | 7.55 |
| waiting for a disk, % | 0.39; 0.52 | 0.48; 0.67 | 0.11; 0.12 | 0.05; 0.16 | 0.03 |
| idle, % | 43.7; 79.3 | 54.6; 57.4 | 27.3; 33.9 | 69.2; 84.8 | 52.7 |
| its disk was busy, % | 1.74; 3.61 | 3.97; 6.89 | 1.58; 3.69 | 0.35; 1.24 | 0.61 |
| it sent, MB/s | 4.52; 4.68 | 12.4; 17.2 | 5.39; 5.53 | 40.2; 93.1 | 5.15 |
| it received, MB/s | 8.00; 8.16 | 3.82; 4.25 | 3.49; 3.53 | 6.27; 16.6 | 14.2 |
| over its loopback, MB/s | 8.11; 8.27 | 5.65; 5.68 | 3.75; 3.81 | 7.05; 16.7 | 14.7 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 9.13 | 30.5 | 18.5; 27.4 |
| Signer | `syncing` | 69 | 1.29 | 7.97 | 3.00; 6.25 |
| Signer | `turn` | 69 | 1.67 | 546 | 59.1; 97.8 |
| Signer | `signing` | 3 | 301 | 732 | 90.4; 96.4 |
| Signer | `background_turn` | 67 | 6.75 | 540 | 41.2; 70.6 |
| Signer | `background_signing` | 67 | 750 | 1419 | 70.9; 76.6 |
| Signer | `submission` | 69 | 18.1 | 125 | 20.8; 41.4 |
| Replica | `admission` | 5 | 1.76 | 8.03 | 27.5; 38.2 |
| Replica | `proposal` | 1 | 26.2 | 52.8 | 55.2 |
| Replica | `votes` | 5 | 253 | 354 | 99.9; 99.9 |
| Replica | `delivery` | 5 | 1.30 | 8.93 | 2.86; 4.80 |
| Replica | `applying` | 5 | 8.82 | 25.9 | 17.3; 23.4 |
| Gateway | `intake` | 4 | 6.99 | 2483 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 491 | 878 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 10.6 | 54.4 | 24.8; 28.1 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s54 (west) | It was 89.1 ms after the median, and had the block 60.3 ms after it. *A slower machine:* % stolen, 42.0 against 0.99 |
| posted its verdict | s97 (east) | It was 203 ms after the median, and had the block 137 ms after it. *A slower machine:* % stolen, 56.8 against 0.98 |
| proved its share | s97 (east) | It was 215 ms after the median, and had the block 156 ms after it. *A slower machine:* % stolen, 56.8 against 1.12 |
| read the activation | s15 (south) | It was 47.2 ms after the median, and had the block 47.2 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s54 (west) | It was 411 ms after the median. *A slower machine:* % stolen, 10.5 against 2.53 |
| answering for payouts | s4 (asia) | It was last for 269 of 3022. Its median answer took it 1.16 ms, against 56.4. *A slower machine:* threads that waited, 0.85 against 0.33 |
| answering for payouts | s19 (asia) | It was last for 269 of 3022. Its median answer took it 0.79 ms, against 56.4. *The way there and back* |
| answering for payouts | s29 (asia) | It was last for 190 of 3022. Its median answer took it 0.80 ms, against 56.4. *The way there and back* |
| answering for sweeps | s4 (asia) | It was last for 4565 of 23667. Its median answer took it 210 ms, against 6.56. *A slower machine:* threads that waited, 0.85 against 0.33 |
| answering for sweeps | s7 (west) | It was last for 1867 of 23667. Its median answer took it 141 ms, against 6.56. *A slower machine:* threads that waited, 0.75 against 0.33 |
| answering for sweeps | s30 (south) | It was last for 1635 of 23667. Its median answer took it 9.78 ms, against 6.56. *The way there and back* |
| the slowest 1% of requests |  | They waited 636 ms more than the typical: 423 in "earlier payouts are taken", 120 in "in the gateway", 39.1 in "to the leader that proposes it" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 489 | 111 | 270 kB by b2 (west) | 212 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 228 | 111 | 113 kB by b2 (west) | -96.8 | 0 kB by b1 (east) |
| 188 | 178 | 44 kB by b2 (west) | -230 |  |
| 186 | 199 | 49 kB by b2 (west) | -233 |  |
| 185 | 144 | 31 kB by b2 (west) | -225 |  |
| 185 | 170 | 41 kB by b2 (west) | -223 |  |
