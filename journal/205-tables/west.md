# Where the time went in the handover to epoch 1

Clocks were up to 71.0 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 86.5 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 484 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 732 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 1.19 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.3 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.3 | 8.29 | the 1359 s that signers computed, on their 164 processors |
| The handover, s | 40.7 | 35.1 | key generation, the longer of the sweep and the grace window, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second |
|---|---|---|---|---|---|---|---|
| 0 | 428 | 426 | 9 | 416 | 517 | 75.6 | 12837 |
| 5 | 97.4 | 99.2 | 9.20 | 388 | 551 | 61.4 | 23100 |
| 10 | 234 | 233 | 6.20 | 608 | 732 | 117 | 11814 |
| 15 | 27.8 | 26.2 | 6.40 | 571 | 643 | 168 | 18612 |
| 20 | 46.8 | 47.6 | 6.40 | 568 | 672 | 70.0 | 17688 |
| 25 | 80.8 | 80.2 | 6.60 | 560 | 643 | 123 | 13448 |
| 30 | 41 | 33.6 | 6.40 | 567 | 699 | 55.6 | 198 |
| 35 | 66.6 | 72.2 | 7.01 | 555 | 628 | 182 | 0 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.23 | 0.28 | 0.05 |
| posted its verdict | 100 | 0.69 | 0.72 | 0.73 | 0.01 |
| proved its share | 100 | 1.04 | 1.07 | 1.07 | 0.01 |
| read the activation | 103 | 1.39 | 1.41 | 1.41 | 0 |
| its last sweep was taken, from activation | 80 | 27.0 | 27.3 | 27.4 | 0.11 |
| the same for all coins | 488483 | 14.1 | 24.9 | 29.6 | 4.73 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 310 | 340 | 340 | 0 |
| a signer has synced it | 82 | 316 | 345 | 347 | 2.32 |
| a member has answered for a payout, from the session's opening | 66 | 62.0 | 86.9 | 88.7 | 1.80 |
| the same for a sweep | 66 | 116 | 153 | 201 | 48.6 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 264 | 339 |
| in that one's queue, and for nonces | 859 | 915 |
| earlier parts, and sessions that failed | 44.9 | 0 |
| until the last part's answers are in | 344 | 271 |
| added up | 19.1 | 13.1 |
| submitted and taken | 31.7 | 29.1 |

## Single requests

These are means in ms, over the middle fifth of the 5159 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.34 | 0.29 |
| to a gateway | 4.73 | 2.23 |
| in the gateway | 0.45 | 0.23 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 6.52 | 9.66 |
| admitted | 0.75 | 1.08 |
| until a proposal that holds | 27.7 | 34.9 |
| its batch waits for a block | 30.4 | 117 |
| notarized | 133 | 175 |
| final | 84.0 | 102 |
| delivered to the coordinator | 9.04 | 27.1 |
| applied | 4.36 | 2.81 |
| synced | 1.49 | 1.17 |
| earlier payouts are taken | 46.2 | 143 |
| until a session opens | 0.02 | 0 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 118 | 95.9 |
| added up | 0.14 | 0.08 |
| until it is submitted | 2.38 | 0.30 |
| Bitcoin's node takes it | 15.0 | 16.0 |
| **all stages** | 484 | 729 |
| **the measured wait** | 482 | 727 |
| unexplained | -2.18 (-0.5%) | -2.31 (-0.3%) |

## What the machines did

