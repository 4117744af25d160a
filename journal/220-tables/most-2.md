# Where the time went in the handover to epoch 1

Clocks were up to 61.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 565 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 855 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.66 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.6 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.6 | 11.5 | the 2402 s that signers computed, on their 208 processors |
| The handover, s | 59.8 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 440 | 442 | 7.40 | 444 | 571 | 85.5 | 5907 |
| 5 | 54.4 | 55 | 6.40 | 512 | 641 | 201 | 22506 |
| 10 | 236 | 176 | 6.40 | 661 | 851 | 130 | 14388 |
| 15 | 63 | 94.8 | 6 | 662 | 821 | 103 | 14256 |
| 20 | 34 | 59.6 | 5.20 | 656 | 790 | 108 | 21153 |
| 25 | 33 | 33.4 | 6.60 | 658 | 804 | 186 | 17028 |
| 30 | 40.2 | 39.4 | 6.20 | 640 | 756 | 127 | 2444 |
| 35 | 29.4 | 31.4 | 6.40 | 620 | 728 | 117 | 0 |
| 40 | 43.8 | 42 | 6.60 | 610 | 737 | 167 | 0.80 |
| 45 | 31.6 | 31.8 | 6.40 | 605 | 704 | 133 | 2.60 |
| 50 | 67 | 65.8 | 6.60 | 616 | 769 | 168 | 0 |
| 55 | 38.8 | 40.5 | 6.23 | 629 | 750 | 144 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 128 | 0.22 | 0.25 | 0.34 | 0.09 |
| posted its verdict | 128 | 0.87 | 0.93 | 1.16 | 0.22 |
| proved its share | 128 | 1.50 | 1.55 | 1.64 | 0.09 |
| read the activation | 131 | 1.87 | 1.91 | 2.02 | 0.11 |
| its last sweep was taken, from activation | 102 | 28.3 | 28.6 | 28.8 | 0.15 |
| the same for all coins | 488429 | 16.3 | 26.3 | 45.5 | 19.2 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 315 | 346 | 346 | 0 |
| a signer has synced it | 104 | 329 | 354 | 371 | 16.8 |
| a member has answered for a payout, from the session's opening | 85 | 77.5 | 112 | 124 | 11.2 |
| the same for a sweep | 85 | 139 | 188 | 312 | 124 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 276 | 345 |
| in that one's queue, and for nonces | 1063 | 912 |
| earlier parts, and sessions that failed | 85.4 | 4.27 |
| until the last part's answers are in | 471 | 328 |
| added up | 30.0 | 19.4 |
| submitted and taken | 50.8 | 46.7 |

## Single requests

These are means in ms, over the middle fifth of the 5549 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.39 | 0.41 |
| to a gateway | 26.7 | 40.0 |
| in the gateway | 0.29 | 3.72 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 6.50 | 29.2 |
| admitted | 1.27 | 1.12 |
| until a proposal that holds | 33.0 | 46.6 |
| its batch waits for a block | 23.6 | 121 |
| notarized | 156 | 185 |
| final | 91.4 | 103 |
| delivered to the coordinator | 9.77 | 10.8 |
| applied | 5.14 | 4.15 |
| synced | 1.48 | 3.11 |
| earlier payouts are taken | 50.1 | 82.0 |
| until a session opens | 0.18 | 0.07 |
| sessions that did not finish first | 0.07 | 0 |
| until the answers are in | 141 | 167 |
| added up | 0.13 | 0.20 |
| until it is submitted | 2.33 | 2.58 |
| Bitcoin's node takes it | 14.9 | 15.8 |
| **all stages** | 564 | 816 |
| **the measured wait** | 561 | 813 |
| unexplained | -2.76 (-0.5%) | -2.96 (-0.4%) |

## What the machines did

