# Where the time went in the handover to epoch 1

Clocks were up to 83.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.9 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 706 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1216 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.49 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 260 | 251 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 260 | 104 | the 14313 s that signers computed, on their 138 processors |
| The handover, s | 283 | 258 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 2060 | 3878 | 13 | 643 | 858 | 175 | 10560 | 440 |
| 5 | 2042 | 3480 | 12 | 514 | 723 | 112 | 23892 | 370 |
| 10 | 2033 | 3816 | 12.8 | 551 | 694 | 64.0 | 15246 | 412 |
| 15 | 2084 | 3793 | 12.8 | 501 | 669 | 116 | 15048 | 353 |
| 20 | 2071 | 4030 | 13.6 | 543 | 715 | 66.2 | 15048 | 383 |
| 25 | 2109 | 4021 | 13.6 | 471 | 587 | 81.4 | 15081 | 301 |
| 30 | 2085 | 4117 | 13.8 | 457 | 610 | 65.0 | 14982 | 291 |
| 35 | 2029 | 4130 | 13.8 | 472 | 585 | 77.2 | 14718 | 290 |
| 40 | 2028 | 3643 | 12.4 | 527 | 833 | 69.1 | 14784 | 350 |
| 45 | 2040 | 3748 | 12.6 | 554 | 713 | 74.1 | 15015 | 340 |
| 50 | 2030 | 3981 | 13.4 | 519 | 654 | 81.3 | 15147 | 296 |
| 55 | 2059 | 3669 | 12.4 | 508 | 707 | 65.4 | 14850 | 282 |
| 60 | 2034 | 3492 | 11.8 | 557 | 762 | 109 | 15312 | 296 |
| 65 | 2029 | 3992 | 13.4 | 460 | 535 | 70.9 | 15180 | 293 |
| 70 | 2036 | 4033 | 13.6 | 484 | 568 | 76.0 | 15081 | 324 |
| 75 | 2029 | 3758 | 12.6 | 498 | 836 | 70.7 | 14784 | 294 |
| 80 | 2046 | 3780 | 12.8 | 498 | 640 | 65.0 | 15081 | 347 |
| 85 | 2028 | 3879 | 13 | 555 | 786 | 65.7 | 15015 | 369 |
| 90 | 2045 | 2593 | 9.20 | 774 | 1216 | 419 | 6006 | 809 |
| 95 | 2032 | 2833 | 9.80 | 731 | 854 | 102 | 13134 | 510 |
| 100 | 2056 | 2662 | 9.20 | 760 | 870 | 176 | 14124 | 581 |
| 105 | 2050 | 2634 | 9.20 | 780 | 932 | 123 | 13002 | 511 |
| 110 | 2045 | 2466 | 8.60 | 798 | 940 | 173 | 13398 | 662 |
| 115 | 2032 | 2513 | 8.80 | 743 | 886 | 165 | 15345 | 546 |
| 120 | 2040 | 2779 | 9.60 | 727 | 807 | 157 | 12903 | 546 |
| 125 | 2027 | 2660 | 9.20 | 758 | 873 | 134 | 12903 | 528 |
| 130 | 2038 | 2662 | 9.20 | 753 | 875 | 91.7 | 13827 | 517 |
| 135 | 2095 | 2708 | 9.40 | 742 | 859 | 129 | 12804 | 572 |
| 140 | 2027 | 2787 | 9.60 | 734 | 829 | 152 | 15609 | 568 |
| 145 | 2078 | 2778 | 9.60 | 721 | 812 | 105 | 14586 | 503 |
| 150 | 2028 | 2727 | 9.40 | 732 | 864 | 130 | 13860 | 518 |
| 155 | 2054 | 2729 | 9.40 | 729 | 804 | 107 | 14190 | 489 |
| 160 | 2036 | 2723 | 9.40 | 745 | 846 | 115 | 15345 | 499 |
| 165 | 2029 | 2655 | 9.20 | 742 | 826 | 129 | 14916 | 554 |
| 170 | 2065 | 2722 | 9.40 | 727 | 816 | 161 | 16137 | 514 |
| 175 | 2034 | 2788 | 9.60 | 731 | 831 | 127 | 15411 | 519 |
| 180 | 2031 | 2719 | 9.40 | 722 | 824 | 153 | 14784 | 552 |
| 185 | 2039 | 2781 | 9.60 | 729 | 821 | 108 | 15411 | 513 |
| 190 | 2029 | 2788 | 9.60 | 734 | 832 | 127 | 13563 | 545 |
| 195 | 2070 | 2788 | 9.60 | 727 | 827 | 151 | 14718 | 580 |
| 200 | 2028 | 2697 | 9.40 | 724 | 809 | 123 | 15576 | 525 |
| 205 | 2073 | 2790 | 9.60 | 717 | 823 | 192 | 17391 | 591 |
| 210 | 2073 | 2839 | 9.80 | 718 | 796 | 84.7 | 16104 | 480 |
| 215 | 2057 | 2784 | 9.60 | 726 | 805 | 107 | 16302 | 503 |
| 220 | 2113 | 2717 | 9.40 | 711 | 791 | 68.0 | 15213 | 498 |
| 225 | 2031 | 2840 | 9.80 | 728 | 826 | 169 | 14883 | 606 |
| 230 | 2059 | 2723 | 9.40 | 726 | 810 | 116 | 14817 | 515 |
| 235 | 2073 | 2778 | 9.60 | 713 | 804 | 113 | 14916 | 511 |
| 240 | 2036 | 2728 | 9.40 | 754 | 847 | 152 | 15345 | 571 |
| 245 | 2029 | 2774 | 9.60 | 726 | 812 | 178 | 15576 | 575 |
| 250 | 2025 | 2782 | 9.60 | 721 | 797 | 105 | 15543 | 495 |
| 255 | 2029 | 2723 | 9.40 | 744 | 834 | 153 | 16137 | 545 |
| 260 | 2114 | 2758 | 9.60 | 713 | 797 | 66.0 | 12270 | 496 |
| 265 | 2032 | 2792 | 9.60 | 715 | 807 | 172 | 0 | 573 |
| 270 | 2060 | 2840 | 9.80 | 714 | 794 | 110 | 0 | 520 |
| 275 | 2066 | 2783 | 9.60 | 730 | 856 | 180 | 0 | 598 |
| 280 | 2031 | 2709 | 9.35 | 721 | 816 | 119 | 0 | 563 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.36 | 0.39 | 0.54 | 0.15 |
| posted its verdict | 100 | 0.98 | 1.02 | 1.05 | 0.03 |
| proved its share | 100 | 1.35 | 1.39 | 1.52 | 0.13 |
| read the activation | 103 | 1.67 | 1.71 | 1.83 | 0.12 |
| its last sweep was taken, from activation | 67 | 260 | 260 | 260 | 0.05 |
| the same for all coins | 3904367 | 134 | 237 | 263 | 25.9 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 344 | 344 | 0 |
| a signer has synced it | 69 | 323 | 353 | 364 | 10.9 |
| a member has answered for a payout, from the session's opening | 66 | 162 | 211 | 223 | 11.5 |
| the same for a sweep | 66 | 92.2 | 133 | 421 | 287 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 275 | 329 |
| in that one's queue, and for nonces | 2426 | 3152 |
| earlier parts, and sessions that failed | 6.18 | 0 |
| until the last part's answers are in | 487 | 558 |
| added up | 18.3 | 18.8 |
| submitted and taken | 38.9 | 33.8 |

