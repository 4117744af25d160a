# Where the time went in the handover to epoch 1

Clocks were up to 129 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.4 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 846 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 3337 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 4.02 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 34.1 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 34.1 | 7.38 | the 1211 s that signers computed, on their 164 processors |
| The handover, s | 50.3 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 328 | 226 | 2 | 2525 | 3344 | 2439 | 0 |
| 5 | 133 | 232 | 3.60 | 646 | 941 | 282 | 15774 |
| 10 | 46.2 | 48 | 4 | 569 | 831 | 192 | 15543 |
| 15 | 248 | 229 | 2.40 | 1684 | 2069 | 632 | 7260 |
| 20 | 43.8 | 55.8 | 2.20 | 797 | 1155 | 451 | 19602 |
| 25 | 113 | 72 | 2.60 | 781 | 1128 | 393 | 11286 |
| 30 | 117 | 128 | 2.60 | 756 | 1103 | 403 | 18777 |
| 35 | 58 | 90.8 | 2.60 | 755 | 1057 | 365 | 9464 |
| 40 | 31.8 | 32.6 | 2.80 | 761 | 1028 | 403 | 0 |
| 45 | 89.2 | 92.1 | 2.57 | 801 | 1183 | 522 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.24 | 0.30 | 0.37 | 0.07 |
| posted its verdict | 100 | 3.25 | 3.32 | 3.41 | 0.08 |
| proved its share | 100 | 3.87 | 4.15 | 4.35 | 0.20 |
| read the activation | 103 | 4.42 | 4.47 | 4.52 | 0.05 |
| its last sweep was taken, from activation | 80 | 33.6 | 34.0 | 34.1 | 0.14 |
| the same for all coins | 488530 | 18.5 | 30.7 | 35.4 | 4.71 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 317 | 349 | 349 | 0 |
| a signer has synced it | 82 | 329 | 361 | 389 | 28.4 |
| a member has answered for a payout, from the session's opening | 66 | 49.1 | 88.3 | 99.9 | 11.7 |
| the same for a sweep | 66 | 105 | 146 | 292 | 146 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 319 | 337 |
| in that one's queue, and for nonces | 1146 | 760 |
| earlier parts, and sessions that failed | 146 | 129 |
| until the last part's answers are in | 453 | 325 |
| added up | 27.2 | 19.6 |
| submitted and taken | 34.2 | 33.7 |

## Single requests

These are means in ms, over the middle fifth of the 6076 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.21 | 1.71 |
| to a gateway | 15.0 | 24.7 |
| in the gateway | 1.22 | 0.55 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 33.3 | 16.0 |
| admitted | 1.37 | 0.96 |
| until a proposal that holds | 164 | 1967 |
| its batch waits for a block | 109 | 648 |
| notarized | 187 | 144 |
| final | 108 | 76.7 |
| delivered to the coordinator | 14.8 | 27.9 |
| applied | 5.13 | 13.6 |
| synced | 2.24 | 1.40 |
| earlier payouts are taken | 4.23 | 169 |
| until a session opens | 1.33 | 0.24 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 195 | 212 |
| added up | 0.12 | 0.09 |
| until it is submitted | 2.98 | 1.87 |
| Bitcoin's node takes it | 15.3 | 18.3 |
| **all stages** | 861 | 3324 |
| **the measured wait** | 859 | 3321 |
| unexplained | -2.58 (-0.3%) | -2.98 (-0.1%) |

## What the machines did

