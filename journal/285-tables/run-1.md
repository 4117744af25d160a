# Where the time went in the handover to epoch 1

Clocks were up to 45.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 697 | 245 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1923 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.41 | 0.89 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 262 | 251 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 262 | 103 | the 14271 s that signers computed, on their 138 processors |
| The handover, s | 285 | 258 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 2063 | 3251 | 11 | 725 | 867 | 132 | 12309 | 413 |
| 5 | 2030 | 2920 | 10.2 | 652 | 838 | 78.7 | 22341 | 354 |
| 10 | 2033 | 3850 | 13 | 470 | 620 | 69.5 | 15675 | 333 |
| 15 | 2169 | 3728 | 12.6 | 539 | 657 | 72.9 | 14883 | 358 |
| 20 | 2046 | 4109 | 13.8 | 457 | 543 | 73.4 | 15312 | 320 |
| 25 | 2057 | 4122 | 13.8 | 470 | 579 | 75.3 | 15147 | 300 |
| 30 | 2046 | 3692 | 12.4 | 509 | 722 | 71.2 | 14520 | 298 |
| 35 | 2081 | 3917 | 13.2 | 456 | 617 | 74.8 | 15015 | 290 |
| 40 | 2030 | 3877 | 13 | 490 | 611 | 66.9 | 15081 | 302 |
| 45 | 2071 | 3988 | 13.4 | 473 | 625 | 71.9 | 14751 | 333 |
| 50 | 2026 | 4065 | 13.6 | 480 | 594 | 68.9 | 15081 | 311 |
| 55 | 2082 | 3990 | 13.4 | 465 | 587 | 60.2 | 14751 | 280 |
| 60 | 2034 | 3684 | 12.4 | 536 | 691 | 69.8 | 14949 | 280 |
| 65 | 2032 | 3793 | 12.8 | 483 | 606 | 91.4 | 15015 | 296 |
| 70 | 2032 | 3752 | 12.6 | 527 | 700 | 65.4 | 14883 | 281 |
| 75 | 2046 | 3788 | 12.8 | 472 | 617 | 73.2 | 15477 | 289 |
| 80 | 2038 | 3815 | 12.8 | 492 | 603 | 111 | 15180 | 306 |
| 85 | 2110 | 3103 | 10.6 | 664 | 934 | 373 | 11748 | 705 |
| 90 | 2093 | 2717 | 9.40 | 716 | 835 | 144 | 11319 | 531 |
| 95 | 2045 | 2784 | 9.60 | 726 | 833 | 111 | 15840 | 490 |
| 100 | 2043 | 2844 | 9.80 | 720 | 801 | 123 | 14751 | 512 |
| 105 | 2046 | 2770 | 9.60 | 729 | 870 | 173 | 14520 | 574 |
| 110 | 2051 | 2726 | 9.40 | 726 | 836 | 137 | 12870 | 510 |
| 115 | 2038 | 2780 | 9.60 | 718 | 799 | 160 | 14982 | 523 |
| 120 | 2042 | 2788 | 9.60 | 721 | 819 | 61.6 | 14157 | 477 |
| 125 | 2028 | 2721 | 9.40 | 722 | 835 | 195 | 14454 | 589 |
| 130 | 2056 | 2787 | 9.60 | 720 | 809 | 116 | 14619 | 535 |
| 135 | 2104 | 2782 | 9.60 | 721 | 802 | 178 | 14091 | 586 |
| 140 | 2116 | 2771 | 9.60 | 732 | 820 | 87.5 | 15675 | 520 |
| 145 | 2044 | 2721 | 9.40 | 723 | 820 | 171 | 14289 | 567 |
| 150 | 2032 | 2782 | 9.60 | 725 | 871 | 140 | 14157 | 522 |
| 155 | 2030 | 2787 | 9.60 | 716 | 794 | 115 | 16401 | 537 |
| 160 | 2064 | 2785 | 9.60 | 730 | 854 | 94.1 | 16533 | 478 |
| 165 | 2168 | 2707 | 9.40 | 730 | 844 | 110 | 12111 | 494 |
| 170 | 2026 | 2785 | 9.60 | 724 | 823 | 176 | 15279 | 579 |
| 175 | 2118 | 2719 | 9.40 | 718 | 795 | 105 | 15411 | 499 |
| 180 | 2029 | 2786 | 9.60 | 732 | 895 | 172 | 15312 | 616 |
| 185 | 2030 | 2717 | 9.40 | 727 | 853 | 183 | 15972 | 547 |
| 190 | 2066 | 2543 | 8.80 | 827 | 1728 | 183 | 11220 | 605 |
| 195 | 2035 | 2278 | 8 | 995 | 1920 | 130 | 7524 | 1603 |
| 200 | 2041 | 2701 | 9.40 | 730 | 904 | 135 | 10461 | 512 |
| 205 | 2048 | 2793 | 9.60 | 705 | 788 | 145 | 15081 | 531 |
| 210 | 2092 | 2832 | 9.80 | 711 | 807 | 130 | 13662 | 518 |
| 215 | 2088 | 2774 | 9.60 | 719 | 829 | 156 | 11682 | 570 |
| 220 | 2031 | 2790 | 9.60 | 723 | 812 | 128 | 17028 | 515 |
| 225 | 2036 | 2843 | 9.80 | 711 | 839 | 174 | 17061 | 578 |
| 230 | 2083 | 2793 | 9.60 | 718 | 818 | 137 | 16269 | 532 |
| 235 | 2133 | 2776 | 9.60 | 708 | 787 | 107 | 16599 | 495 |
| 240 | 2027 | 2842 | 9.80 | 730 | 827 | 137 | 15873 | 556 |
| 245 | 2031 | 2789 | 9.60 | 717 | 789 | 148 | 17193 | 559 |
| 250 | 2071 | 2785 | 9.60 | 710 | 792 | 120 | 15840 | 499 |
| 255 | 2028 | 2672 | 9.20 | 732 | 1322 | 145 | 15114 | 534 |
| 260 | 2031 | 2527 | 8.80 | 738 | 1114 | 178 | 12560 | 578 |
| 265 | 2036 | 2911 | 10 | 700 | 788 | 168 | 2850 | 470 |
| 270 | 2097 | 2853 | 9.80 | 702 | 797 | 126 | 0 | 499 |
| 275 | 2037 | 2968 | 10.2 | 691 | 768 | 57.0 | 0 | 530 |
| 280 | 2038 | 2891 | 9.92 | 703 | 782 | 151 | 0 | 521 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.35 | 0.38 | 0.41 | 0.03 |
| posted its verdict | 100 | 0.96 | 1.01 | 1.05 | 0.05 |
| proved its share | 100 | 1.31 | 1.36 | 1.38 | 0.02 |
| read the activation | 103 | 1.59 | 1.64 | 1.66 | 0.03 |
| its last sweep was taken, from activation | 67 | 261 | 262 | 262 | 0.12 |
| the same for all coins | 3904388 | 131 | 239 | 266 | 26.5 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 313 | 347 | 347 | 0 |
| a signer has synced it | 69 | 324 | 357 | 367 | 10.1 |
| a member has answered for a payout, from the session's opening | 66 | 169 | 211 | 219 | 7.12 |
| the same for a sweep | 66 | 92.1 | 131 | 362 | 231 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 277 | 328 |
| in that one's queue, and for nonces | 2517 | 1719 |
| earlier parts, and sessions that failed | 5.37 | 0 |
| until the last part's answers are in | 495 | 398 |
| added up | 18.1 | 17.6 |
| submitted and taken | 33.0 | 27.7 |

