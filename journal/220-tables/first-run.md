# Where the time went in the handover to epoch 1

Clocks were up to 72.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.2 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 1145 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 3361 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.88 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 471 | 276 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 471 | 132 | the 18270 s that signers computed, on their 138 processors |
| The handover, s | 551 | 283 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2030 | 3545 | 12.2 | 1030 | 1523 | 194 | 5841 |
| 5 | 2033 | 3436 | 11.8 | 941 | 1211 | 299 | 27192 |
| 10 | 2033 | 3191 | 11.4 | 831 | 1007 | 81.9 | 13299 |
| 15 | 2026 | 3586 | 12.2 | 718 | 979 | 74.7 | 14784 |
| 20 | 2031 | 3541 | 12.2 | 740 | 1007 | 104 | 15543 |
| 25 | 2029 | 3548 | 12 | 809 | 993 | 83.3 | 14850 |
| 30 | 2057 | 3583 | 12.4 | 788 | 1044 | 78.7 | 15345 |
| 35 | 2037 | 3599 | 12.4 | 725 | 988 | 82.7 | 14883 |
| 40 | 2051 | 3752 | 12.8 | 767 | 1035 | 74.6 | 15411 |
| 45 | 2057 | 3642 | 12.6 | 721 | 975 | 74.7 | 15147 |
| 50 | 2031 | 3563 | 12.2 | 779 | 1314 | 104 | 14619 |
| 55 | 2069 | 3553 | 12.6 | 793 | 1084 | 94.8 | 15378 |
| 60 | 2067 | 3649 | 12.4 | 771 | 943 | 88.1 | 15180 |
| 65 | 2031 | 3685 | 12.6 | 738 | 993 | 104 | 15345 |
| 70 | 2033 | 3583 | 12.2 | 797 | 992 | 81.9 | 14586 |
| 75 | 2081 | 3488 | 12.2 | 877 | 1152 | 89.8 | 15213 |
| 80 | 2072 | 3506 | 12.2 | 906 | 1288 | 93.8 | 15807 |
| 85 | 2071 | 3033 | 10.4 | 1099 | 1693 | 451 | 8646 |
| 90 | 2052 | 2884 | 10.2 | 1385 | 2169 | 130 | 6501 |
| 95 | 2029 | 3070 | 10.4 | 1469 | 2348 | 251 | 8052 |
| 100 | 2032 | 2957 | 10.2 | 1212 | 1612 | 171 | 8448 |
| 105 | 2033 | 3050 | 10.4 | 1344 | 2213 | 205 | 9009 |
| 110 | 2044 | 3126 | 10.8 | 1165 | 1689 | 90.9 | 8415 |
| 115 | 2055 | 3022 | 10.6 | 1170 | 2139 | 190 | 7755 |
| 120 | 2026 | 3607 | 12.2 | 1099 | 1967 | 234 | 7557 |
| 125 | 2089 | 3223 | 11 | 931 | 1072 | 121 | 7095 |
| 130 | 2031 | 3199 | 11 | 934 | 1093 | 183 | 9273 |
| 135 | 2048 | 3144 | 11 | 971 | 1103 | 104 | 7161 |
| 140 | 2029 | 3302 | 11.2 | 1073 | 1578 | 173 | 7986 |
| 145 | 2042 | 3057 | 10.4 | 1085 | 2385 | 266 | 7623 |
| 150 | 2094 | 3480 | 11.8 | 1095 | 2064 | 121 | 7788 |
| 155 | 2090 | 3546 | 12 | 1083 | 2045 | 254 | 9471 |
| 160 | 2065 | 3344 | 11.4 | 1059 | 1315 | 278 | 10593 |
| 165 | 2032 | 3277 | 11.2 | 1035 | 1340 | 147 | 11781 |
| 170 | 2028 | 3109 | 10.8 | 1075 | 1869 | 102 | 8283 |
| 175 | 2114 | 3050 | 10.4 | 1134 | 2364 | 129 | 10032 |
| 180 | 2060 | 3352 | 11.4 | 1172 | 1964 | 188 | 8085 |
| 185 | 2047 | 3137 | 10.8 | 1133 | 2137 | 115 | 12078 |
| 190 | 2061 | 3297 | 11.2 | 1135 | 2015 | 151 | 9636 |
| 195 | 2111 | 3357 | 11.4 | 1191 | 2180 | 171 | 9273 |
| 200 | 2039 | 3157 | 10.8 | 960 | 1171 | 242 | 10659 |
| 205 | 2048 | 3349 | 11.4 | 1175 | 2288 | 292 | 6897 |
| 210 | 2150 | 3275 | 11.2 | 1187 | 2982 | 225 | 4785 |
| 215 | 2028 | 3342 | 11.4 | 1155 | 1866 | 208 | 5148 |
| 220 | 2030 | 3292 | 11.2 | 1198 | 2155 | 110 | 6138 |
| 225 | 2030 | 3234 | 11 | 1276 | 2357 | 278 | 4125 |
| 230 | 2035 | 3120 | 10.8 | 1155 | 2427 | 123 | 3234 |
| 235 | 2068 | 3318 | 11.2 | 1197 | 2089 | 265 | 6369 |
| 240 | 2034 | 3415 | 11.6 | 1150 | 2063 | 132 | 5016 |
| 245 | 2057 | 3327 | 11.4 | 1156 | 2021 | 244 | 5511 |
| 250 | 2055 | 3307 | 11.2 | 1185 | 1942 | 249 | 6798 |
| 255 | 2062 | 3280 | 11.2 | 1116 | 1961 | 177 | 5610 |
| 260 | 2101 | 3308 | 11.4 | 1099 | 1791 | 226 | 6105 |
| 265 | 2033 | 3497 | 11.8 | 1164 | 2358 | 180 | 6501 |
| 270 | 2026 | 3376 | 11.6 | 1122 | 1794 | 179 | 7227 |
| 275 | 2048 | 3493 | 11.8 | 1160 | 1922 | 251 | 5016 |
| 280 | 2046 | 3158 | 11 | 1134 | 1897 | 220 | 6534 |
| 285 | 2024 | 3059 | 10.6 | 1174 | 2279 | 136 | 5478 |
| 290 | 2042 | 3343 | 11.4 | 1124 | 2158 | 272 | 6138 |
| 295 | 2032 | 3486 | 11.8 | 1134 | 2053 | 141 | 4752 |
| 300 | 2034 | 3159 | 10.8 | 1145 | 1903 | 139 | 5709 |
| 305 | 2042 | 3369 | 11.4 | 1178 | 2142 | 252 | 5280 |
| 310 | 2031 | 3296 | 11.2 | 1217 | 2356 | 70.0 | 5577 |
| 315 | 2045 | 3205 | 11 | 1206 | 1971 | 169 | 7128 |
| 320 | 2029 | 3286 | 11.2 | 1247 | 2575 | 258 | 7029 |
| 325 | 2032 | 3176 | 10.8 | 1240 | 3361 | 163 | 5412 |
| 330 | 2027 | 3144 | 10.8 | 1272 | 2258 | 155 | 5049 |
| 335 | 2044 | 3301 | 11.2 | 1115 | 1326 | 65.3 | 4257 |
| 340 | 2035 | 3206 | 11 | 1109 | 1898 | 66.6 | 4389 |
| 345 | 2029 | 3310 | 11.2 | 1211 | 1506 | 184 | 5940 |
| 350 | 2089 | 3277 | 11.2 | 1204 | 2034 | 258 | 5412 |
| 355 | 2050 | 3279 | 11.2 | 1136 | 1429 | 137 | 5247 |
| 360 | 2052 | 3229 | 11 | 1145 | 2070 | 135 | 5148 |
| 365 | 2097 | 3116 | 10.6 | 1414 | 3263 | 247 | 5280 |
| 370 | 2035 | 2743 | 9.60 | 1311 | 2552 | 174 | 5610 |
| 375 | 2026 | 3217 | 11 | 1208 | 2046 | 124 | 6303 |
| 380 | 2059 | 3120 | 10.6 | 1252 | 2360 | 257 | 6567 |
| 385 | 2031 | 3160 | 10.8 | 1199 | 1417 | 184 | 6006 |
| 390 | 2056 | 3356 | 11.4 | 1229 | 2062 | 160 | 5709 |
| 395 | 2038 | 3297 | 11.2 | 1227 | 2175 | 74.5 | 4752 |
| 400 | 2145 | 3165 | 10.8 | 1319 | 2244 | 317 | 4752 |
| 405 | 2034 | 3075 | 10.6 | 1225 | 2109 | 251 | 5313 |
| 410 | 2031 | 3298 | 11.2 | 1229 | 2077 | 108 | 4191 |
| 415 | 2061 | 3289 | 11.2 | 1227 | 2169 | 132 | 5016 |
| 420 | 2072 | 3291 | 11.2 | 1243 | 2042 | 345 | 5478 |
| 425 | 2036 | 2882 | 10 | 1179 | 1877 | 218 | 6831 |
| 430 | 2033 | 3310 | 11.2 | 1183 | 2276 | 279 | 5874 |
| 435 | 2029 | 3187 | 10.8 | 1240 | 2340 | 186 | 5346 |
| 440 | 2028 | 3083 | 10.6 | 1263 | 2235 | 195 | 6501 |
| 445 | 2062 | 3300 | 11.2 | 1270 | 2339 | 260 | 6072 |
| 450 | 2044 | 3172 | 10.8 | 1246 | 3169 | 241 | 5940 |
| 455 | 2094 | 2949 | 10.2 | 1333 | 2592 | 145 | 5016 |
| 460 | 2036 | 3186 | 10.8 | 1220 | 2085 | 248 | 7095 |
| 465 | 2032 | 3360 | 11.4 | 1209 | 2322 | 263 | 6336 |
| 470 | 2047 | 3233 | 11 | 1275 | 2481 | 197 | 5775 |
| 475 | 2083 | 3220 | 11 | 1153 | 1969 | 194 | 5950 |
| 480 | 2030 | 3192 | 11.2 | 1184 | 2025 | 247 | 614 |
| 485 | 2034 | 3565 | 12 | 1095 | 1731 | 128 | 0 |
| 490 | 2029 | 3288 | 11.2 | 1150 | 2279 | 253 | 0 |
| 495 | 2058 | 3283 | 11.2 | 1231 | 2130 | 221 | 0 |
| 500 | 2032 | 3240 | 11 | 1139 | 1826 | 171 | 0 |
| 505 | 2029 | 3307 | 11.2 | 1224 | 2133 | 265 | 0 |
| 510 | 2131 | 3208 | 11 | 1135 | 2142 | 155 | 0 |
| 515 | 2027 | 3168 | 11 | 1244 | 2247 | 252 | 0 |
| 520 | 2062 | 3248 | 11 | 1198 | 2170 | 163 | 0 |
| 525 | 2060 | 3329 | 11.4 | 1230 | 2240 | 265 | 0 |
| 530 | 2032 | 3306 | 11.2 | 1161 | 1399 | 132 | 0 |
| 535 | 2054 | 3417 | 11.6 | 1166 | 1978 | 230 | 0 |
| 540 | 2050 | 3426 | 11.6 | 1189 | 2231 | 126 | 0 |
| 545 | 2029 | 3094 | 10.6 | 1039 | 1891 | 168 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.38 | 0.41 | 0.68 | 0.28 |
| posted its verdict | 100 | 1.13 | 1.15 | 1.21 | 0.06 |
| proved its share | 100 | 1.73 | 1.76 | 1.81 | 0.05 |
| read the activation | 103 | 2.29 | 2.33 | 2.44 | 0.11 |
| its last sweep was taken, from activation | 67 | 471 | 471 | 472 | 0.16 |
| the same for all coins | 3904545 | 163 | 413 | 479 | 66.1 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 313 | 343 | 343 | 0 |
| a signer has synced it | 69 | 324 | 353 | 389 | 36.3 |
| a member has answered for a payout, from the session's opening | 66 | 378 | 420 | 433 | 12.6 |
| the same for a sweep | 66 | 89.4 | 131 | 1137 | 1006 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 288 | 341 |
| in that one's queue, and for nonces | 10164 | 22334 |
| earlier parts, and sessions that failed | 8.06 | 0.47 |
| until the last part's answers are in | 1108 | 1710 |
| added up | 23.1 | 26.4 |
| submitted and taken | 32.7 | 27.1 |

