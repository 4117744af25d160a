# Where the time went in the handover to epoch 1

Clocks were up to 59.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 88.8 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 690 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 990 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.29 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 52.1 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 52.1 | 10.2 | the 1677 s that signers computed, on their 164 processors |
| The handover, s | 64.6 | 35.2 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 431 | 433 | 10.8 | 585 | 781 | 81.7 | 6072 |
| 5 | 33 | 31.2 | 11 | 529 | 669 | 230 | 12903 |
| 10 | 32.8 | 33.8 | 10.8 | 546 | 708 | 71.9 | 11979 |
| 15 | 226 | 224 | 8.20 | 748 | 884 | 124 | 4818 |
| 20 | 72.8 | 62.2 | 7.20 | 763 | 990 | 67.4 | 9273 |
| 25 | 92.4 | 90.2 | 7.20 | 755 | 945 | 151 | 9735 |
| 30 | 66.6 | 73.4 | 7.60 | 756 | 907 | 173 | 10065 |
| 35 | 36 | 39.6 | 7.20 | 672 | 859 | 116 | 8778 |
| 40 | 28.4 | 29.4 | 7.20 | 672 | 937 | 110 | 9273 |
| 45 | 33.4 | 31.8 | 7.60 | 755 | 970 | 143 | 9171 |
| 50 | 27.2 | 29.6 | 7.80 | 716 | 902 | 114 | 5491 |
| 55 | 77 | 79.8 | 7.80 | 761 | 936 | 152 | 132 |
| 60 | 105 | 104 | 7.74 | 683 | 917 | 46.0 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.22 | 0.27 | 0.38 | 0.11 |
| posted its verdict | 100 | 0.74 | 0.78 | 0.86 | 0.09 |
| proved its share | 100 | 1.13 | 1.17 | 1.30 | 0.13 |
| read the activation | 103 | 1.51 | 1.55 | 1.58 | 0.03 |
| its last sweep was taken, from activation | 80 | 50.8 | 52.0 | 52.2 | 0.25 |
| the same for all coins | 488448 | 25.5 | 46.4 | 53.8 | 7.32 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 321 | 353 | 353 | 0 |
| a signer has synced it | 82 | 332 | 358 | 377 | 19.6 |
| a member has answered for a payout, from the session's opening | 66 | 91.0 | 188 | 202 | 13.2 |
| the same for a sweep | 66 | 106 | 139 | 550 | 411 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 278 | 329 |
| in that one's queue, and for nonces | 5325 | 17084 |
| earlier parts, and sessions that failed | 88.4 | 0 |
| until the last part's answers are in | 660 | 657 |
| added up | 24.0 | 22.6 |
| submitted and taken | 35.0 | 30.7 |

## Single requests

These are means in ms, over the middle fifth of the 6274 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 1.79 | 1.43 |
| to a gateway | 36.1 | 47.1 |
| in the gateway | 0.29 | 0.19 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 10.4 | 6.19 |
| admitted | 2.05 | 1.18 |
| until a proposal that holds | 13.5 | 18.7 |
| its batch waits for a block | 55.2 | 192 |
| notarized | 162 | 191 |
| final | 102 | 113 |
| delivered to the coordinator | 13.7 | 29.4 |
| applied | 1.84 | 1.01 |
| synced | 1.36 | 4.24 |
| earlier payouts are taken | 153 | 201 |
| until a session opens | 0.04 | 0.16 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 115 | 115 |
| added up | 0.13 | 0.11 |
| until it is submitted | 1.99 | 2.29 |
| Bitcoin's node takes it | 17.8 | 20.8 |
| **all stages** | 688 | 946 |
| **the measured wait** | 689 | 943 |
| unexplained | 1.00 (0.1%) | -3.04 (-0.3%) |

## What the machines did

