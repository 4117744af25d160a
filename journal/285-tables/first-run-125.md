# Where the time went in the handover to epoch 1

Clocks were up to 86.7 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 86.8 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 769 | 0 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1874 | 0 | the same, without the nodes that a fault struck |
| Key generation, s | 1.65 | 0 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 62.8 | 62.3 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 62.8 | 22.4 | the 3093 s that signers computed, on their 138 processors |
| The handover, s | 101 | 78 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2056 | 3883 | 13 | 799 | 896 | 144 | 9471 |
| 5 | 2025 | 2719 | 9.60 | 737 | 884 | 90.3 | 24849 |
| 10 | 2030 | 2972 | 10.2 | 655 | 952 | 93.8 | 13596 |
| 15 | 2033 | 3239 | 11 | 610 | 988 | 107 | 15543 |
| 20 | 2044 | 3186 | 10.8 | 823 | 1457 | 79.0 | 14091 |
| 25 | 2100 | 2453 | 8.60 | 1262 | 1874 | 444 | 6237 |
| 30 | 2042 | 2764 | 9.60 | 730 | 829 | 78.7 | 16896 |
| 35 | 2083 | 2513 | 8.80 | 846 | 1038 | 175 | 12903 |
| 40 | 2082 | 2955 | 10.2 | 789 | 1119 | 122 | 16137 |
| 45 | 2061 | 2923 | 10 | 943 | 1236 | 138 | 16797 |
| 50 | 2034 | 3135 | 10.8 | 804 | 1134 | 177 | 17028 |
| 55 | 2033 | 2968 | 10.2 | 834 | 1090 | 203 | 15015 |
| 60 | 2037 | 3105 | 10.6 | 812 | 978 | 134 | 16011 |
| 65 | 2065 | 3162 | 10.8 | 740 | 901 | 170 | 727 |
| 70 | 2033 | 3353 | 11.4 | 794 | 955 | 120 | 2.40 |
| 75 | 2055 | 3282 | 11.2 | 732 | 938 | 148 | 0.40 |
| 80 | 2126 | 3289 | 11.2 | 733 | 892 | 118 | 0.40 |
| 85 | 2067 | 3079 | 10.6 | 753 | 986 | 130 | 0 |
| 90 | 2051 | 3280 | 11.2 | 741 | 902 | 164 | 0 |
| 95 | 2033 | 3129 | 10.7 | 737 | 904 | 172 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.36 | 0.39 | 0.57 | 0.18 |
| posted its verdict | 100 | 1.00 | 1.04 | 1.11 | 0.07 |
| proved its share | 100 | 1.53 | 1.56 | 1.63 | 0.07 |
| read the activation | 103 | 1.88 | 1.93 | 2.00 | 0.07 |
| its last sweep was taken, from activation | 67 | 62.4 | 62.8 | 62.9 | 0.06 |
| the same for all coins | 976522 | 32.0 | 57.4 | 79.8 | 22.4 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 314 | 347 | 347 | 0 |
| a signer has synced it | 69 | 324 | 356 | 372 | 15.8 |
| a member has answered for a payout, from the session's opening | 66 | 201 | 270 | 291 | 20.7 |
| the same for a sweep | 66 | 89.1 | 130 | 309 | 179 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 279 | 339 |
| in that one's queue, and for nonces | 1805 | 2400 |
| earlier parts, and sessions that failed | 42.5 | 2.48 |
| until the last part's answers are in | 418 | 473 |
| added up | 17.8 | 16.2 |
| submitted and taken | 54.0 | 27.6 |

## Single requests

These are means in ms, over the middle fifth of the 207059 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.25 | 0.20 |
| to a gateway | 31.2 | 34.9 |
| in the gateway | 5.01 | 249 |
| deferred, and sent again | 0 | 1.23 |
| to the leader that proposes it | 9.63 | 28.9 |
| admitted | 1.55 | 1.23 |
| until a proposal that holds | 26.7 | 45.9 |
| its batch waits for a block | 50.6 | 65.0 |
| notarized | 167 | 178 |
| final | 96.8 | 104 |
| delivered to the coordinator | 18.4 | 26.9 |
| applied | 11.8 | 13.3 |
| synced | 2.33 | 2.29 |
| earlier payouts are taken | 255 | 830 |
| until a session opens | 0 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 77.1 | 105 |
| added up | 0.21 | 0.13 |
| until it is submitted | 3.64 | 3.83 |
| Bitcoin's node takes it | 14.9 | 14.0 |
| **all stages** | 772 | 1705 |
| **the measured wait** | 770 | 1702 |
| unexplained | -2.33 (-0.3%) | -2.17 (-0.1%) |

## What the machines did