This is for the 26.3 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.79; 0.89 | 0.55; 0.58 | 0.34; 0.36 | 0.56; 0.73 | 0.54 |
| its threads waited for one | 0.36; 1.27 | 0.32; 0.88 | 0.03; 0.05 | 0.32; 1.39 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.2; 60.2 | 36.7; 38.9 | 13.1; 14.1 | 29.1; 40.2 | 10.6 |
| stolen by other tenants, % | 1.95; 52.5 | 3.53; 36.1 | 0.71; 3.53 | 1.18; 45.5 | 2.01 |
| waiting for a disk, % | 0.15; 0.27 | 0.29; 0.70 | 0; 0 | 0.05; 0.07 | 0.05 |
| idle, % | 42.8; 85.8 | 58.0; 64.5 | 85.6; 86.7 | 68.3; 87.9 | 87.3 |
| its disk was busy, % | 0.76; 5.90 | 2.57; 9.59 | 0.01; 0.03 | 0.18; 1.20 | 0.58 |
| it sent, MB/s | 5.11; 5.77 | 3.18; 4.56 | 0.32; 0.39 | 85.4; 92.9 | 0.44 |
| it received, MB/s | 8.41; 9.01 | 1.14; 1.18 | 0.51; 0.65 | 5.22; 10.5 | 4.22 |
| over its loopback, MB/s | 8.54; 9.14 | 1.82; 1.95 | 0.58; 0.72 | 5.40; 10.5 | 4.32 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 104 | 4.74 | 24.9 | 7.47; 25.9 |
| Signer | `syncing` | 104 | 1.15 | 13.0 | 2.01; 12.6 |
| Signer | `turn` | 104 | 0.91 | 148 | 15.2; 53.4 |
| Signer | `signing` | 3 | 211 | 318 | 26.7; 62.1 |
| Signer | `background_turn` | 102 | 8.55 | 258 | 51.3; 67.8 |
| Signer | `background_signing` | 102 | 459 | 1097 | 46.4; 68.8 |
| Signer | `submission` | 104 | 17.8 | 165 | 15.1; 41.2 |
| Replica | `admission` | 5 | 0.53 | 14.6 | 7.20; 14.9 |
| Replica | `proposal` | 1 | 32.3 | 68.1 | 57.1 |
| Replica | `votes` | 5 | 252 | 321 | 99.6; 99.8 |
| Replica | `delivery` | 5 | 0.93 | 30.0 | 1.51; 11.0 |
| Replica | `applying` | 5 | 4.42 | 21.2 | 7.15; 10.9 |
| Gateway | `intake` | 4 | 0.26 | 653 | 3.89; 7.62 |
| Gateway | `decision` | 4 | 443 | 1624 | 99.8; 99.9 |
| Gateway | `applying` | 4 | 3.46 | 26.5 | 5.32; 5.67 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101, s106, s111, s116, s121, s126, s129 | *A fault.* They read no block for over 3 s |
| posted its dealing | s44 (asia) | It was 125 ms after the median, and had the block 89.3 ms after it. *A slower machine:* % stolen, 52.7 against 0.86 |
| posted its verdict | s21 (east) | It was 290 ms after the median, and had the block 206 ms after it. *A slower machine:* % stolen, 60.1 against 0.83 |
| proved its share | s94 (asia) | It was 134 ms after the median, and had the block 127 ms after it. *A slower machine:* % stolen, 58.4 against 0.87 |
| read the activation | s82 (west) | It was 153 ms after the median, and had the block 153 ms after it. *A slower machine:* % stolen, 41.8 against 0.88 |
| its last sweep was taken, from activation | s50 (south) | It was 513 ms after the median. *A slower machine:* % stolen, 13.0 against 1.86 |
| answering for payouts | s50 (south) | It was last for 34 of 383. Its median answer took it 0.41 ms, against 0.89. *A slower machine:* % stolen, 17.7 against 1.98 |
| answering for payouts | s65 (south) | It was last for 32 of 383. Its median answer took it 0.33 ms, against 0.89. *A slower machine:* % stolen, 16.2 against 1.98 |
| answering for payouts | s69 (asia) | It was last for 30 of 383. Its median answer took it 80.5 ms, against 0.89. *A slower machine:* % stolen, 51.1 against 1.98 |
| answering for sweeps | s19 (asia) | It was last for 140 of 2972. Its median answer took it 28.1 ms, against 7.94. *A slower machine:* % stolen, 18.4 against 1.98 |
| answering for sweeps | s83 (europe) | It was last for 132 of 2972. Its median answer took it 31.0 ms, against 7.94. *A slower machine:* % stolen, 32.3 against 1.98 |
| answering for sweeps | s6 (east) | It was last for 115 of 2972. Its median answer took it 7.15 ms, against 7.94. *The way there and back* |
| the slowest 1% of requests |  | They waited 252 ms more than the typical: 97.8 in "its batch waits for a block", 31.9 in "earlier payouts are taken", 28.2 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 201 | 9.37 | 10 kB by b2 (west) | 48.8 | 0 kB by b1 (east) |
| 186 | 27.8 | 1 kB by b2 (west) | -231 |  |
| 173 | 28.0 | 1 kB by b2 (west) | -220 |  |
| 168 | 52.4 | 9 kB by b2 (west) | -231 |  |
| 167 | 40.5 | 0 kB by b2 (west) | -250 |  |
| 151 | 41.4 | 15 kB by b2 (west) | -219 |  |
