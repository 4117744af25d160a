# Where the time went in the handover to epoch 1

Clocks were up to 104 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.8 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 612 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1481 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.31 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 268 | 259 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 268 | 109 | the 15091 s that signers computed, on their 138 processors |
| The handover, s | 292 | 265 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 2029 | 5302 | 17.6 | 430 | 621 | 87.6 | 10890 | 458 |
| 5 | 2059 | 4663 | 15.8 | 404 | 521 | 86.7 | 23661 | 387 |
| 10 | 2049 | 5424 | 18 | 388 | 508 | 69.1 | 14256 | 401 |
| 15 | 2034 | 5121 | 17 | 387 | 489 | 79.3 | 14124 | 363 |
| 20 | 2030 | 5008 | 16.6 | 370 | 483 | 73.7 | 14190 | 332 |
| 25 | 2036 | 5324 | 17.6 | 368 | 434 | 72.4 | 14487 | 300 |
| 30 | 2085 | 5074 | 16.8 | 370 | 473 | 77.2 | 14124 | 329 |
| 35 | 2054 | 5203 | 17.2 | 392 | 504 | 80.9 | 14157 | 383 |
| 40 | 2087 | 5250 | 17.4 | 364 | 449 | 108 | 14091 | 325 |
| 45 | 2199 | 5415 | 18 | 368 | 433 | 83.0 | 14322 | 301 |
| 50 | 2094 | 5509 | 18.2 | 368 | 438 | 108 | 13827 | 293 |
| 55 | 2040 | 5201 | 17.2 | 370 | 436 | 82.5 | 14124 | 312 |
| 60 | 2047 | 5387 | 17.8 | 404 | 522 | 124 | 14025 | 401 |
| 65 | 2029 | 5372 | 17.8 | 390 | 501 | 90.4 | 14124 | 377 |
| 70 | 2029 | 5354 | 17.8 | 400 | 535 | 97.7 | 14091 | 358 |
| 75 | 2031 | 4935 | 16.4 | 383 | 470 | 95.8 | 13959 | 329 |
| 80 | 2030 | 5061 | 16.8 | 374 | 479 | 103 | 14322 | 337 |
| 85 | 2030 | 5197 | 17.2 | 369 | 482 | 116 | 14058 | 340 |
| 90 | 2059 | 4402 | 14.6 | 433 | 1480 | 774 | 10362 | 1193 |
| 95 | 2052 | 3330 | 11.4 | 636 | 760 | 170 | 9867 | 557 |
| 100 | 2087 | 3349 | 11.4 | 624 | 737 | 135 | 13101 | 532 |
| 105 | 2035 | 3157 | 10.8 | 636 | 769 | 190 | 14454 | 610 |
| 110 | 2073 | 3232 | 11 | 622 | 751 | 112 | 12903 | 491 |
| 115 | 2088 | 3290 | 11.2 | 625 | 757 | 141 | 12738 | 517 |
| 120 | 2075 | 3288 | 11.2 | 610 | 682 | 61.1 | 15312 | 480 |
| 125 | 2070 | 3170 | 10.8 | 634 | 779 | 175 | 14553 | 611 |
| 130 | 2047 | 3298 | 11.2 | 616 | 693 | 63.3 | 14355 | 517 |
| 135 | 2032 | 3285 | 11.2 | 625 | 733 | 126 | 13926 | 557 |
| 140 | 2079 | 3200 | 11 | 622 | 740 | 109 | 16005 | 579 |
| 145 | 2094 | 3163 | 10.8 | 644 | 769 | 147 | 12507 | 600 |
| 150 | 2153 | 3131 | 10.8 | 617 | 696 | 69.5 | 16005 | 504 |
| 155 | 2078 | 3108 | 10.6 | 647 | 772 | 167 | 14718 | 569 |
| 160 | 2028 | 3103 | 10.6 | 632 | 761 | 109 | 16434 | 509 |
| 165 | 2053 | 3222 | 11 | 637 | 763 | 163 | 14883 | 558 |
| 170 | 2029 | 3228 | 11 | 613 | 698 | 109 | 14124 | 492 |
| 175 | 2052 | 3150 | 10.8 | 636 | 829 | 190 | 12474 | 655 |
| 180 | 2074 | 3143 | 10.8 | 638 | 745 | 133 | 16170 | 566 |
| 185 | 2029 | 3156 | 10.8 | 662 | 870 | 240 | 14289 | 656 |
| 190 | 2057 | 3095 | 10.6 | 664 | 819 | 145 | 12573 | 604 |
| 195 | 2032 | 3254 | 11.2 | 636 | 841 | 152 | 13299 | 644 |
| 200 | 2045 | 3164 | 10.8 | 629 | 745 | 124 | 17721 | 542 |
| 205 | 2030 | 3088 | 10.6 | 649 | 813 | 250 | 15147 | 691 |
| 210 | 2052 | 3161 | 10.8 | 654 | 762 | 142 | 12474 | 607 |
| 215 | 2058 | 3103 | 10.6 | 653 | 787 | 126 | 16599 | 667 |
| 220 | 2037 | 2990 | 10.2 | 657 | 812 | 205 | 14289 | 616 |
| 225 | 2106 | 3173 | 11 | 665 | 794 | 152 | 15081 | 641 |
| 230 | 2045 | 3076 | 10.6 | 651 | 784 | 143 | 15642 | 576 |
| 235 | 2029 | 3153 | 10.8 | 656 | 879 | 180 | 16236 | 706 |
| 240 | 2048 | 2977 | 10.2 | 641 | 769 | 146 | 16335 | 586 |
| 245 | 2097 | 3224 | 11 | 632 | 760 | 134 | 16632 | 566 |
| 250 | 2060 | 3104 | 10.6 | 649 | 776 | 189 | 16533 | 608 |
| 255 | 2034 | 3161 | 10.8 | 653 | 791 | 153 | 13629 | 564 |
| 260 | 2049 | 3107 | 10.6 | 652 | 759 | 100 | 11385 | 588 |
| 265 | 2029 | 3157 | 10.8 | 649 | 771 | 208 | 10479 | 619 |
| 270 | 2104 | 3042 | 10.4 | 653 | 769 | 142 | 6802 | 564 |
| 275 | 2035 | 3220 | 11 | 642 | 755 | 161 | 0 | 579 |
| 280 | 2040 | 3198 | 11 | 662 | 805 | 139 | 0 | 616 |
| 285 | 2045 | 3086 | 10.6 | 675 | 818 | 150 | 0 | 655 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.23 | 0.33 | 0.35 | 0.03 |
| posted its verdict | 100 | 0.72 | 0.82 | 0.83 | 0.02 |
| proved its share | 100 | 1.19 | 1.28 | 1.40 | 0.12 |
| read the activation | 103 | 1.53 | 1.62 | 1.77 | 0.14 |
| its last sweep was taken, from activation | 67 | 268 | 268 | 268 | 0.09 |
| the same for all coins | 3904339 | 138 | 243 | 272 | 29.7 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 317 | 351 | 351 | 0 |
| a signer has synced it | 69 | 331 | 363 | 379 | 15.4 |
| a member has answered for a payout, from the session's opening | 66 | 56.5 | 86.2 | 88.0 | 1.83 |
| the same for a sweep | 66 | 94.6 | 136 | 408 | 272 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 286 | 354 |
| in that one's queue, and for nonces | 2396 | 2986 |
| earlier parts, and sessions that failed | 6.76 | 0 |
| until the last part's answers are in | 486 | 596 |
| added up | 18.8 | 19.6 |
| submitted and taken | 43.6 | 36.0 |