## Single requests

These are means in ms, over the middle fifth of the 587094 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.40 | 3.55 |
| to a gateway | 35.9 | 44.2 |
| in the gateway | 4.63 | 26.7 |
| deferred, and sent again | 0 | 15.6 |
| to the leader that proposes it | 8.15 | 122 |
| admitted | 1.13 | 1.32 |
| until a proposal that holds | 25.7 | 28.4 |
| its batch waits for a block | 35.8 | 79.2 |
| notarized | 176 | 179 |
| final | 102 | 104 |
| delivered to the coordinator | 7.78 | 19.1 |
| applied | 8.37 | 8.02 |
| synced | 1.20 | 1.16 |
| earlier payouts are taken | 189 | 713 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 85.3 | 113 |
| added up | 0.12 | 0.11 |
| until it is submitted | 1.89 | 1.71 |
| Bitcoin's node takes it | 14.9 | 14.3 |
| **all stages** | 698 | 1475 |
| **the measured wait** | 697 | 1473 |
| unexplained | -1.60 (-0.2%) | -1.61 (-0.1%) |

## What the machines did

This is for the 239 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.67; 0.90 | 0.72; 0.87 | 1.74; 1.89 | 0.41; 0.64 | 2.06 |
| its threads waited for one | 0.31; 0.91 | 0.25; 0.65 | 1.57; 2.70 | 0.22; 0.58 | 0.51 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 47.0; 67.6 | 37.1; 40.1 | 62.0; 63.6 | 23.0; 42.7 | 41.2 |
| stolen by other tenants, % | 1.48; 16.5 | 2.37; 16.3 | 2.30; 15.6 | 0.95; 4.92 | 5.02 |
| waiting for a disk, % | 0.32; 0.42 | 0.41; 0.51 | 0.10; 0.11 | 0.05; 0.09 | 0.03 |
| idle, % | 50.2; 80.5 | 60.7; 62.4 | 34.2; 39.2 | 70.4; 78.4 | 53.8 |
| its disk was busy, % | 1.32; 2.35 | 2.96; 5.38 | 1.29; 4.93 | 0.25; 0.51 | 0.50 |
| it sent, MB/s | 4.34; 5.05 | 13.4; 19.7 | 5.69; 5.71 | 42.6; 102 | 5.09 |
| it received, MB/s | 8.16; 8.65 | 4.13; 4.60 | 3.62; 3.68 | 7.11; 18.8 | 15.3 |
| over its loopback, MB/s | 8.31; 9.00 | 6.89; 6.96 | 4.00; 4.07 | 8.25; 19.0 | 16.0 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 8.46 | 28.4 | 16.9; 30.2 |
| Signer | `syncing` | 69 | 1.15 | 5.44 | 2.54; 4.81 |
| Signer | `turn` | 69 | 1.20 | 351 | 63.6; 99.1 |
| Signer | `signing` | 3 | 268 | 566 | 89.2; 96.7 |
| Signer | `background_turn` | 67 | 3.86 | 344 | 29.3; 66.8 |
| Signer | `background_signing` | 67 | 528 | 1902 | 63.8; 72.9 |
| Signer | `submission` | 69 | 15.4 | 53.5 | 22.1; 26.6 |
| Replica | `admission` | 5 | 1.05 | 4.38 | 20.7; 32.1 |
| Replica | `proposal` | 1 | 26.3 | 52.4 | 60.3 |
| Replica | `votes` | 5 | 255 | 355 | 99.9; 99.9 |
| Replica | `delivery` | 5 | 1.19 | 6.11 | 2.39; 3.88 |
| Replica | `applying` | 5 | 8.00 | 21.4 | 15.0; 21.2 |
| Gateway | `intake` | 4 | 5.54 | 2635 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 491 | 836 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 9.55 | 45.3 | 20.5; 30.6 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s40 (south) | It was 61.0 ms after the median, and had the block 50.8 ms after it. *A slower machine:* % stolen, 11.9 against 0.46 |
| posted its verdict | s16 (east) | It was 87.8 ms after the median, and had the block 78.8 ms after it. *A slower machine:* % stolen, 37.2 against 0.49 |
| proved its share | s78 (east) | It was 74.3 ms after the median, and had the block 66.0 ms after it. *A slower machine:* % stolen, 34.0 against 0.49 |
| read the activation | s40 (south) | It was 69.7 ms after the median, and had the block 69.7 ms after it. *A slower machine:* % stolen, 15.7 against 0.61 |
| its last sweep was taken, from activation | s84 (west) | It was 461 ms after the median. Its machine was like the others |
| answering for payouts | s4 (asia) | It was last for 468 of 2997. Its median answer took it 1.10 ms, against 57.2. *A slower machine:* threads that waited, 0.76 against 0.24 |
| answering for payouts | s52 (asia) | It was last for 363 of 2997. Its median answer took it 172 ms, against 57.2. Its machine was like the others |
| answering for payouts | s39 (asia) | It was last for 181 of 2997. Its median answer took it 172 ms, against 57.2. Its machine was like the others |
| answering for sweeps | s4 (asia) | It was last for 6080 of 23665. Its median answer took it 125 ms, against 3.80. *A slower machine:* threads that waited, 0.76 against 0.24 |
| answering for sweeps | s55 (europe) | It was last for 4968 of 23665. Its median answer took it 70.7 ms, against 3.80. *A slower machine:* threads that waited, 0.68 against 0.24 |
| answering for sweeps | s17 (west) | It was last for 1637 of 23665. Its median answer took it 11.0 ms, against 3.80. *A slower machine:* threads that waited, 0.61 against 0.24 |
| the slowest 1% of requests |  | They waited 776 ms more than the typical: 524 in "earlier payouts are taken", 114 in "to the leader that proposes it", 43.4 in "its batch waits for a block" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 373 | 89.0 | 187 kB by b2 (west) | 92.1 | 0 kB by b1 (east), 2 kB by b1 (east), 1 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 195 | 129 | 39 kB by b2 (west) | -222 |  |
| 184 | 89.3 | 98 kB by b2 (west) | -93.3 |  |
| 183 | 194 | 59 kB by b2 (west) | -231 |  |
| 183 | 185 | 71 kB by b2 (west) | -227 |  |
| 178 | 135 | 72 kB by b2 (west) | -228 |  |
