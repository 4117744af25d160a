# Where the time went in the handover to epoch 1

Clocks were up to 92.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 839 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 6885 | 0 | the same, without the nodes that a fault struck |
| Key generation, s | 2.00 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 66.2 | 62.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 66.2 | 21.8 | the 3003 s that signers computed, on their 138 processors |
| The handover, s | 101 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2045 | 3884 | 13 | 772 | 886 | 238 | 7821 |
| 5 | 2052 | 3095 | 10.8 | 689 | 1035 | 124 | 26037 |
| 10 | 2032 | 2910 | 10 | 655 | 1056 | 126 | 13233 |
| 15 | 2030 | 3439 | 11.6 | 579 | 875 | 99.7 | 15312 |
| 20 | 2040 | 3400 | 11.6 | 700 | 3429 | 90.5 | 14982 |
| 25 | 2032 | 742 | 2.60 | 3531 | 6885 | 463 | 3597 |
| 30 | 2058 | 2742 | 9.60 | 2755 | 6149 | 191 | 16764 |
| 35 | 2032 | 2277 | 8 | 2367 | 3996 | 120 | 14058 |
| 40 | 2032 | 3108 | 11 | 1315 | 2971 | 219 | 15873 |
| 45 | 2033 | 2592 | 9 | 1004 | 1325 | 164 | 15114 |
| 50 | 2035 | 2656 | 9.20 | 937 | 1099 | 172 | 13563 |
| 55 | 2068 | 2707 | 9.40 | 788 | 906 | 138 | 14883 |
| 60 | 2028 | 2604 | 9 | 872 | 1151 | 111 | 14289 |
| 65 | 2041 | 2633 | 9.20 | 785 | 975 | 130 | 9773 |
| 70 | 2035 | 3087 | 10.6 | 814 | 979 | 106 | 2.20 |
| 75 | 2028 | 2926 | 10 | 864 | 1116 | 175 | 0.40 |
| 80 | 2030 | 3111 | 10.6 | 798 | 991 | 144 | 0.20 |
| 85 | 2044 | 3275 | 11.2 | 768 | 970 | 167 | 0 |
| 90 | 2032 | 2972 | 10.2 | 785 | 1034 | 107 | 0 |
| 95 | 2028 | 3012 | 10.4 | 779 | 1037 | 156 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.35 | 0.49 | 0.53 | 0.04 |
| posted its verdict | 100 | 1.12 | 1.19 | 1.30 | 0.11 |
| proved its share | 100 | 1.77 | 1.86 | 1.89 | 0.03 |
| read the activation | 103 | 2.40 | 2.44 | 2.50 | 0.07 |
| its last sweep was taken, from activation | 67 | 65.7 | 66.2 | 66.3 | 0.08 |
| the same for all coins | 976511 | 32.9 | 59.4 | 81.3 | 21.9 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 330 | 358 | 358 | 0 |
| a signer has synced it | 69 | 340 | 371 | 394 | 23.4 |
| a member has answered for a payout, from the session's opening | 66 | 215 | 289 | 316 | 26.5 |
| the same for a sweep | 66 | 82.8 | 123 | 352 | 229 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 323 | 350 |
| in that one's queue, and for nonces | 1931 | 4408 |
| earlier parts, and sessions that failed | 45.3 | 0.65 |
| until the last part's answers are in | 448 | 628 |
| added up | 15.6 | 15.6 |
| submitted and taken | 39.2 | 29.3 |

## Single requests

These are means in ms, over the middle fifth of the 205689 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.26 | 909 |
| to a gateway | 29.4 | 262 |
| in the gateway | 4.93 | 1240 |
| deferred, and sent again | 0 | 617 |
| to the leader that proposes it | 11.4 | 1283 |
| admitted | 2.08 | 2.29 |
| until a proposal that holds | 27.8 | 26.3 |
| its batch waits for a block | 52.4 | 60.4 |
| notarized | 180 | 196 |
| final | 116 | 132 |
| delivered to the coordinator | 20.3 | 25.9 |
| applied | 11.4 | 18.1 |
| synced | 2.18 | 2.99 |
| earlier payouts are taken | 287 | 576 |
| until a session opens | 0 | 0.04 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 78.4 | 97.1 |
| added up | 0.17 | 0.26 |
| until it is submitted | 2.95 | 9.46 |
| Bitcoin's node takes it | 14.6 | 14.2 |
| **all stages** | 840 | 5472 |
| **the measured wait** | 841 | 5470 |
| unexplained | 0.54 (0.1%) | -1.94 (-0.0%) |

## What the machines did

