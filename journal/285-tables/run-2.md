# Where the time went in the handover to epoch 1

Clocks were up to 62.1 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 706 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1815 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.65 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 260 | 251 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 260 | 103 | the 14185 s that signers computed, on their 138 processors |
| The handover, s | 284 | 258 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 2028 | 3619 | 12.2 | 634 | 1031 | 136 | 10230 | 646 |
| 5 | 2103 | 3180 | 11 | 621 | 826 | 82.7 | 24519 | 338 |
| 10 | 2057 | 3413 | 11.6 | 500 | 651 | 99.1 | 14256 | 328 |
| 15 | 2030 | 3916 | 13.2 | 542 | 655 | 67.7 | 15180 | 319 |
| 20 | 2030 | 3976 | 13.4 | 479 | 594 | 83.2 | 15114 | 318 |
| 25 | 2061 | 3988 | 13.4 | 475 | 650 | 74.0 | 14652 | 300 |
| 30 | 2029 | 3984 | 13.4 | 486 | 595 | 75.6 | 15015 | 292 |
| 35 | 2028 | 3803 | 12.8 | 496 | 641 | 66.2 | 15048 | 301 |
| 40 | 2103 | 3920 | 13.2 | 495 | 580 | 77.8 | 15081 | 361 |
| 45 | 2102 | 3902 | 13.2 | 488 | 632 | 66.0 | 14784 | 298 |
| 50 | 2031 | 3724 | 12.6 | 578 | 816 | 85.3 | 14619 | 305 |
| 55 | 2095 | 3606 | 12.2 | 491 | 760 | 72.9 | 15180 | 290 |
| 60 | 2089 | 3732 | 12.6 | 532 | 774 | 91.2 | 15345 | 325 |
| 65 | 2106 | 3784 | 12.8 | 475 | 672 | 65.9 | 15477 | 295 |
| 70 | 2031 | 3869 | 13 | 479 | 599 | 151 | 14520 | 372 |
| 75 | 2042 | 3844 | 13 | 493 | 645 | 95.4 | 15015 | 330 |
| 80 | 2032 | 3744 | 12.6 | 522 | 617 | 95.0 | 14751 | 361 |
| 85 | 2097 | 3188 | 10.8 | 626 | 1401 | 359 | 12210 | 866 |
| 90 | 2029 | 2542 | 9 | 912 | 1222 | 127 | 11319 | 889 |
| 95 | 2070 | 2748 | 9.60 | 807 | 1037 | 129 | 15345 | 757 |
| 100 | 2084 | 2236 | 7.80 | 1350 | 1735 | 177 | 15048 | 1217 |
| 105 | 2032 | 2621 | 9.20 | 800 | 1265 | 134 | 14289 | 672 |
| 110 | 2074 | 2582 | 9 | 789 | 1020 | 124 | 14751 | 549 |
| 115 | 2035 | 2650 | 9.20 | 726 | 853 | 170 | 15873 | 577 |
| 120 | 2042 | 2833 | 9.80 | 715 | 792 | 150 | 16005 | 519 |
| 125 | 2037 | 2658 | 9.20 | 761 | 977 | 194 | 16434 | 628 |
| 130 | 2038 | 2722 | 9.40 | 730 | 851 | 198 | 15873 | 534 |
| 135 | 2056 | 2787 | 9.60 | 737 | 855 | 156 | 15972 | 533 |
| 140 | 2058 | 2661 | 9.20 | 749 | 867 | 193 | 14025 | 614 |
| 145 | 2035 | 2720 | 9.40 | 740 | 831 | 135 | 15015 | 544 |
| 150 | 2046 | 2728 | 9.40 | 732 | 882 | 169 | 14883 | 584 |
| 155 | 2026 | 2781 | 9.60 | 723 | 795 | 66.8 | 14190 | 528 |
| 160 | 2037 | 2727 | 9.40 | 721 | 812 | 133 | 14520 | 523 |
| 165 | 2051 | 2779 | 9.60 | 717 | 795 | 61.1 | 12903 | 471 |
| 170 | 2033 | 2846 | 9.80 | 717 | 834 | 154 | 14817 | 612 |
| 175 | 2072 | 2712 | 9.40 | 724 | 862 | 175 | 13926 | 604 |
| 180 | 2069 | 2778 | 9.60 | 721 | 821 | 59.6 | 15345 | 467 |
| 185 | 2027 | 2671 | 9.20 | 736 | 838 | 161 | 14157 | 561 |
| 190 | 2027 | 2785 | 9.60 | 741 | 875 | 197 | 10857 | 578 |
| 195 | 2029 | 2783 | 9.60 | 748 | 846 | 150 | 15312 | 557 |
| 200 | 2047 | 2731 | 9.40 | 721 | 802 | 119 | 15180 | 506 |
| 205 | 2049 | 2724 | 9.40 | 755 | 945 | 137 | 13893 | 524 |
| 210 | 2031 | 2840 | 9.80 | 720 | 796 | 112 | 14025 | 518 |
| 215 | 2129 | 2660 | 9.20 | 741 | 841 | 148 | 14058 | 572 |
| 220 | 2042 | 2765 | 9.60 | 727 | 834 | 175 | 13596 | 582 |
| 225 | 2029 | 2727 | 9.40 | 729 | 818 | 82.7 | 13728 | 501 |
| 230 | 2069 | 2786 | 9.60 | 729 | 889 | 66.8 | 14124 | 485 |
| 235 | 2024 | 2783 | 9.60 | 731 | 813 | 137 | 14025 | 530 |
| 240 | 2030 | 2786 | 9.60 | 719 | 810 | 107 | 14982 | 487 |
| 245 | 2099 | 2722 | 9.40 | 722 | 828 | 81.6 | 14322 | 542 |
| 250 | 2031 | 2788 | 9.60 | 721 | 816 | 112 | 16137 | 493 |
| 255 | 2032 | 2721 | 9.40 | 741 | 860 | 183 | 16764 | 574 |
| 260 | 2077 | 2719 | 9.40 | 712 | 796 | 70.7 | 13885 | 481 |
| 265 | 2027 | 2907 | 10 | 702 | 790 | 104 | 301 | 491 |
| 270 | 2051 | 2699 | 9.40 | 803 | 1136 | 183 | 0 | 626 |
| 275 | 2080 | 3134 | 10.8 | 721 | 881 | 115 | 0 | 498 |
| 280 | 2045 | 3026 | 10.4 | 699 | 806 | 80.7 | 0 | 521 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.39 | 0.43 | 0.48 | 0.05 |
| posted its verdict | 100 | 1.09 | 1.11 | 1.21 | 0.10 |
| proved its share | 100 | 1.52 | 1.55 | 1.59 | 0.05 |
| read the activation | 103 | 1.85 | 1.87 | 1.94 | 0.07 |
| its last sweep was taken, from activation | 67 | 260 | 260 | 260 | 0.05 |
| the same for all coins | 3904378 | 128 | 238 | 264 | 26.7 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 345 | 345 | 0 |
| a signer has synced it | 69 | 324 | 354 | 362 | 8.80 |
| a member has answered for a payout, from the session's opening | 66 | 163 | 211 | 222 | 10.4 |
| the same for a sweep | 66 | 91.3 | 129 | 414 | 285 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 278 | 324 |
| in that one's queue, and for nonces | 2415 | 3996 |
| earlier parts, and sessions that failed | 6.47 | 0 |
| until the last part's answers are in | 484 | 573 |
| added up | 17.0 | 17.7 |
| submitted and taken | 39.5 | 41.7 |