This is for the 24.9 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.58; 0.70 | 0.43; 0.45 | 0.28; 0.37 | 0.48; 0.61 | 0.53 |
| its threads waited for one | 0.24; 0.43 | 0.20; 0.32 | 0.02; 0.10 | 0.24; 0.52 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 44.1; 54.2 | 32.0; 32.4 | 12.2; 16.8 | 26.1; 39.9 | 11.1 |
| stolen by other tenants, % | 0.49; 10.4 | 0.70; 19.4 | 0.32; 7.71 | 3.36; 6.94 | 0.64 |
| waiting for a disk, % | 0.16; 0.31 | 0.32; 0.46 | 0; 0 | 0.05; 0.09 | 0.03 |
| idle, % | 54.4; 85.2 | 67.0; 69.3 | 87.3; 87.8 | 71.1; 81.6 | 88.2 |
| its disk was busy, % | 0.85; 1.75 | 2.52; 5.22 | 0; 0.02 | 0.22; 0.46 | 0.77 |
| it sent, MB/s | 5.28; 5.91 | 2.86; 3.59 | 0.40; 0.41 | 69.8; 77.7 | 0.54 |
| it received, MB/s | 8.62; 9.22 | 1.23; 10.6 | 0.51; 8.38 | 5.33; 12.4 | 4.14 |
| over its loopback, MB/s | 8.76; 9.37 | 1.81; 1.91 | 0.57; 0.62 | 5.52; 12.4 | 4.27 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.20 | 9.01 | 4.75; 6.61 |
| Signer | `syncing` | 82 | 0.88 | 4.01 | 2.03; 3.66 |
| Signer | `turn` | 82 | 0.37 | 134 | 22.5; 58.1 |
| Signer | `signing` | 5 | 175 | 323 | 8.39; 68.7 |
| Signer | `background_turn` | 80 | 4.39 | 141 | 38.3; 57.9 |
| Signer | `background_signing` | 80 | 325 | 726 | 45.3; 61.7 |
| Signer | `submission` | 82 | 16.0 | 65.6 | 16.7; 21.2 |
| Replica | `admission` | 5 | 0.39 | 2.23 | 4.62; 7.20 |
| Replica | `proposal` | 1 | 26.6 | 52.1 | 74.1 |
| Replica | `votes` | 5 | 255 | 347 | 100.0; 100 |
| Replica | `delivery` | 5 | 0.71 | 854 | 1.34; 32.8 |
| Replica | `applying` | 5 | 2.13 | 29.7 | 4.33; 5.00 |
| Gateway | `intake` | 4 | 0.18 | 3.73 | 2.27; 4.01 |
| Gateway | `decision` | 4 | 352 | 504 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 1.95 | 6.40 | 3.62; 5.09 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s103 (europe) | It was 72.9 ms after the median, and had the block 14.2 ms after it. *A slower machine:* threads that waited, 0.18 against 0.02 |
| posted its verdict | s90 (south) | It was 39.5 ms after the median, and had the block 29.1 ms after it. *Waiting for the log* |
| proved its share | s5 (south) | It was 32.0 ms after the median, and had the block 25.5 ms after it. *A slower machine:* threads that waited, 0.11 against 0.04 |
| read the activation | s55 (south) | It was 23.6 ms after the median, and had the block 23.6 ms after it. *Waiting for the log* |
| its last sweep was taken, from activation | s9 (asia) | It was 397 ms after the median. Its machine was like the others |
| answering for payouts | s39 (asia) | It was last for 49 of 291. Its median answer took it 0.45 ms, against 0.36. *The way there and back* |
| answering for payouts | s29 (asia) | It was last for 20 of 291. Its median answer took it 0.36 ms, against 0.36. *The way there and back* |
| answering for payouts | s24 (asia) | It was last for 16 of 291. Its median answer took it 0.52 ms, against 0.36. *The way there and back* |
| answering for sweeps | s80 (south) | It was last for 182 of 2962. Its median answer took it 8.86 ms, against 4.32. *The way there and back* |
| answering for sweeps | s39 (asia) | It was last for 179 of 2962. Its median answer took it 9.15 ms, against 4.32. *The way there and back* |
| answering for sweeps | s55 (south) | It was last for 159 of 2962. Its median answer took it 6.77 ms, against 4.32. *The way there and back* |
| the slowest 1% of requests |  | They waited 244 ms more than the typical: 96.7 in "earlier payouts are taken", 86.7 in "its batch waits for a block", 42.4 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 182 | 34.9 | 0 kB by b1 (east) | -226 |  |
| 168 | 17.3 | 0 kB by b1 (east) | -242 |  |
| 158 | 17.2 | 0 kB by b1 (east) | -228 |  |
| 144 | 35.1 | 1 kB by b1 (east) | -230 |  |
| 127 | 35.9 | 5 kB by b1 (east) | -224 |  |
| 123 | 25.3 | 0 kB by b1 (east) | -223 |  |