## Single requests

These are means in ms, over the middle fifth of the 601420 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.39 | 2.75 |
| to a gateway | 38.7 | 52.4 |
| in the gateway | 5.60 | 10.6 |
| deferred, and sent again | 0 | 0.48 |
| to the leader that proposes it | 9.94 | 23.7 |
| admitted | 1.60 | 1.73 |
| until a proposal that holds | 25.8 | 89.6 |
| its batch waits for a block | 27.1 | 53.7 |
| notarized | 183 | 236 |
| final | 104 | 155 |
| delivered to the coordinator | 5.09 | 21.1 |
| applied | 9.06 | 21.4 |
| synced | 1.26 | 1.25 |
| earlier payouts are taken | 119 | 172 |
| until a session opens | 0 | 0.17 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 62.0 | 83.2 |
| added up | 0.11 | 0.07 |
| until it is submitted | 2.19 | 4.65 |
| Bitcoin's node takes it | 19.5 | 22.1 |
| **all stages** | 615 | 952 |
| **the measured wait** | 611 | 947 |
| unexplained | -3.99 (-0.7%) | -4.80 (-0.5%) |

## What the machines did

This is for the 243 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.70; 0.90 | 0.81; 0.97 | 1.97; 2.11 | 0.39; 0.88 | 2.21 |
| its threads waited for one | 0.32; 1.06 | 0.33; 1.02 | 2.64; 3.75 | 0.16; 1.43 | 0.54 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 48.4; 65.6 | 39.4; 41.4 | 65.2; 72.0 | 22.8; 56.4 | 44.7 |
| stolen by other tenants, % | 1.36; 25.2 | 1.99; 21.3 | 4.43; 22.2 | 0.93; 8.89 | 4.25 |
| waiting for a disk, % | 0.32; 0.45 | 0.41; 0.57 | 0.11; 0.12 | 0.04; 0.11 | 0.03 |
| idle, % | 49.1; 73.6 | 58.6; 62.9 | 23.4; 32.7 | 69.1; 82.2 | 51.0 |
| its disk was busy, % | 1.29; 3.38 | 3.04; 7.60 | 1.79; 6.53 | 0.23; 0.91 | 0.50 |
| it sent, MB/s | 4.32; 5.11 | 15.1; 35.8 | 5.92; 6.06 | 43.9; 104 | 5.12 |
| it received, MB/s | 8.31; 8.89 | 4.52; 5.18 | 3.88; 3.92 | 8.27; 21.2 | 16.8 |
| over its loopback, MB/s | 8.46; 9.27 | 7.82; 7.87 | 4.26; 4.31 | 9.74; 21.3 | 17.5 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 9.97 | 34.3 | 19.6; 39.3 |
| Signer | `syncing` | 69 | 1.19 | 6.03 | 2.57; 6.96 |
| Signer | `turn` | 69 | 0.34 | 15.1 | 1.94; 21.7 |
| Signer | `signing` | 3 | 173 | 278 | 5.33; 94.7 |
| Signer | `background_turn` | 67 | 4.02 | 355 | 30.1; 65.7 |
| Signer | `background_signing` | 67 | 541 | 1126 | 64.3; 71.3 |
| Signer | `submission` | 69 | 16.7 | 82.2 | 29.0; 44.9 |
| Replica | `admission` | 5 | 1.25 | 8.27 | 23.4; 40.6 |
| Replica | `proposal` | 1 | 26.8 | 53.3 | 58.7 |
| Replica | `votes` | 5 | 257 | 373 | 99.8; 99.8 |
| Replica | `delivery` | 5 | 1.63 | 13.6 | 3.05; 8.64 |
| Replica | `applying` | 5 | 9.29 | 32.4 | 18.6; 28.9 |
| Gateway | `intake` | 4 | 6.95 | 2748 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 507 | 775 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 14.1 | 88.9 | 31.2; 46.2 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s39 (asia) | It was 122 ms after the median, and had the block 122 ms after it. *A slower machine:* % stolen, 35.4 against 0.68 |
| posted its verdict | s44 (asia) | It was 116 ms after the median, and had the block 116 ms after it. *Waiting for the log* |
| proved its share | s39 (asia) | It was 210 ms after the median, and had the block 151 ms after it. *A slower machine:* % stolen, 43.8 against 0.69 |
| read the activation | s39 (asia) | It was 234 ms after the median, and had the block 234 ms after it. *A slower machine:* % stolen, 43.8 against 0.77 |
| its last sweep was taken, from activation | s32 (west) | It was 595 ms after the median. *A slower machine:* % stolen, 23.0 against 1.33 |
| answering for payouts | s15 (south) | It was last for 534 of 3766. Its median answer took it 0.33 ms, against 0.36. *The way there and back* |
| answering for payouts | s10 (south) | It was last for 361 of 3766. Its median answer took it 0.28 ms, against 0.36. *The way there and back* |
| answering for payouts | s20 (south) | It was last for 337 of 3766. Its median answer took it 0.31 ms, against 0.36. *The way there and back* |
| answering for sweeps | s84 (west) | It was last for 4370 of 23664. Its median answer took it 31.8 ms, against 3.92. *A slower machine:* % stolen, 21.9 against 1.52 |
| answering for sweeps | s15 (south) | It was last for 3427 of 23664. Its median answer took it 5.02 ms, against 3.92. *The way there and back* |
| answering for sweeps | s44 (asia) | It was last for 2508 of 23664. Its median answer took it 20.3 ms, against 3.92. *A slower machine:* threads that waited, 0.57 against 0.25 |
| the slowest 1% of requests |  | They waited 336 ms more than the typical: 63.8 in "until a proposal that holds", 52.8 in "notarized", 52.6 in "earlier payouts are taken" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 774 | 93.6 | 464 kB by b2 (west) | 306 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 250 | 206 | 47 kB by b2 (west) | -236 |  |
| 241 | 94.3 | 218 kB by b2 (west) | -36.9 |  |
| 240 | 189 | 44 kB by b2 (west) | -240 |  |
| 219 | 189 | 47 kB by b2 (west) | -250 |  |
| 208 | 267 | 62 kB by b2 (west) | -227 |  |
