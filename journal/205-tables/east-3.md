# Where the time went in the handover to epoch 1

Clocks were up to 82.5 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 86.6 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 531 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 737 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.24 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.3 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.3 | 8.20 | the 1344 s that signers computed, on their 164 processors |
| The handover, s | 40.9 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 431 | 431 | 9 | 441 | 533 | 101 | 13167 |
| 5 | 28.8 | 29.4 | 8.40 | 460 | 605 | 86.3 | 22077 |
| 10 | 245 | 243 | 6.60 | 607 | 694 | 130 | 12738 |
| 15 | 58.2 | 43 | 6.20 | 595 | 701 | 190 | 19701 |
| 20 | 30.6 | 45.8 | 6.40 | 589 | 669 | 71.9 | 16665 |
| 25 | 65.2 | 60.8 | 6.40 | 593 | 708 | 122 | 13283 |
| 30 | 30.6 | 34 | 6.40 | 592 | 669 | 148 | 66 |
| 35 | 88.3 | 90.2 | 6.48 | 599 | 722 | 182 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.22 | 0.25 | 0.30 | 0.05 |
| posted its verdict | 100 | 0.76 | 0.78 | 0.79 | 0.02 |
| proved its share | 100 | 1.10 | 1.12 | 1.13 | 0 |
| read the activation | 103 | 1.44 | 1.46 | 1.47 | 0 |
| its last sweep was taken, from activation | 80 | 26.9 | 27.3 | 27.4 | 0.15 |
| the same for all coins | 488485 | 14.0 | 24.7 | 29.8 | 5.11 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 343 | 343 | 0 |
| a signer has synced it | 82 | 319 | 348 | 352 | 3.76 |
| a member has answered for a payout, from the session's opening | 66 | 76.7 | 92.7 | 95.9 | 3.13 |
| the same for a sweep | 66 | 116 | 150 | 180 | 29.6 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 276 | 321 |
| in that one's queue, and for nonces | 848 | 928 |
| earlier parts, and sessions that failed | 61.0 | 0.87 |
| until the last part's answers are in | 309 | 267 |
| added up | 18.1 | 13.2 |
| submitted and taken | 32.8 | 31.0 |

## Single requests

These are means in ms, over the middle fifth of the 4966 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.30 | 0.29 |
| to a gateway | 26.2 | 38.5 |
| in the gateway | 0.41 | 0.88 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 15.2 | 4.85 |
| admitted | 0.66 | 0.43 |
| until a proposal that holds | 24.8 | 38.4 |
| its batch waits for a block | 19.6 | 103 |
| notarized | 159 | 175 |
| final | 90.9 | 138 |
| delivered to the coordinator | 3.96 | 9.30 |
| applied | 3.70 | 2.21 |
| synced | 1.27 | 0.84 |
| earlier payouts are taken | 45.4 | 20.8 |
| until a session opens | 0.01 | 0.36 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 124 | 161 |
| added up | 0.10 | 0.09 |
| until it is submitted | 1.71 | 0.86 |
| Bitcoin's node takes it | 16.8 | 16.6 |
| **all stages** | 534 | 712 |
| **the measured wait** | 530 | 709 |
| unexplained | -3.27 (-0.6%) | -2.84 (-0.4%) |

## What the machines did

