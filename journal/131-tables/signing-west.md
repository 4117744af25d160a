# Where the time went in the handover to epoch 1

Clocks were up to 137 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 90.6 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 680 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 1291 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 2.96 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 66.3 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 66.3 | 10.2 | the 1667 s that signers computed, on their 164 processors |
| The handover, s | 81.3 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 429 | 430 | 6.60 | 578 | 768 | 233 | 528 |
| 5 | 54.2 | 55.2 | 7.20 | 500 | 622 | 174 | 8382 |
| 10 | 42 | 42.2 | 7.20 | 541 | 660 | 153 | 7722 |
| 15 | 75.6 | 73.6 | 8 | 537 | 666 | 160 | 7821 |
| 20 | 30.2 | 32.4 | 7.40 | 531 | 664 | 136 | 7524 |
| 25 | 232 | 230 | 4.40 | 843 | 1179 | 625 | 2739 |
| 30 | 30.4 | 30.2 | 3.60 | 709 | 924 | 375 | 6435 |
| 35 | 26.8 | 27.4 | 3.60 | 762 | 1005 | 397 | 7128 |
| 40 | 30 | 29.8 | 3.40 | 716 | 915 | 482 | 8547 |
| 45 | 52 | 24.8 | 3.40 | 727 | 949 | 431 | 8382 |
| 50 | 84.8 | 97.8 | 3.20 | 732 | 1090 | 516 | 7062 |
| 55 | 31 | 46.8 | 3 | 811 | 1246 | 528 | 9471 |
| 60 | 31.8 | 28 | 2.80 | 810 | 1260 | 661 | 8920 |
| 65 | 55.2 | 56.8 | 2.80 | 882 | 1112 | 538 | 6482 |
| 70 | 62.4 | 61.4 | 2.60 | 982 | 1291 | 555 | 561 |
| 75 | 40.0 | 40.8 | 2.97 | 855 | 1154 | 524 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.26 | 0.29 | 0.40 | 0.10 |
| posted its verdict | 100 | 1.04 | 2.02 | 2.22 | 0.20 |
| proved its share | 100 | 2.81 | 3.00 | 3.34 | 0.34 |
| read the activation | 103 | 3.37 | 3.43 | 4.08 | 0.65 |
| its last sweep was taken, from activation | 80 | 65.4 | 66.2 | 66.3 | 0.11 |
| the same for all coins | 488517 | 37.2 | 60.3 | 68.0 | 7.67 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 240 | 322 | 322 | 0 |
| a signer has synced it | 82 | 260 | 317 | 383 | 66.0 |
| a member has answered for a payout, from the session's opening | 66 | 63.0 | 97.6 | 114 | 16.8 |
| the same for a sweep | 66 | 107 | 142 | 666 | 525 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 297 | 382 |
| in that one's queue, and for nonces | 8803 | 17560 |
| earlier parts, and sessions that failed | 144 | 3.88 |
| until the last part's answers are in | 870 | 710 |
| added up | 28.0 | 25.4 |
| submitted and taken | 25.9 | 23.2 |

## Single requests

These are means in ms, over the middle fifth of the 6592 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.86 | 2.52 |
| to a gateway | 21.9 | 16.7 |
| in the gateway | 1.96 | 2.14 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 30.9 | 54.3 |
| admitted | 1.17 | 2.86 |
| until a proposal that holds | 85.8 | 461 |
| its batch waits for a block | 20.3 | 20.2 |
| notarized | 173 | 246 |
| final | 106 | 158 |
| delivered to the coordinator | 14.8 | 9.50 |
| applied | 6.16 | 11.8 |
| synced | 2.58 | 1.63 |
| earlier payouts are taken | 23.2 | 2.87 |
| until a session opens | 0.72 | 1.71 |
| sessions that did not finish first | 0.07 | 0 |
| until the answers are in | 173 | 226 |
| added up | 0.12 | 0.10 |
| until it is submitted | 2.87 | 3.80 |
| Bitcoin's node takes it | 14.5 | 19.2 |
| **all stages** | 681 | 1240 |
| **the measured wait** | 679 | 1234 |
| unexplained | -1.98 (-0.3%) | -6.19 (-0.5%) |

## What the machines did

