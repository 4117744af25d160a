# Where the time went in the handover to epoch 1

Clocks were up to 63.3 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 585 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 968 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.51 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.9 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.9 | 11.4 | the 2366 s that signers computed, on their 208 processors |
| The handover, s | 60.0 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 430 | 430 | 6.80 | 474 | 723 | 228 | 8613 |
| 5 | 51 | 48 | 6.80 | 443 | 655 | 336 | 20724 |
| 10 | 267 | 207 | 5.80 | 718 | 853 | 488 | 13200 |
| 15 | 61.2 | 123 | 6 | 654 | 804 | 173 | 16962 |
| 20 | 53.6 | 41.2 | 6.60 | 655 | 768 | 135 | 20625 |
| 25 | 31 | 42.6 | 6.60 | 641 | 769 | 145 | 17014 |
| 30 | 49.6 | 51 | 6.80 | 612 | 740 | 169 | 544 |
| 35 | 46.8 | 29.8 | 6.60 | 591 | 681 | 81.5 | 0 |
| 40 | 42.8 | 46.4 | 6.60 | 624 | 732 | 126 | 1.60 |
| 45 | 61 | 74 | 7 | 650 | 747 | 161 | 1 |
| 50 | 30.6 | 28.8 | 6 | 620 | 968 | 200 | 0 |
| 55 | 55.6 | 54.4 | 6.65 | 617 | 731 | 151 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 128 | 0.25 | 0.27 | 0.38 | 0.12 |
| posted its verdict | 128 | 0.91 | 0.95 | 1.02 | 0.07 |
| proved its share | 128 | 1.37 | 1.39 | 1.47 | 0.08 |
| read the activation | 131 | 1.73 | 1.74 | 1.83 | 0.09 |
| its last sweep was taken, from activation | 102 | 27.6 | 27.9 | 28.1 | 0.16 |
| the same for all coins | 488422 | 15.8 | 25.6 | 45.9 | 20.3 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 313 | 343 | 343 | 0 |
| a signer has synced it | 104 | 324 | 350 | 362 | 12.1 |
| a member has answered for a payout, from the session's opening | 85 | 77.4 | 115 | 121 | 6.59 |
| the same for a sweep | 85 | 139 | 183 | 320 | 138 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 273 | 337 |
| in that one's queue, and for nonces | 1010 | 1004 |
| earlier parts, and sessions that failed | 66.8 | 4.47 |
| until the last part's answers are in | 454 | 319 |
| added up | 26.8 | 17.9 |
| submitted and taken | 34.2 | 29.4 |

## Single requests

These are means in ms, over the middle fifth of the 5899 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.37 | 0.41 |
| to a gateway | 30.4 | 32.1 |
| in the gateway | 0.45 | 0.28 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 10.4 | 10.7 |
| admitted | 0.90 | 0.99 |
| until a proposal that holds | 39.6 | 61.8 |
| its batch waits for a block | 23.1 | 111 |
| notarized | 163 | 184 |
| final | 96.8 | 157 |
| delivered to the coordinator | 4.00 | 23.5 |
| applied | 5.38 | 8.87 |
| synced | 1.13 | 2.16 |
| earlier payouts are taken | 57.6 | 75.3 |
| until a session opens | 0.23 | 0.16 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 131 | 176 |
| added up | 0.17 | 0.10 |
| until it is submitted | 2.85 | 3.11 |
| Bitcoin's node takes it | 15.3 | 15.7 |
| **all stages** | 583 | 864 |
| **the measured wait** | 580 | 861 |
| unexplained | -2.87 (-0.5%) | -2.69 (-0.3%) |

## What the machines did