## Single requests

These are means in ms, over the middle fifth of the 1129126 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.36 | 0.81 |
| to a gateway | 37.7 | 40.4 |
| in the gateway | 164 | 128 |
| deferred, and sent again | 0 | 456 |
| to the leader that proposes it | 54.8 | 780 |
| admitted | 4.41 | 3.08 |
| until a proposal that holds | 27.7 | 26.4 |
| its batch waits for a block | 41.6 | 94.5 |
| notarized | 181 | 188 |
| final | 108 | 112 |
| delivered to the coordinator | 31.3 | 28.9 |
| applied | 14.3 | 12.0 |
| synced | 1.34 | 1.24 |
| earlier payouts are taken | 390 | 424 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 73.9 | 78.8 |
| added up | 0.11 | 0.09 |
| until it is submitted | 1.66 | 1.71 |
| Bitcoin's node takes it | 14.6 | 14.6 |
| **all stages** | 1147 | 2392 |
| **the measured wait** | 1145 | 2390 |
| unexplained | -2.06 (-0.2%) | -2.05 (-0.1%) |

## What the machines did

This is for the 413 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.48; 0.71 | 0.66; 0.81 | 1.49; 1.70 | 0.30; 0.53 | 1.92 |
| its threads waited for one | 0.17; 1.05 | 0.30; 0.59 | 1.64; 1.82 | 0.12; 0.46 | 0.31 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 34.4; 58.7 | 33.0; 37.9 | 50.8; 60.9 | 17.1; 38.8 | 44.9 |
| stolen by other tenants, % | 2.18; 34.8 | 4.06; 13.4 | 7.25; 12.8 | 1.59; 6.55 | 1.63 |
| waiting for a disk, % | 0.35; 0.51 | 0.42; 0.54 | 0.11; 0.13 | 0.05; 0.10 | 0.03 |
| idle, % | 61.8; 73.8 | 62.7; 69.1 | 36.3; 39.3 | 78.4; 81.9 | 53.4 |
| its disk was busy, % | 1.43; 4.16 | 3.58; 5.29 | 1.48; 4.04 | 0.27; 0.58 | 0.50 |
| it sent, MB/s | 2.69; 3.24 | 14.5; 30.7 | 5.04; 5.91 | 20.1; 64.0 | 0.28 |
| it received, MB/s | 5.45; 5.80 | 3.45; 4.14 | 3.73; 3.78 | 5.45; 14.5 | 18.0 |
| over its loopback, MB/s | 5.55; 6.09 | 5.82; 5.93 | 4.08; 4.11 | 5.58; 14.1 | 16.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 6.02 | 47.5 | 14.9; 32.2 |
| Signer | `syncing` | 69 | 1.22 | 9.15 | 2.57; 7.79 |
| Signer | `turn` | 69 | 1.67 | 602 | 79.0; 99.1 |
| Signer | `signing` | 6 | 451 | 779 | 96.2; 98.0 |
| Signer | `background_turn` | 67 | 2.82 | 884 | 17.7; 77.1 |
| Signer | `background_signing` | 67 | 1285 | 3005 | 84.4; 88.4 |
| Signer | `submission` | 69 | 15.7 | 47.6 | 21.4; 32.0 |
| Replica | `admission` | 5 | 2.78 | 19.5 | 14.7; 19.4 |
| Replica | `proposal` | 2 | 27.8 | 82.6 | 0.68; 68.3 |
| Replica | `votes` | 5 | 255 | 399 | 99.9; 100.0 |
| Replica | `delivery` | 5 | 1.08 | 21.7 | 3.50; 5.08 |
| Replica | `applying` | 5 | 5.54 | 40.6 | 14.9; 18.4 |
| Gateway | `intake` | 4 | 350 | 3008 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 562 | 978 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 6.72 | 92.9 | 19.4; 21.7 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s28 (europe) | It was 306 ms after the median, and had the block 290 ms after it. *A slower machine:* % stolen, 39.7 against 1.50 |
| posted its verdict | s28 (europe) | It was 77.7 ms after the median, and had the block 66.1 ms after it. *A slower machine:* % stolen, 39.7 against 1.61 |
| proved its share | s44 (asia) | It was 81.1 ms after the median, and had the block 75.9 ms after it. *A slower machine:* % stolen, 46.5 against 1.68 |
| read the activation | s30 (south) | It was 149 ms after the median, and had the block 149 ms after it. *A slower machine:* % stolen, 41.3 against 1.66 |
| its last sweep was taken, from activation | s3 (europe) | It was 926 ms after the median. *A slower machine:* threads that waited, 0.29 against 0.14 |
| answering for payouts | s29 (asia) | It was last for 1414 of 6194. Its median answer took it 292 ms, against 60.5. *A slower machine:* % stolen, 25.8 against 1.96 |
| answering for payouts | s44 (asia) | It was last for 534 of 6194. Its median answer took it 293 ms, against 60.5. *A slower machine:* % stolen, 15.1 against 1.96 |
| answering for payouts | s88 (west) | It was last for 495 of 6194. Its median answer took it 265 ms, against 60.5. *A slower machine:* threads that waited, 0.35 against 0.12 |
| answering for sweeps | s5 (south) | It was last for 7586 of 23666. Its median answer took it 597 ms, against 2.79. *A slower machine:* % stolen, 32.0 against 1.96 |
| answering for sweeps | s40 (south) | It was last for 3878 of 23666. Its median answer took it 19.0 ms, against 2.79. *A slower machine:* % stolen, 22.2 against 1.96 |
| answering for sweeps | s29 (asia) | It was last for 3548 of 23666. Its median answer took it 10.0 ms, against 2.79. *A slower machine:* % stolen, 25.8 against 1.96 |
| the slowest 1% of requests |  | They waited 1245 ms more than the typical: 726 in "to the leader that proposes it", 456 in "deferred, and sent again", 52.9 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 451 | 87.9 | 236 kB by b2 (west) | 126 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 345 | 422 | 36 kB by b2 (west) | -228 |  |
| 317 | 402 | 171 kB by b2 (west) | -233 |  |
| 299 | 5.32 | 1 kB by b2 (west) | -126 | 1 kB by b2 (west), 25 kB by b3 (europe) |
| 292 | 209 | 117 kB by b2 (west) | -226 |  |
| 279 | 433 | 100 kB by b2 (west) | -219 |  |