This is for the 60.3 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.27; 0.45 | 0.25; 0.33 | 0.18; 0.21 | 0.28; 0.31 | 0.36 |
| its threads waited for one | 0.09; 0.71 | 0.67; 2.04 | 0.19; 0.41 | 0.09; 0.11 | 0 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 21.7; 31.7 | 37.0; 39.7 | 16.7; 23.1 | 12.8; 16.6 | 12.4 |
| stolen by other tenants, % | 9.49; 50.7 | 14.0; 35.5 | 18.1; 36.8 | 5.33; 10.0 | 11.9 |
| waiting for a disk, % | 0.08; 0.19 | 0.53; 0.81 | 0; 0 | 0.03; 0.05 | 0.04 |
| idle, % | 67.4; 88.9 | 50.6; 58.6 | 56.4; 88.0 | 80.3; 87.1 | 75.7 |
| its disk was busy, % | 0.44; 2.57 | 5.44; 13.1 | 0.01; 0.02 | 0.30; 0.43 | 0.77 |
| it sent, MB/s | 3.54; 4.03 | 2.16; 2.80 | 0.38; 0.51 | 33.5; 35.5 | 2.30 |
| it received, MB/s | 3.54; 4.03 | 0.60; 0.73 | 0.38; 0.51 | 2.47; 5.17 | 2.30 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 1.82 | 25.2 | 1.44; 6.04 |
| Signer | `syncing` | 82 | 1.05 | 21.5 | 0.85; 5.40 |
| Signer | `turn` | 82 | 0.43 | 170 | 23.7; 31.3 |
| Signer | `signing` | 6 | 218 | 317 | 12.0; 59.1 |
| Signer | `background_turn` | 80 | 2.54 | 529 | 13.4; 93.9 |
| Signer | `background_signing` | 80 | 791 | 2227 | 49.8; 64.5 |
| Signer | `submission` | 82 | 15.5 | 49.0 | 9.47; 15.0 |
| Replica | `admission` | 5 | 0.56 | 23.0 | 8.06; 19.3 |
| Replica | `proposal` | 2 | 105 | 362 | 42.4; 50.4 |
| Replica | `votes` | 5 | 171 | 433 | 89.6; 98.2 |
| Replica | `delivery` | 5 | 2.52 | 66.7 | 2.01; 4.55 |
| Replica | `applying` | 5 | 4.93 | 47.4 | 3.30; 7.01 |
| Gateway | `intake` | 4 | 0.22 | 23.2 | 2.90; 4.14 |
| Gateway | `decision` | 4 | 515 | 1003 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 2.01 | 33.0 | 2.25; 3.45 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s19 (asia) | It was 134 ms after the median, and had the block 111 ms after it. *A slower machine:* % stolen, 43.5 against 1.81 |
| posted its verdict | s59 (asia) | It was 1181 ms after the median, and had the block 1178 ms after it. *A slower machine:* % stolen, 46.2 against 2.08 |
| proved its share | s39 (asia) | It was 532 ms after the median, and had the block 515 ms after it. *A slower machine:* % stolen, 42.3 against 2.39 |
| read the activation | s39 (asia) | It was 708 ms after the median, and had the block 708 ms after it. *A slower machine:* % stolen, 45.0 against 2.70 |
| its last sweep was taken, from activation | s10 (south) | It was 940 ms after the median. Its machine was like the others |
| answering for payouts | s54 (asia) | It was last for 32 of 363. Its median answer took it 0.30 ms, against 0.46. *The way there and back* |
| answering for payouts | s45 (south) | It was last for 29 of 363. Its median answer took it 0.42 ms, against 0.46. *A slower machine:* % stolen, 38.8 against 9.10 |
| answering for payouts | s99 (asia) | It was last for 22 of 363. Its median answer took it 0.33 ms, against 0.46. *The way there and back* |
| answering for sweeps | s61 (east) | It was last for 1009 of 2962. Its median answer took it 421 ms, against 2.55. *A slower machine:* % stolen, 42.5 against 9.10 |
| answering for sweeps | s82 (west) | It was last for 406 of 2962. Its median answer took it 857 ms, against 2.55. *A slower machine:* % stolen, 32.0 against 9.10 |
| answering for sweeps | s13 (europe) | It was last for 380 of 2962. Its median answer took it 130 ms, against 2.55. *A slower machine:* % stolen, 41.6 against 9.10 |
| the slowest 1% of requests |  | They waited 555 ms more than the typical: 375 in "until a proposal that holds", 72.9 in "notarized", 53.6 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 661 | 61.7 | 22 kB by b3 (europe) | 49.7 |  |
| 625 | 26.5 | 83 kB by b3 (europe) | 285 |  |
| 555 | 74.2 | 1 kB by b3 (europe) | 55.9 |  |
| 538 | 68.4 | 3 kB by b3 (europe) | 77.8 |  |
| 532 | 70.5 | 8 kB by b3 (europe) | 69.2 |  |
| 528 | 56.9 | 22 kB by b3 (europe) | 44.7 |  |
