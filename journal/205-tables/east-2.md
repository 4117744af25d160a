# Where the time went in the handover to epoch 1

Clocks were up to 79.6 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.7 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 516 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 822 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.30 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.6 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.6 | 8.32 | the 1364 s that signers computed, on their 164 processors |
| The handover, s | 41.3 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 436 | 435 | 9.20 | 438 | 542 | 104 | 11022 |
| 5 | 41.8 | 34.2 | 9.40 | 447 | 663 | 107 | 23529 |
| 10 | 223 | 229 | 6.20 | 636 | 816 | 131 | 11748 |
| 15 | 38 | 36.8 | 6.40 | 621 | 742 | 188 | 20097 |
| 20 | 41.2 | 42.8 | 6.40 | 602 | 729 | 141 | 16665 |
| 25 | 41 | 39.4 | 6.60 | 598 | 679 | 130 | 14171 |
| 30 | 55.6 | 56.8 | 6.40 | 611 | 725 | 158 | 462 |
| 35 | 26.6 | 27.2 | 6.37 | 572 | 669 | 113 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.23 | 0.25 | 0.29 | 0.05 |
| posted its verdict | 100 | 0.79 | 0.81 | 0.86 | 0.06 |
| proved its share | 100 | 1.16 | 1.18 | 1.25 | 0.08 |
| read the activation | 103 | 1.49 | 1.52 | 1.52 | 0.01 |
| its last sweep was taken, from activation | 80 | 27.3 | 27.6 | 27.8 | 0.19 |
| the same for all coins | 488472 | 14.3 | 24.9 | 29.3 | 4.42 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 310 | 341 | 341 | 0 |
| a signer has synced it | 82 | 319 | 346 | 350 | 3.98 |
| a member has answered for a payout, from the session's opening | 66 | 76.5 | 92.7 | 96.5 | 3.72 |
| the same for a sweep | 66 | 114 | 156 | 202 | 45.2 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 278 | 323 |
| in that one's queue, and for nonces | 930 | 993 |
| earlier parts, and sessions that failed | 47.0 | 0 |
| until the last part's answers are in | 351 | 288 |
| added up | 19.3 | 14.5 |
| submitted and taken | 30.4 | 31.0 |

## Single requests

These are means in ms, over the middle fifth of the 4548 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.32 | 0.44 |
| to a gateway | 18.0 | 36.0 |
| in the gateway | 0.24 | 0.18 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 23.8 | 8.25 |
| admitted | 0.63 | 0.81 |
| until a proposal that holds | 27.6 | 43.7 |
| its batch waits for a block | 27.4 | 252 |
| notarized | 144 | 174 |
| final | 90.0 | 97.1 |
| delivered to the coordinator | 4.04 | 2.09 |
| applied | 4.45 | 2.47 |
| synced | 1.13 | 0.72 |
| earlier payouts are taken | 39.9 | 4.66 |
| until a session opens | 0.03 | 0.62 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 118 | 172 |
| added up | 0.14 | 0.09 |
| until it is submitted | 1.57 | 2.01 |
| Bitcoin's node takes it | 15.0 | 14.1 |
| **all stages** | 517 | 812 |
| **the measured wait** | 514 | 810 |
| unexplained | -2.42 (-0.5%) | -2.03 (-0.3%) |

## What the machines did