## Single requests

These are means in ms, over the middle fifth of the 580271 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.35 | 0.42 |
| to a gateway | 37.0 | 49.5 |
| in the gateway | 5.19 | 8.82 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 9.29 | 11.4 |
| admitted | 1.43 | 1.30 |
| until a proposal that holds | 26.1 | 56.3 |
| its batch waits for a block | 35.6 | 62.8 |
| notarized | 175 | 179 |
| final | 102 | 107 |
| delivered to the coordinator | 9.67 | 18.8 |
| applied | 8.89 | 15.0 |
| synced | 1.34 | 1.57 |
| earlier payouts are taken | 193 | 372 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 83.3 | 102 |
| added up | 0.13 | 0.12 |
| until it is submitted | 2.25 | 3.37 |
| Bitcoin's node takes it | 16.6 | 16.2 |
| **all stages** | 708 | 1006 |
| **the measured wait** | 705 | 1003 |
| unexplained | -2.09 (-0.3%) | -2.93 (-0.3%) |

## What the machines did

This is for the 237 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.68; 0.89 | 0.74; 0.86 | 1.80; 1.89 | 0.43; 0.78 | 1.87 |
| its threads waited for one | 0.30; 0.96 | 0.27; 0.58 | 2.03; 2.90 | 0.24; 0.98 | 0.42 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 48.0; 69.6 | 38.0; 40.0 | 62.5; 65.3 | 25.8; 50.3 | 32.2 |
| stolen by other tenants, % | 1.49; 31.0 | 2.07; 12.8 | 5.40; 22.7 | 3.28; 8.29 | 7.62 |
| waiting for a disk, % | 0.32; 0.47 | 0.39; 0.52 | 0.11; 0.12 | 0.05; 0.10 | 0.03 |
| idle, % | 50.0; 74.5 | 60.1; 66.4 | 28.2; 32.6 | 66.0; 83.0 | 60.1 |
| its disk was busy, % | 1.30; 4.24 | 3.02; 4.88 | 1.44; 1.93 | 0.34; 0.70 | 0.53 |
| it sent, MB/s | 4.36; 5.12 | 14.9; 19.9 | 5.69; 5.72 | 42.7; 103 | 5.07 |
| it received, MB/s | 8.24; 8.77 | 4.13; 5.42 | 3.62; 3.69 | 7.16; 19.0 | 15.5 |
| over its loopback, MB/s | 8.39; 9.12 | 6.90; 6.97 | 4.00; 4.06 | 8.28; 19.1 | 16.1 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 8.64 | 32.9 | 17.1; 33.4 |
| Signer | `syncing` | 69 | 1.17 | 6.92 | 2.52; 8.40 |
| Signer | `turn` | 69 | 1.22 | 363 | 63.0; 99.3 |
| Signer | `signing` | 4 | 273 | 521 | 5.70; 96.5 |
| Signer | `background_turn` | 67 | 3.77 | 359 | 29.7; 72.4 |
| Signer | `background_signing` | 67 | 553 | 1048 | 63.7; 75.5 |
| Signer | `submission` | 69 | 16.0 | 68.1 | 23.9; 32.9 |
| Replica | `admission` | 5 | 1.06 | 4.57 | 21.0; 30.7 |
| Replica | `proposal` | 1 | 26.4 | 52.7 | 59.4 |
| Replica | `votes` | 5 | 254 | 351 | 99.8; 99.9 |
| Replica | `delivery` | 5 | 1.34 | 8.70 | 2.57; 6.99 |
| Replica | `applying` | 5 | 7.88 | 21.7 | 15.4; 20.7 |
| Gateway | `intake` | 4 | 6.01 | 2630 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 487 | 700 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 11.2 | 59.9 | 24.1; 35.4 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s32 (west) | It was 182 ms after the median, and had the block 147 ms after it. *A slower machine:* % stolen, 57.5 against 0.92 |
| posted its verdict | s32 (west) | It was 63.7 ms after the median, and had the block 37.0 ms after it. *A slower machine:* % stolen, 57.5 against 0.92 |
| proved its share | s52 (asia) | It was 169 ms after the median, and had the block 144 ms after it. *A slower machine:* % stolen, 42.3 against 0.92 |
| read the activation | s52 (asia) | It was 163 ms after the median, and had the block 163 ms after it. *A slower machine:* % stolen, 42.3 against 0.93 |
| its last sweep was taken, from activation | s23 (europe) | It was 315 ms after the median. Its machine was like the others |
| answering for payouts | s52 (asia) | It was last for 446 of 2992. Its median answer took it 176 ms, against 55.8. *A slower machine:* threads that waited, 0.57 against 0.23 |
| answering for payouts | s4 (asia) | It was last for 384 of 2992. Its median answer took it 1.29 ms, against 55.8. *A slower machine:* threads that waited, 0.85 against 0.23 |
| answering for payouts | s40 (south) | It was last for 152 of 2992. Its median answer took it 0.69 ms, against 55.8. *A slower machine:* threads that waited, 0.59 against 0.23 |
| answering for sweeps | s4 (asia) | It was last for 8177 of 23665. Its median answer took it 291 ms, against 3.73. *A slower machine:* threads that waited, 0.85 against 0.23 |
| answering for sweeps | s44 (asia) | It was last for 3305 of 23665. Its median answer took it 23.9 ms, against 3.73. *A slower machine:* % stolen, 11.2 against 1.51 |
| answering for sweeps | s55 (europe) | It was last for 1976 of 23665. Its median answer took it 31.6 ms, against 3.73. *A slower machine:* threads that waited, 0.62 against 0.23 |
| the slowest 1% of requests |  | They waited 297 ms more than the typical: 178 in "earlier payouts are taken", 30.2 in "until a proposal that holds", 27.2 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 419 | 90.5 | 254 kB by b2 (west) | 141 | 69 kB by b1 (east), 0 kB by b1 (east), 1 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 192 | 208 | 39 kB by b2 (west) | -223 |  |
| 180 | 91.0 | 114 kB by b2 (west) | -95.1 |  |
| 180 | 278 | 48 kB by b2 (west) | -255 |  |
| 178 | 246 | 26 kB by b2 (west) | -223 |  |
| 176 | 105 | 37 kB by b2 (west) | -222 |  |
