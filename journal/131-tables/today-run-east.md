# Where the time went in the handover to epoch 1

Clocks were up to 121 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 91.3 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 25269 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 86367 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 2.32 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 71.7 | 31.4 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 71.7 | 13.6 | the 2236 s that signers computed, on their 164 processors |
| The handover, s | 86.2 | 38.3 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 2050 | 1631 | 5.80 | 3616 | 26632 | 288 | 1221 |
| 5 | 2045 | 1517 | 5.40 | 4789 | 28936 | 264 | 8283 |
| 10 | 2027 | 1513 | 5.40 | 5238 | 36525 | 270 | 8877 |
| 15 | 2059 | 1693 | 6 | 7231 | 46736 | 237 | 8316 |
| 20 | 2041 | 1470 | 5.20 | 10659 | 76014 | 283 | 8085 |
| 25 | 2027 | 1351 | 4.80 | 12801 | 55053 | 724 | 5742 |
| 30 | 2031 | 1233 | 4.40 | 15728 | 76810 | 496 | 6897 |
| 35 | 2030 | 1241 | 4.40 | 18340 | 77863 | 448 | 6072 |
| 40 | 2048 | 1124 | 4 | 21758 | 86106 | 438 | 4752 |
| 45 | 2066 | 1125 | 4 | 23903 | 75468 | 489 | 6699 |
| 50 | 2054 | 1184 | 4.20 | 26131 | 32456 | 1392 | 6996 |
| 55 | 2046 | 1181 | 4.20 | 28711 | 66293 | 563 | 7062 |
| 60 | 2024 | 1238 | 4.40 | 32032 | 65661 | 1487 | 6799 |
| 65 | 2063 | 1292 | 4.60 | 34255 | 63616 | 404 | 6732 |
| 70 | 2064 | 1291 | 4.60 | 49747 | 59923 | 433 | 4873 |
| 75 | 2029 | 1408 | 5 | 34057 | 54987 | 1374 | 297 |
| 80 | 2066 | 1350 | 4.81 | 33841 | 49820 | 512 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.29 | 0.37 | 0.44 | 0.08 |
| posted its verdict | 100 | 1.07 | 1.13 | 1.36 | 0.23 |
| proved its share | 100 | 1.93 | 2.01 | 2.36 | 0.35 |
| read the activation | 103 | 2.48 | 2.58 | 2.64 | 0.07 |
| its last sweep was taken, from activation | 80 | 70.6 | 71.5 | 71.8 | 0.35 |
| the same for all coins | 488514 | 34.2 | 63.8 | 73.8 | 9.98 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 345 | 375 | 375 | 0 |
| a signer has synced it | 82 | 385 | 433 | 546 | 113 |
| a member has answered for a payout, from the session's opening | 66 | 85.0 | 106 | 122 | 16.5 |
| the same for a sweep | 66 | 110 | 176 | 769 | 593 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 389 | 486 |
| in that one's queue, and for nonces | 8449 | 22866 |
| earlier parts, and sessions that failed | 92.2 | 0 |
| until the last part's answers are in | 948 | 943 |
| added up | 35.5 | 42.0 |
| submitted and taken | 39.4 | 28.8 |

## Single requests

These are means in ms, over the middle fifth of the 176411 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 19428 | 14097 |
| to a gateway | 71.0 | 83.6 |
| in the gateway | 856 | 400 |
| deferred, and sent again | 946 | 52367 |
| to the leader that proposes it | 671 | 8528 |
| admitted | 7.98 | 7.57 |
| until a proposal that holds | 649 | 425 |
| its batch waits for a block | 163 | 154 |
| notarized | 235 | 159 |
| final | 134 | 95.6 |
| delivered to the coordinator | 35.7 | 46.1 |
| applied | 27.3 | 15.6 |
| synced | 2.53 | 2.00 |
| earlier payouts are taken | 1523 | 1390 |
| until a session opens | 0.53 | 2.88 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 192 | 157 |
| added up | 0.12 | 0.11 |
| until it is submitted | 2.77 | 2.83 |
| Bitcoin's node takes it | 19.8 | 17.1 |
| **all stages** | 24964 | 77949 |
| **the measured wait** | 24961 | 77946 |
| unexplained | -3.76 (-0.0%) | -2.84 (-0.0%) |

## What the machines did