This is for the 25.6 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.79; 0.89 | 0.55; 0.59 | 0.34; 0.38 | 0.57; 0.64 | 0.56 |
| its threads waited for one | 0.36; 1.05 | 0.30; 0.34 | 0.04; 0.05 | 0.30; 0.55 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 53.4; 61.2 | 35.4; 38.1 | 13.3; 15.0 | 29.9; 40.8 | 11.1 |
| stolen by other tenants, % | 1.30; 45.4 | 2.36; 3.18 | 1.22; 5.57 | 1.07; 3.10 | 1.74 |
| waiting for a disk, % | 0.15; 0.28 | 0.29; 0.34 | 0; 0.01 | 0.04; 0.07 | 0.03 |
| idle, % | 42.7; 84.4 | 61.2; 64.7 | 79.9; 86.9 | 69.4; 84.7 | 87.1 |
| its disk was busy, % | 0.73; 5.25 | 2.39; 2.49 | 0.01; 0.02 | 0.22; 0.30 | 0.43 |
| it sent, MB/s | 5.18; 5.91 | 3.70; 5.20 | 0.36; 0.39 | 85.6; 96.0 | 0.54 |
| it received, MB/s | 8.51; 9.11 | 1.16; 1.20 | 0.56; 0.57 | 4.91; 10.4 | 4.40 |
| over its loopback, MB/s | 8.65; 9.25 | 1.90; 2.01 | 0.63; 0.64 | 5.08; 10.5 | 4.51 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 104 | 4.66 | 23.9 | 7.48; 20.2 |
| Signer | `syncing` | 104 | 1.12 | 8.99 | 1.90; 11.3 |
| Signer | `turn` | 104 | 0.80 | 171 | 14.1; 49.1 |
| Signer | `signing` | 4 | 208 | 386 | 11.1; 64.3 |
| Signer | `background_turn` | 102 | 7.94 | 242 | 51.1; 75.5 |
| Signer | `background_signing` | 102 | 453 | 921 | 46.3; 63.7 |
| Signer | `submission` | 104 | 15.8 | 73.0 | 14.5; 23.5 |
| Replica | `admission` | 5 | 0.44 | 2.77 | 6.80; 7.47 |
| Replica | `proposal` | 2 | 37.0 | 340 | 0.24; 59.4 |
| Replica | `votes` | 5 | 246 | 355 | 99.4; 99.6 |
| Replica | `delivery` | 5 | 0.85 | 3.33 | 1.45; 1.48 |
| Replica | `applying` | 5 | 4.14 | 16.7 | 6.84; 7.29 |
| Gateway | `intake` | 4 | 0.25 | 6.67 | 3.93; 4.62 |
| Gateway | `decision` | 4 | 454 | 603 | 99.8; 100.0 |
| Gateway | `applying` | 4 | 3.37 | 14.6 | 5.27; 6.03 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101, s106, s111, s116, s121, s126, s129 | *A fault.* They read no block for over 3 s |
| posted its dealing | s129 (east) | It was 137 ms after the median, and had the block 23.9 ms after it. *More work:* processors in use, 0.37 against 0.16 |
| posted its verdict | s111 (east) | It was 102 ms after the median, and had the block 26.7 ms after it. *A slower machine:* % stolen, 36.7 against 0.85 |
| proved its share | s44 (asia) | It was 104 ms after the median, and had the block 70.3 ms after it. *A slower machine:* % stolen, 44.8 against 0.88 |
| read the activation | s86 (east) | It was 109 ms after the median, and had the block 109 ms after it. *A slower machine:* % stolen, 34.9 against 0.88 |
| its last sweep was taken, from activation | s52 (west) | It was 463 ms after the median. Its machine was like the others |
| answering for payouts | s125 (south) | It was last for 69 of 393. Its median answer took it 0.41 ms, against 0.73. *A slower machine:* % stolen, 25.9 against 1.52 |
| answering for payouts | s35 (south) | It was last for 17 of 393. Its median answer took it 0.35 ms, against 0.73. *The way there and back* |
| answering for payouts | s64 (asia) | It was last for 17 of 393. Its median answer took it 60.0 ms, against 0.73. Its machine was like the others |
| answering for sweeps | s125 (south) | It was last for 174 of 2968. Its median answer took it 25.9 ms, against 7.42. *A slower machine:* % stolen, 25.9 against 1.52 |
| answering for sweeps | s4 (asia) | It was last for 140 of 2968. Its median answer took it 24.0 ms, against 7.42. Its machine was like the others |
| answering for sweeps | s35 (south) | It was last for 130 of 2968. Its median answer took it 9.04 ms, against 7.42. *The way there and back* |
| the slowest 1% of requests |  | They waited 281 ms more than the typical: 87.9 in "its batch waits for a block", 60.4 in "final", 44.8 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 488 | 13.3 | 2 kB by b1 (east) | -134 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 4 kB by b1 (east), 15 kB by b1 (east), 15 kB by b1 (east), 2 kB by b1 (east) |
| 336 | 7.95 | 0 kB by b2 (west) | -88.3 | 0 kB by b2 (west), 5 kB by b3 (europe) |
| 228 | 2.10 | 82 kB by b2 (west) | 61.4 | 25 kB by b1 (east) |
| 200 | 54.2 | 0 kB by b2 (west) | -219 |  |
| 174 | 13.8 | 26 kB by b2 (west) | -97.4 | 0 kB by b1 (east), 0 kB by b1 (east) |
| 173 | 16.6 | 0 kB by b2 (west) | -245 |  |