## Single requests

These are means in ms, over the middle fifth of the 582808 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.57 | 35.1 |
| to a gateway | 37.5 | 61.0 |
| in the gateway | 5.13 | 162 |
| deferred, and sent again | 0 | 2.99 |
| to the leader that proposes it | 8.92 | 16.0 |
| admitted | 1.22 | 1.68 |
| until a proposal that holds | 26.5 | 30.5 |
| its batch waits for a block | 38.5 | 76.0 |
| notarized | 175 | 185 |
| final | 102 | 122 |
| delivered to the coordinator | 9.77 | 22.2 |
| applied | 8.81 | 19.1 |
| synced | 1.28 | 1.38 |
| earlier payouts are taken | 191 | 647 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 84.2 | 117 |
| added up | 0.13 | 0.15 |
| until it is submitted | 2.02 | 1.85 |
| Bitcoin's node takes it | 16.4 | 16.7 |
| **all stages** | 708 | 1518 |
| **the measured wait** | 706 | 1515 |
| unexplained | -2.12 (-0.3%) | -2.59 (-0.2%) |

## What the machines did

This is for the 238 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.67; 0.91 | 0.74; 0.86 | 1.68; 1.89 | 0.39; 0.83 | 2.48 |
| its threads waited for one | 0.30; 0.87 | 0.27; 0.59 | 1.59; 3.41 | 0.18; 1.22 | 1.05 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 47.6; 68.7 | 37.7; 40.3 | 57.6; 63.8 | 23.2; 52.9 | 46.3 |
| stolen by other tenants, % | 1.49; 24.5 | 2.36; 14.8 | 3.74; 26.6 | 0.82; 7.55 | 11.5 |
| waiting for a disk, % | 0.31; 0.43 | 0.37; 0.51 | 0.11; 0.12 | 0.04; 0.12 | 0.04 |
| idle, % | 50.6; 72.7 | 60.5; 66.5 | 32.3; 39.3 | 72.4; 85.3 | 42.2 |
| its disk was busy, % | 1.28; 3.34 | 2.80; 5.22 | 1.28; 1.98 | 0.20; 0.88 | 0.80 |
| it sent, MB/s | 4.35; 5.10 | 13.1; 19.6 | 5.66; 5.71 | 42.7; 103 | 5.10 |
| it received, MB/s | 8.22; 8.75 | 4.11; 4.63 | 3.62; 3.68 | 6.97; 18.6 | 15.3 |
| over its loopback, MB/s | 8.38; 9.09 | 6.83; 6.92 | 3.98; 4.02 | 8.17; 18.7 | 15.8 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 8.44 | 29.2 | 17.0; 30.2 |
| Signer | `syncing` | 69 | 1.14 | 5.36 | 2.45; 5.83 |
| Signer | `turn` | 69 | 1.19 | 377 | 63.4; 99.2 |
| Signer | `signing` | 3 | 272 | 655 | 87.8; 96.9 |
| Signer | `background_turn` | 67 | 3.65 | 341 | 29.0; 74.2 |
| Signer | `background_signing` | 67 | 545 | 1046 | 64.3; 73.6 |
| Signer | `submission` | 69 | 16.3 | 70.1 | 21.4; 32.9 |
| Replica | `admission` | 5 | 1.03 | 4.63 | 21.0; 30.8 |
| Replica | `proposal` | 1 | 26.4 | 52.3 | 59.9 |
| Replica | `votes` | 5 | 255 | 356 | 99.9; 99.9 |
| Replica | `delivery` | 5 | 1.15 | 5.79 | 2.50; 3.68 |
| Replica | `applying` | 5 | 7.78 | 21.5 | 15.3; 20.5 |
| Gateway | `intake` | 4 | 6.03 | 2551 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 489 | 899 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 10.3 | 67.4 | 19.8; 41.0 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 87.6 ms after the median, and had the block 30.8 ms after it. *A slower machine:* threads that waited, 0.17 against 0.04 |
| posted its verdict | s17 (west) | It was 123 ms after the median, and had the block 123 ms after it. *Waiting for the log* |
| proved its share | s23 (europe) | It was 74.0 ms after the median, and had the block 58.1 ms after it. *A slower machine:* % stolen, 40.2 against 0.73 |
| read the activation | s23 (europe) | It was 95.8 ms after the median, and had the block 95.8 ms after it. *A slower machine:* % stolen, 40.2 against 0.78 |
| its last sweep was taken, from activation | s51 (europe) | It was 444 ms after the median. Its machine was like the others |
| answering for payouts | s52 (asia) | It was last for 328 of 2970. Its median answer took it 175 ms, against 61.3. *A slower machine:* threads that waited, 0.52 against 0.23 |
| answering for payouts | s4 (asia) | It was last for 270 of 2970. Its median answer took it 1.11 ms, against 61.3. *A slower machine:* threads that waited, 0.82 against 0.23 |
| answering for payouts | s24 (asia) | It was last for 249 of 2970. Its median answer took it 0.64 ms, against 61.3. *The way there and back* |
| answering for sweeps | s4 (asia) | It was last for 11280 of 23665. Its median answer took it 357 ms, against 3.63. *A slower machine:* threads that waited, 0.82 against 0.23 |
| answering for sweeps | s55 (europe) | It was last for 3393 of 23665. Its median answer took it 34.7 ms, against 3.63. *A slower machine:* threads that waited, 0.65 against 0.23 |
| answering for sweeps | s44 (asia) | It was last for 1639 of 23665. Its median answer took it 11.4 ms, against 3.63. *A slower machine:* threads that waited, 0.50 against 0.23 |
| the slowest 1% of requests |  | They waited 809 ms more than the typical: 456 in "earlier payouts are taken", 156 in "in the gateway", 37.5 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 359 | 89.1 | 213 kB by b2 (west) | 80.4 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 198 | 130 | 42 kB by b2 (west) | -284 |  |
| 197 | 192 | 31 kB by b2 (west) | -220 |  |
| 194 | 130 | 40 kB by b2 (west) | -242 |  |
| 193 | 144 | 42 kB by b2 (west) | -225 |  |
| 183 | 275 | 71 kB by b2 (west) | -226 |  |