This is for the 63.8 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.34; 0.46 | 0.38; 0.48 | 0.61; 0.71 | 0.30; 0.42 | 1.62 |
| its threads waited for one | 0.20; 1.07 | 1.48; 2.26 | 0.70; 1.37 | 0.11; 0.41 | 0.40 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 29.3; 39.4 | 39.9; 43.1 | 45.0; 54.2 | 13.4; 21.5 | 33.4 |
| stolen by other tenants, % | 13.2; 61.8 | 24.1; 41.5 | 7.52; 32.4 | 7.28; 29.2 | 24.1 |
| waiting for a disk, % | 0.08; 0.15 | 0.37; 0.40 | 0.01; 0.02 | 0.03; 0.05 | 0.04 |
| idle, % | 55.6; 77.6 | 36.7; 57.6 | 33.0; 65.4 | 67.8; 89.0 | 42.4 |
| its disk was busy, % | 0.37; 1.76 | 7.54; 8.55 | 0.18; 0.20 | 0.28; 0.60 | 1.07 |
| it sent, MB/s | 4.05; 4.40 | 12.4; 14.1 | 2.27; 2.32 | 34.5; 36.3 | 11.9 |
| it received, MB/s | 4.05; 4.40 | 2.53; 2.87 | 2.27; 2.32 | 4.23; 7.35 | 11.9 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 13.4 | 126 | 6.67; 23.6 |
| Signer | `syncing` | 82 | 1.51 | 23.0 | 0.81; 3.95 |
| Signer | `turn` | 82 | 0.33 | 58.4 | 12.3; 22.8 |
| Signer | `signing` | 19 | 226 | 373 | 6.98; 68.8 |
| Signer | `background_turn` | 80 | 2.96 | 608 | 16.8; 82.4 |
| Signer | `background_signing` | 80 | 853 | 2823 | 49.9; 60.2 |
| Signer | `submission` | 82 | 21.4 | 94.5 | 13.8; 23.8 |
| Replica | `admission` | 5 | 3.95 | 84.8 | 26.5; 39.9 |
| Replica | `proposal` | 2 | 332 | 30017 | 99.9; 99.9 |
| Replica | `votes` | 5 | 231 | 522 | 84.0; 87.7 |
| Replica | `delivery` | 5 | 4.54 | 59.3 | 3.47; 5.12 |
| Replica | `applying` | 5 | 24.5 | 180 | 13.8; 21.0 |
| Gateway | `intake` | 4 | 557 | 28546 | 100.0; 100.0 |
| Gateway | `decision` | 4 | 720 | 3000 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 18.8 | 126 | 7.77; 15.7 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s4 (asia) | It was 151 ms after the median, and had the block 151 ms after it. *A slower machine:* % stolen, 21.5 against 7.11 |
| posted its verdict | s84 (asia) | It was 287 ms after the median, and had the block 287 ms after it. *A slower machine:* % stolen, 58.5 against 8.63 |
| proved its share | s61 (east) | It was 425 ms after the median, and had the block 407 ms after it. *A slower machine:* % stolen, 65.7 against 10.8 |
| read the activation | s58 (europe) | It was 159 ms after the median, and had the block 159 ms after it. *A slower machine:* % stolen, 49.7 against 11.0 |
| its last sweep was taken, from activation | s93 (europe) | It was 1251 ms after the median. Its machine was like the others |
| answering for payouts | s85 (south) | It was last for 51 of 412. Its median answer took it 0.40 ms, against 0.32. *A slower machine:* % stolen, 27.3 against 11.7 |
| answering for payouts | s5 (south) | It was last for 49 of 412. Its median answer took it 0.26 ms, against 0.32. *The way there and back* |
| answering for payouts | s10 (south) | It was last for 49 of 412. Its median answer took it 0.35 ms, against 0.32. *The way there and back* |
| answering for sweeps | s84 (asia) | It was last for 508 of 2962. Its median answer took it 244 ms, against 2.91. *A slower machine:* % stolen, 61.1 against 11.7 |
| answering for sweeps | s45 (south) | It was last for 439 of 2962. Its median answer took it 68.2 ms, against 2.91. *A slower machine:* % stolen, 50.6 against 11.7 |
| answering for sweeps | s65 (south) | It was last for 324 of 2962. Its median answer took it 89.1 ms, against 2.91. *A slower machine:* % stolen, 51.4 against 11.7 |
| the slowest 1% of requests |  | They waited 52985 ms more than the typical: 51421 in "deferred, and sent again", 7856 in "to the leader that proposes it", 12.6 in "to a gateway" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 1487 | 59.4 | 708 kB by b2 (west) | 1091 |  |
| 1392 | 51.1 | 296 kB by b2 (west) | 1076 |  |
| 1374 | 74.3 | 389 kB by b2 (west) | 1042 |  |
| 1362 | 53.3 | 661 kB by b2 (west) | 1002 |  |
| 1308 | 78.2 | 282 kB by b2 (west) | 1005 |  |
| 724 | 24.6 | 314 kB by b2 (west) | 322 |  |