This is for the 57.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.62; 0.83 | 0.84; 0.93 | 1.41; 1.46 | 0.41; 0.66 | 1.57 |
| its threads waited for one | 0.31; 1.05 | 0.41; 0.79 | 1.19; 1.39 | 0.26; 0.66 | 0.19 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 44.2; 64.6 | 39.1; 44.1 | 52.7; 55.8 | 24.4; 41.3 | 33.1 |
| stolen by other tenants, % | 2.60; 22.6 | 3.64; 14.8 | 2.10; 12.6 | 2.46; 12.7 | 0.76 |
| waiting for a disk, % | 0.30; 0.49 | 0.40; 0.51 | 0.04; 0.08 | 0.05; 0.07 | 0.03 |
| idle, % | 50.8; 78.7 | 55.2; 65.3 | 41.9; 44.6 | 65.4; 80.2 | 66.1 |
| its disk was busy, % | 1.42; 4.45 | 3.41; 5.53 | 0.62; 12.0 | 0.28; 0.39 | 0.39 |
| it sent, MB/s | 4.55; 4.95 | 12.9; 20.5 | 5.69; 5.71 | 33.9; 102 | 5.15 |
| it received, MB/s | 8.39; 8.63 | 4.25; 4.59 | 3.65; 3.70 | 6.67; 18.6 | 15.4 |
| over its loopback, MB/s | 8.54; 8.90 | 6.87; 7.12 | 4.03; 4.08 | 6.81; 18.7 | 16.2 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 69 | 7.76 | 35.7 | 15.9; 35.4 |
| Signer | `syncing` | 69 | 1.38 | 8.73 | 3.09; 9.40 |
| Signer | `turn` | 69 | 1.42 | 717 | 59.2; 99.5 |
| Signer | `signing` | 3 | 416 | 963 | 86.2; 96.7 |
| Signer | `background_turn` | 67 | 2.88 | 264 | 25.4; 65.7 |
| Signer | `background_signing` | 67 | 442 | 1024 | 58.8; 67.6 |
| Signer | `submission` | 69 | 16.1 | 54.0 | 22.4; 31.6 |
| Replica | `admission` | 5 | 1.05 | 6.46 | 23.0; 31.0 |
| Replica | `proposal` | 1 | 26.6 | 57.4 | 57.6 |
| Replica | `votes` | 5 | 254 | 365 | 99.4; 99.6 |
| Replica | `delivery` | 5 | 1.28 | 15.9 | 3.12; 4.96 |
| Replica | `applying` | 5 | 7.52 | 29.1 | 15.5; 18.9 |
| Gateway | `intake` | 4 | 4.91 | 2856 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 498 | 841 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 7.48 | 38.2 | 16.1; 18.0 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s45, s49, s53, s57, s60, s63, s66, s69, s72, s75, s78, s81, s83, s85, s87, s89, s91, s93, s95, s96, s97, s98, s99, s100, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s102 (west) | It was 203 ms after the median, and had the block 13.2 ms after it. *More work:* processors in use, 0.63 against 0.26 |
| posted its verdict | s83 (east) | It was 115 ms after the median, and had the block 107 ms after it. *A slower machine:* % stolen, 40.1 against 1.57 |
| proved its share | s23 (europe) | It was 105 ms after the median, and had the block 86.9 ms after it. *A slower machine:* % stolen, 40.7 against 1.36 |
| read the activation | s83 (east) | It was 117 ms after the median, and had the block 117 ms after it. *A slower machine:* % stolen, 38.3 against 1.37 |
| its last sweep was taken, from activation | s37 (west) | It was 467 ms after the median. *A slower machine:* threads that waited, 0.55 against 0.24 |
| answering for payouts | s4 (asia) | It was last for 137 of 1061. Its median answer took it 225 ms, against 110. *A slower machine:* threads that waited, 0.66 against 0.16 |
| answering for payouts | s44 (asia) | It was last for 129 of 1061. Its median answer took it 268 ms, against 110. Its machine was like the others |
| answering for payouts | s48 (asia) | It was last for 79 of 1061. Its median answer took it 0.91 ms, against 110. *The way there and back* |
| answering for sweeps | s15 (south) | It was last for 1150 of 5930. Its median answer took it 12.9 ms, against 2.82. *A slower machine:* % stolen, 14.1 against 2.18 |
| answering for sweeps | s4 (asia) | It was last for 939 of 5930. Its median answer took it 76.0 ms, against 2.82. *A slower machine:* threads that waited, 0.66 against 0.16 |
| answering for sweeps | s28 (europe) | It was last for 852 of 5930. Its median answer took it 29.8 ms, against 2.82. *A slower machine:* threads that waited, 0.40 against 0.16 |
| the slowest 1% of requests |  | They waited 933 ms more than the typical: 575 in "earlier payouts are taken", 244 in "in the gateway", 28.2 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 444 | 24.8 | 216 kB by b2 (west) | 165 | 2 kB by b1 (east), 0 kB by b1 (east), 1 kB by b1 (east), 0 kB by b1 (east), 1 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 203 | 54.9 | 89 kB by b2 (west) | -224 |  |
| 190 | 25.3 | 95 kB by b2 (west) | -98.0 |  |
| 189 | 55.2 | 93 kB by b2 (west) | -222 |  |
| 185 | 58.3 | 100 kB by b2 (west) | -231 |  |
| 177 | 51.0 | 22 kB by b2 (west) | -221 |  |