This is for the 59.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.56; 0.78 | 0.88; 0.96 | 1.35; 1.48 | 0.32; 0.66 | 1.55 |
| its threads waited for one | 0.25; 1.01 | 0.52; 2.06 | 1.14; 1.49 | 0.20; 0.57 | 0.20 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 40.3; 58.4 | 39.6; 43.1 | 50.7; 54.6 | 18.6; 40.6 | 24.5 |
| stolen by other tenants, % | 1.56; 21.0 | 4.43; 49.0 | 3.49; 19.5 | 2.47; 11.1 | 0.76 |
| waiting for a disk, % | 0.28; 0.50 | 0.46; 0.71 | 0.06; 0.07 | 0.04; 0.07 | 0.02 |
| idle, % | 57.0; 73.9 | 53.0; 64.1 | 40.6; 45.8 | 70.2; 81.4 | 74.7 |
| its disk was busy, % | 1.22; 3.07 | 4.02; 14.8 | 0.70; 0.80 | 0.27; 0.52 | 0.36 |
| it sent, MB/s | 4.31; 4.74 | 11.5; 21.2 | 5.68; 5.71 | 31.2; 101 | 5.46 |
| it received, MB/s | 8.09; 8.36 | 4.16; 4.58 | 3.68; 3.71 | 6.27; 16.3 | 15.5 |
| over its loopback, MB/s | 8.23; 8.63 | 6.65; 6.86 | 4.06; 4.07 | 6.41; 16.4 | 16.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 7.10 | 37.0 | 13.9; 28.4 |
| Signer | `syncing` | 69 | 1.27 | 7.37 | 2.54; 5.76 |
| Signer | `turn` | 69 | 11.2 | 2887 | 54.9; 97.2 |
| Signer | `signing` | 7 | 419 | 3062 | 14.0; 93.1 |
| Signer | `background_turn` | 67 | 2.55 | 264 | 21.4; 56.9 |
| Signer | `background_signing` | 67 | 474 | 1156 | 59.0; 68.7 |
| Signer | `submission` | 69 | 15.6 | 51.9 | 20.4; 27.3 |
| Replica | `admission` | 5 | 1.44 | 34.7 | 24.5; 50.2 |
| Replica | `proposal` | 1 | 28.0 | 195 | 61.5 |
| Replica | `votes` | 5 | 272 | 464 | 99.1; 99.6 |
| Replica | `delivery` | 5 | 1.72 | 41.8 | 4.11; 15.6 |
| Replica | `applying` | 5 | 8.53 | 72.2 | 16.7; 33.3 |
| Gateway | `intake` | 4 | 5.77 | 2683 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 512 | 3001 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 7.38 | 38.3 | 14.5; 18.0 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s102 (west) | It was 180 ms after the median, and had the block 18.9 ms after it. *A slower machine:* threads that waited, 0.84 against 0.04 |
| posted its verdict | s83 (east) | It was 177 ms after the median, and had the block 147 ms after it. *A slower machine:* % stolen, 45.0 against 1.45 |
| proved its share | s13 (europe) | It was 117 ms after the median, and had the block 112 ms after it. *A slower machine:* % stolen, 30.9 against 1.47 |
| read the activation | s30 (south) | It was 102 ms after the median, and had the block 102 ms after it. *A slower machine:* % stolen, 47.1 against 1.57 |
| its last sweep was taken, from activation | s43 (europe) | It was 605 ms after the median. Its machine was like the others |
| answering for payouts | s22 (west) | It was last for 199 of 995. Its median answer took it 242 ms, against 69.6. *A slower machine:* % stolen, 32.7 against 1.41 |
| answering for payouts | s4 (asia) | It was last for 135 of 995. Its median answer took it 221 ms, against 69.6. *A slower machine:* % stolen, 11.5 against 1.41 |
| answering for payouts | s29 (asia) | It was last for 128 of 995. Its median answer took it 88.8 ms, against 69.6. Its machine was like the others |
| answering for sweeps | s4 (asia) | It was last for 2105 of 5930. Its median answer took it 234 ms, against 2.52. *A slower machine:* % stolen, 11.5 against 1.41 |
| answering for sweeps | s22 (west) | It was last for 901 of 5930. Its median answer took it 11.1 ms, against 2.52. *A slower machine:* % stolen, 32.7 against 1.41 |
| answering for sweeps | s38 (europe) | It was last for 398 of 5930. Its median answer took it 12.8 ms, against 2.52. *A slower machine:* % stolen, 11.4 against 1.41 |
| the slowest 1% of requests |  | They waited 4629 ms more than the typical: 1272 in "to the leader that proposes it", 1235 in "in the gateway", 908 in "in the client" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 463 | 25.5 | 353 kB by b2 (west) | 163 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 238 | 0.63 | 201 kB by b1 (east) | -178 |  |
| 219 | 42.4 | 20 kB by b2 (west) | -302 |  |
| 218 | 25.9 | 86 kB by b2 (west) | -96.0 |  |
| 198 | 3.18 | 85 kB by b1 (east) | -161 |  |
| 191 | 32.3 | 48 kB by b2 (west) | -245 |  |