This is for the 24.9 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.59; 0.68 | 0.38; 0.43 | 0.25; 0.28 | 0.51; 0.57 | 0.51 |
| its threads waited for one | 0.25; 0.40 | 0.15; 0.25 | 0.02; 0.03 | 0.23; 0.43 | 0.03 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 44.7; 52.4 | 29.5; 30.9 | 11.1; 12.2 | 27.0; 36.9 | 10.9 |
| stolen by other tenants, % | 0.48; 19.1 | 0.30; 7.04 | 0.08; 1.62 | 0.21; 2.59 | 0.11 |
| waiting for a disk, % | 0.17; 0.31 | 0.29; 0.39 | 0; 0.01 | 0.06; 0.07 | 0.03 |
| idle, % | 53.5; 87.0 | 70.1; 72.7 | 88.1; 89.4 | 71.1; 87.1 | 89.0 |
| its disk was busy, % | 0.90; 2.12 | 2.42; 3.41 | 0; 0.02 | 0.29; 0.36 | 0.37 |
| it sent, MB/s | 5.26; 5.86 | 2.80; 3.44 | 0.32; 0.38 | 70.9; 76.0 | 0.53 |
| it received, MB/s | 8.58; 9.07 | 1.07; 1.15 | 0.41; 0.54 | 5.33; 12.8 | 4.12 |
| over its loopback, MB/s | 8.71; 9.22 | 1.71; 1.82 | 0.49; 0.63 | 5.56; 12.9 | 4.24 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.16 | 9.39 | 4.70; 6.45 |
| Signer | `syncing` | 82 | 0.89 | 4.52 | 1.98; 4.15 |
| Signer | `turn` | 82 | 0.36 | 119 | 28.0; 53.7 |
| Signer | `signing` | 6 | 195 | 384 | 6.67; 64.6 |
| Signer | `background_turn` | 80 | 4.79 | 157 | 39.5; 57.2 |
| Signer | `background_signing` | 80 | 330 | 803 | 47.0; 62.1 |
| Signer | `submission` | 82 | 15.2 | 62.0 | 16.5; 19.9 |
| Replica | `admission` | 5 | 0.33 | 1.71 | 4.07; 5.74 |
| Replica | `proposal` | 1 | 26.3 | 51.1 | 70.9 |
| Replica | `votes` | 5 | 254 | 346 | 100.0; 100 |
| Replica | `delivery` | 5 | 0.58 | 2.47 | 1.18; 1.69 |
| Replica | `applying` | 5 | 1.91 | 6.25 | 3.77; 4.35 |
| Gateway | `intake` | 4 | 0.16 | 0.49 | 1.94; 2.45 |
| Gateway | `decision` | 4 | 445 | 523 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 1.79 | 5.12 | 3.41; 3.86 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s89 (asia) | It was 57.3 ms after the median, and had the block 18.4 ms after it. *A slower machine:* % stolen, 31.8 against 0.43 |
| posted its verdict | s66 (east) | It was 73.7 ms after the median, and had the block 12.0 ms after it. *A slower machine:* % stolen, 38.1 against 0.25 |
| proved its share | s66 (east) | It was 98.6 ms after the median, and had the block 36.3 ms after it. *A slower machine:* % stolen, 36.6 against 0.24 |
| read the activation | s89 (asia) | It was 28.2 ms after the median, and had the block 28.2 ms after it. *A slower machine:* % stolen, 28.6 against 0.24 |
| its last sweep was taken, from activation | s64 (asia) | It was 514 ms after the median. *A slower machine:* % stolen, 11.7 against 0.34 |
| answering for payouts | s20 (south) | It was last for 74 of 293. Its median answer took it 0.27 ms, against 0.34. *The way there and back* |
| answering for payouts | s85 (south) | It was last for 22 of 293. Its median answer took it 0.28 ms, against 0.34. *The way there and back* |
| answering for payouts | s40 (south) | It was last for 20 of 293. Its median answer took it 0.26 ms, against 0.34. *The way there and back* |
| answering for sweeps | s20 (south) | It was last for 211 of 2962. Its median answer took it 11.3 ms, against 4.64. Its machine was like the others |
| answering for sweeps | s64 (asia) | It was last for 185 of 2962. Its median answer took it 11.7 ms, against 4.64. Its machine was like the others |
| answering for sweeps | s75 (south) | It was last for 135 of 2962. Its median answer took it 7.80 ms, against 4.64. *The way there and back* |
| the slowest 1% of requests |  | They waited 296 ms more than the typical: 225 in "its batch waits for a block", 53.7 in "until the answers are in", 30.0 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 188 | 19.5 | 0 kB by b2 (west) | -220 |  |
| 158 | 32.2 | 0 kB by b2 (west) | -229 |  |
| 151 | 32.0 | 1 kB by b2 (west) | -220 |  |
| 145 | 19.8 | 0 kB by b2 (west) | -227 |  |
| 141 | 21.3 | 0 kB by b2 (west) | -219 |  |
| 140 | 21.5 | 0 kB by b2 (west) | -217 |  |