This is for the 46.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.35; 0.50 | 0.43; 0.45 | 0.24; 0.41 | 0.34; 0.46 | 0.45 |
| its threads waited for one | 0.13; 0.78 | 1.56; 1.91 | 0.11; 1.24 | 0.11; 0.48 | 0.08 |
| the machine has processors | 2; 2 | 2; 2 | 2; 2 | 4; 4 | 8 |
| they were busy, % | 27.7; 42.2 | 58.6; 63.3 | 21.3; 28.3 | 15.1; 27.1 | 14.4 |
| stolen by other tenants, % | 6.06; 42.2 | 7.20; 16.8 | 1.83; 55.9 | 11.5; 26.4 | 27.8 |
| waiting for a disk, % | 0.37; 0.55 | 0.63; 0.88 | 0; 0 | 0.03; 0.05 | 0.07 |
| idle, % | 65.0; 87.4 | 29.8; 42.0 | 69.9; 81.8 | 64.5; 85.0 | 57.8 |
| its disk was busy, % | 1.80; 7.92 | 4.96; 7.39 | 0.01; 0.02 | 0.24; 0.59 | 1.32 |
| it sent, MB/s | 4.50; 5.05 | 2.86; 3.06 | 0.61; 0.72 | 42.6; 45.4 | 3.88 |
| it received, MB/s | 4.50; 5.05 | 1.40; 1.42 | 0.61; 0.72 | 3.02; 6.30 | 3.88 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 0.53 | 6.76 | 2.55; 6.44 |
| Signer | `syncing` | 82 | 0.82 | 12.7 | 3.90; 16.6 |
| Signer | `turn` | 82 | 0.60 | 313 | 81.8; 86.7 |
| Signer | `signing` | 6 | 280 | 490 | 73.6; 82.8 |
| Signer | `background_turn` | 80 | 2.58 | 428 | 16.6; 78.6 |
| Signer | `background_signing` | 80 | 641 | 1360 | 47.9; 59.6 |
| Signer | `submission` | 82 | 17.5 | 65.6 | 19.9; 24.9 |
| Replica | `admission` | 5 | 0.80 | 14.4 | 12.1; 15.0 |
| Replica | `proposal` | 1 | 14.3 | 72.3 | 56.1 |
| Replica | `votes` | 5 | 261 | 385 | 99.9; 99.9 |
| Replica | `delivery` | 5 | 1.52 | 13.9 | 8.34; 10.0 |
| Replica | `applying` | 5 | 0.91 | 15.4 | 6.39; 7.71 |
| Gateway | `intake` | 4 | 0.16 | 30.8 | 1.60; 10.0 |
| Gateway | `decision` | 4 | 462 | 609 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 0.54 | 18.3 | 2.27; 8.41 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s8 (europe) | It was 158 ms after the median, and had the block 129 ms after it. *A slower machine:* % stolen, 57.5 against 10.4 |
| posted its verdict | s76 (east) | It was 120 ms after the median, and had the block 85.6 ms after it. *A slower machine:* % stolen, 57.7 against 9.35 |
| proved its share | s8 (europe) | It was 170 ms after the median, and had the block 159 ms after it. *A slower machine:* % stolen, 49.6 against 9.35 |
| read the activation | s23 (europe) | It was 67.6 ms after the median, and had the block 67.6 ms after it. *A slower machine:* % stolen, 59.1 against 9.54 |
| its last sweep was taken, from activation | s100 (south) | It was 1389 ms after the median. Its machine was like the others |
| answering for payouts | s59 (asia) | It was last for 23 of 536. Its median answer took it 0.37 ms, against 11.1. *A slower machine:* % stolen, 38.2 against 7.95 |
| answering for payouts | s12 (west) | It was last for 22 of 536. Its median answer took it 100 ms, against 11.1. *A slower machine:* % stolen, 21.0 against 7.95 |
| answering for payouts | s13 (europe) | It was last for 19 of 536. Its median answer took it 143 ms, against 11.1. *A slower machine:* threads that waited, 0.22 against 0.11 |
| answering for sweeps | s59 (asia) | It was last for 551 of 2962. Its median answer took it 120 ms, against 2.65. *A slower machine:* % stolen, 38.2 against 7.95 |
| answering for sweeps | s33 (europe) | It was last for 372 of 2962. Its median answer took it 47.1 ms, against 2.65. *A slower machine:* % stolen, 38.9 against 7.95 |
| answering for sweeps | s72 (west) | It was last for 328 of 2962. Its median answer took it 29.7 ms, against 2.65. *A slower machine:* % stolen, 34.8 against 7.95 |
| the slowest 1% of requests |  | They waited 254 ms more than the typical: 137 in "its batch waits for a block", 48.2 in "earlier payouts are taken", 29.5 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 230 | 5.62 | 22 kB by b2 (west) | 57.3 | 3 kB by b1 (east) |
| 173 | 30.5 | 2 kB by b2 (west) | -252 |  |
| 152 | 56.3 | 1 kB by b2 (west) | -255 |  |
| 151 | 29.1 | 0 kB by b2 (west) | -253 |  |
| 145 | 29.2 | 0 kB by b2 (west) | -251 |  |
| 143 | 46.5 | 0 kB by b2 (west) | -293 |  |