This is for the 30.7 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.41; 0.57 | 0.28; 0.29 | 0.19; 0.25 | 0.39; 0.51 | 0.44 |
| its threads waited for one | 0.19; 0.78 | 0.68; 1.29 | 0.12; 0.65 | 0.11; 0.48 | 0 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 31.8; 45.8 | 35.7; 41.6 | 17.4; 21.5 | 15.6; 20.2 | 13.4 |
| stolen by other tenants, % | 9.09; 59.7 | 14.2; 35.0 | 8.51; 53.6 | 1.92; 30.2 | 14.6 |
| waiting for a disk, % | 0.08; 0.17 | 0.47; 0.94 | 0; 0 | 0.04; 0.09 | 0.05 |
| idle, % | 56.4; 91.3 | 50.3; 55.0 | 67.3; 87.5 | 79.1; 87.7 | 71.9 |
| its disk was busy, % | 0.40; 3.22 | 4.62; 11.9 | 0; 0.01 | 0.25; 0.90 | 0.87 |
| it sent, MB/s | 6.60; 6.96 | 2.04; 2.33 | 0.39; 0.45 | 60.9; 63.7 | 2.82 |
| it received, MB/s | 6.60; 6.96 | 0.66; 0.78 | 0.39; 0.45 | 3.92; 7.87 | 2.82 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 3.34 | 30.2 | 1.90; 9.08 |
| Signer | `syncing` | 82 | 1.18 | 21.5 | 0.87; 5.77 |
| Signer | `turn` | 82 | 0.23 | 55.1 | 2.36; 8.80 |
| Signer | `signing` | 7 | 213 | 433 | 14.7; 37.4 |
| Signer | `background_turn` | 80 | 2.54 | 242 | 31.4; 60.6 |
| Signer | `background_signing` | 80 | 358 | 1180 | 57.3; 75.6 |
| Signer | `submission` | 82 | 19.3 | 98.1 | 8.34; 18.4 |
| Replica | `admission` | 5 | 0.61 | 14.3 | 7.98; 15.0 |
| Replica | `proposal` | 5 | 114 | 418 | 0.67; 48.4 |
| Replica | `votes` | 5 | 197 | 414 | 85.4; 95.2 |
| Replica | `delivery` | 5 | 2.25 | 20.3 | 1.79; 2.30 |
| Replica | `applying` | 5 | 6.41 | 47.4 | 3.49; 5.94 |
| Gateway | `intake` | 4 | 0.20 | 14.4 | 4.81; 8.25 |
| Gateway | `decision` | 4 | 594 | 1906 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 3.52 | 44.9 | 1.86; 5.20 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s55 (south) | It was 128 ms after the median, and had the block 110 ms after it. *A slower machine:* % stolen, 40.4 against 8.46 |
| posted its verdict | s53 (europe) | It was 158 ms after the median, and had the block 121 ms after it. *A slower machine:* % stolen, 41.7 against 8.47 |
| proved its share | s84 (asia) | It was 475 ms after the median, and had the block 427 ms after it. *A slower machine:* % stolen, 43.5 against 10.1 |
| read the activation | s47 (west) | It was 106 ms after the median, and had the block 106 ms after it. *A slower machine:* % stolen, 41.6 against 10.1 |
| its last sweep was taken, from activation | s55 (south) | It was 569 ms after the median. Its machine was like the others |
| answering for payouts | s84 (asia) | It was last for 13 of 138. Its median answer took it 7.77 ms, against 0.23. *A slower machine:* % stolen, 46.5 against 8.11 |
| answering for payouts | s59 (asia) | It was last for 11 of 138. Its median answer took it 12.2 ms, against 0.23. *A slower machine:* % stolen, 40.5 against 8.11 |
| answering for payouts | s74 (asia) | It was last for 10 of 138. Its median answer took it 0.48 ms, against 0.23. *A slower machine:* % stolen, 23.8 against 8.11 |
| answering for sweeps | s50 (south) | It was last for 169 of 2962. Its median answer took it 5.40 ms, against 2.46. *A slower machine:* % stolen, 27.3 against 8.11 |
| answering for sweeps | s84 (asia) | It was last for 160 of 2962. Its median answer took it 11.7 ms, against 2.46. *A slower machine:* % stolen, 46.5 against 8.11 |
| answering for sweeps | s45 (south) | It was last for 152 of 2962. Its median answer took it 22.9 ms, against 2.46. *A slower machine:* % stolen, 53.2 against 8.11 |
| the slowest 1% of requests |  | They waited 2462 ms more than the typical: 1803 in "until a proposal that holds", 539 in "its batch waits for a block", 164 in "earlier payouts are taken" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 2439 | 0.45 | 708 kB by b1 (east) | 2178 | 676 kB by b2 (west), 705 kB by b3 (europe) |
| 632 | 16.2 | 60 kB by b3 (europe) | 291 |  |
| 522 | 47.1 | 21 kB by b3 (europe) | 184 |  |
| 521 | 17.0 | 118 kB by b3 (europe) | 167 |  |
| 451 | 21.6 | 7 kB by b3 (europe) | 89.5 |  |
| 447 | 48.4 | 11 kB by b3 (europe) | 50.4 |  |