This is for the 24.7 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.58; 0.69 | 0.44; 0.46 | 0.28; 0.31 | 0.50; 0.64 | 0.52 |
| its threads waited for one | 0.23; 0.40 | 0.26; 0.36 | 0.02; 0.07 | 0.22; 0.79 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 44.2; 52.3 | 30.0; 33.0 | 13.0; 15.6 | 27.2; 41.4 | 11.3 |
| stolen by other tenants, % | 0.12; 14.8 | 3.02; 15.1 | 0.39; 14.8 | 0.15; 14.2 | 0.07 |
| waiting for a disk, % | 0.16; 0.29 | 0.34; 0.48 | 0; 0 | 0.05; 0.08 | 0.02 |
| idle, % | 55.4; 88.5 | 63.6; 72.1 | 82.3; 88.7 | 70.4; 87.9 | 88.6 |
| its disk was busy, % | 0.81; 1.97 | 3.09; 4.94 | 0; 0.02 | 0.26; 0.57 | 0.43 |
| it sent, MB/s | 5.36; 5.91 | 2.83; 3.45 | 0.33; 0.39 | 70.7; 77.0 | 0.54 |
| it received, MB/s | 8.67; 9.14 | 1.05; 1.16 | 0.42; 0.55 | 5.20; 12.5 | 4.11 |
| over its loopback, MB/s | 8.82; 9.29 | 1.72; 1.81 | 0.49; 0.63 | 5.39; 12.6 | 4.23 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.16 | 9.00 | 4.72; 6.51 |
| Signer | `syncing` | 82 | 0.86 | 3.81 | 1.93; 4.00 |
| Signer | `turn` | 82 | 0.36 | 141 | 25.5; 50.2 |
| Signer | `signing` | 6 | 179 | 285 | 11.2; 68.3 |
| Signer | `background_turn` | 80 | 4.32 | 114 | 37.8; 54.7 |
| Signer | `background_signing` | 80 | 311 | 676 | 42.1; 51.5 |
| Signer | `submission` | 82 | 16.2 | 68.6 | 16.5; 26.7 |
| Replica | `admission` | 5 | 0.44 | 2.77 | 5.62; 7.20 |
| Replica | `proposal` | 1 | 26.3 | 51.4 | 70.9 |
| Replica | `votes` | 5 | 255 | 348 | 100.0; 100 |
| Replica | `delivery` | 5 | 0.68 | 3.92 | 1.62; 2.65 |
| Replica | `applying` | 5 | 2.12 | 7.98 | 4.63; 5.09 |
| Gateway | `intake` | 4 | 0.18 | 6.58 | 2.51; 3.47 |
| Gateway | `decision` | 4 | 451 | 523 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 1.98 | 6.26 | 3.84; 4.63 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s102 (west) | It was 82.6 ms after the median, and had the block 2.09 ms after it. *A slower machine:* % stolen, 13.4 against 0 |
| posted its verdict | s55 (south) | It was 33.0 ms after the median, and had the block 15.9 ms after it. Its machine was like the others |
| proved its share | s64 (asia) | It was 23.1 ms after the median, and had the block 19.4 ms after it. *Waiting for the log* |
| read the activation | s89 (asia) | It was 25.3 ms after the median, and had the block 25.3 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s72 (west) | It was 519 ms after the median. Its machine was like the others |
| answering for payouts | s90 (south) | It was last for 41 of 284. Its median answer took it 0.40 ms, against 0.34. *The way there and back* |
| answering for payouts | s40 (south) | It was last for 18 of 284. Its median answer took it 0.24 ms, against 0.34. *The way there and back* |
| answering for payouts | s75 (south) | It was last for 18 of 284. Its median answer took it 0.38 ms, against 0.34. *A slower machine:* % stolen, 14.6 against 0.08 |
| answering for sweeps | s75 (south) | It was last for 351 of 2962. Its median answer took it 13.1 ms, against 4.15. *A slower machine:* % stolen, 14.6 against 0.08 |
| answering for sweeps | s19 (asia) | It was last for 224 of 2962. Its median answer took it 7.04 ms, against 4.15. *The way there and back* |
| answering for sweeps | s90 (south) | It was last for 160 of 2962. Its median answer took it 7.05 ms, against 4.15. *The way there and back* |
| the slowest 1% of requests |  | They waited 179 ms more than the typical: 83.2 in "its batch waits for a block", 47.2 in "final", 37.2 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 190 | 18.6 | 0 kB by b2 (west) | -221 |  |
| 182 | 35.4 | 0 kB by b2 (west) | -223 |  |
| 168 | 18.8 | 0 kB by b2 (west) | -256 |  |
| 148 | 33.4 | 0 kB by b2 (west) | -219 |  |
| 141 | 33.5 | 0 kB by b2 (west) | -221 |  |
| 140 | 35.6 | 2 kB by b2 (west) | -230 |  |
