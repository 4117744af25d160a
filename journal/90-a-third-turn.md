# 90. A third turn, and steady quorums

**Nothing here is in.** [The patch](90-third-turn.patch), which applies to `11eec7d0`, shortens the median by 40 to 120 ms with the west lost. But no run shows a gain in the wait beyond its noise, and a seed of the simulator failed with it.
"The wait" is the p99 in the worst 5 s.

## Where the time goes

[90-trials.patch](90-trials.patch) applies to `4958620b`, and has the tracer, the switches and a model. With ten signers at five providers, bursts of 1,000 and the west cut off, each run's slowest request took this long, in ms. The first and third rows overlap by about 150.

| Hop | Before | With both changes |
|---|---|---|
| Until the block that accepts it | 425; 1,044; 589 | 852; 785; 803 |
| **Its batch waits for a free turn** | **573; 0; 541** | 0; 0; 0 |
| The planning block reaches the lead | 331; 535; 287 | 488; 469; 375 |
| Earlier payouts are signed | 0; 394; 0 | 184; 183; 244 |
| A quorum signs | 173; 175; 242 | 235; 215; 222 |

Signers stood idle while batches waited, since the log hears of signatures about two turns late. What is left is the log's own stall, and the full payouts that follow it. The batch behind those still waits 565 to 692 ms.

## What we built

**A third turn** is free if the last payout is 150 ms old, and the one before it at most three blocks. So the log's pace decides: one that makes blocks every 25 ms never has it, however slow the signers are. [Entry 70's](70-a-lost-leader.md) rule needed a single slow block.
It counts as any free turn, so a withdrawal in parts gets every chance that a batch does. The two payouts may have only 165 inputs, which keeps the queue's bounds. A leader can delay a block to open it, and so add one turn to a wait. The order of signing is untouched.

**Distance counts twice** when a lead chooses its quorum. An answer includes the member's wait for its turn, and a pong does not. So with a shared ledger node Europe took 180 ms, Asia seemed to take 170, and a turn with Asia then took 340.
By itself, in virtual time, this takes the longest wait of 20 members from 599 to 475 ms in four regions, and from 646 to 636 at five providers. Real runs seldom asked Asia even before. The price is that a near liar may be slower by one round trip before it loses its place.

## The model

It has the delays alone. Cells are the p99.7, in ms.

| A third payout | Regions | Providers | West lost | That, in a burst | Regions with a slower node | One busy host |
|---|---|---|---|---|---|---|
| never | 572 | 595 | 976 | 1,007 | 728 | 395 |
| always | 756 | 537 | 811 | 965 | 983 | 530 |
| in a block of 150 ms, as in entry 70 | 572 | 595 | 811 | 965 | 728 | 395 |
| 150 ms after the second | 727 | 530 | 811 | 811 | 981 | 395 |
| that, within four blocks of the first | 717 | 530 | 811 | 811 | 965 | 395 |
| **that, within three** | 576 | 588 | 811 | 811 | 732 | 395 |

## Runs

Each row's runs were side by side on seven cores of a host with a load of 60 to 160, with 1,500 or 3,000 coins and `--replace 1`, which those of five signers lacked. All were correct, refused nothing, and cost at most 17 vB. Cells are the wait and the median, in ms.

| Signers, network and fault | Seed | Before | Distance alone | Both |
|---|---|---|---|---|
| 10, providers, bursts, `cut-west` | 9011 | 1,318; 759 | | 1,546; 641 |
| | 9012 | 1,947; 936 | | 1,474; 896 |
| | 9013 | 1,369; 944 | | 1,414; 874 |
| 5, providers, bursts, the south lost | 6415 | 1,179; 691 | | 1,203; 730 |
| | 6415 | 1,494; 783 | | 1,274; 741 |
| 10, providers | 9001 | 2,752; 591 | 1,263; 580 | 1,164; 546 |
| 8, regions | 9001 | 779; 457 | | 790; 425 |
| 16, regions | 9001 | 1,139; 518 | 1,098; 580 | 1,440; 573 |
| | 9001 | 764; 480 | 705; 455 | 865; 453 |
| 20, regions | 9002 | 724; 448 | 757; 452 | 642; 455 |
| | 9003 | 818; 485 | 784; 482 | 914; 496 |

The 2,752 had a gap of 2.3 s in the log. In regions both changes together were worse in four rows of five, so a quiet host must show whether the third turn costs anything there.

## Not built

| Design | Why not |
|---|---|
| All that waits in one payout, or in one turn | BIP 431 sets the 10,000 vB, and payouts that share a turn lose their order. So the cap of 9,300 a second stays. |
| A further turn behind any number of young payouts | After a stall of 800 ms, the model gives 1,352 against 1,358. |
| Closing a batch in its first block | Across regions the interval is 25 ms from the request's id, so that saves 25 at most. |
| A member looks in a distant node's mempool while it awaits the signatures | The model gives 498 in regions. It takes several calls for each payout, and gains nothing with a node nearby. |

With eight signers the sweep's payouts went through Asia, and took 215 ms instead of 155. We take it that the near quorum needed the newcomer, who signs only after a poll.

## What the patch still needs

- **An answer to [bug 305](bugs/305-leavers-and-an-undone-move.md).** On `f3caaa3a`, one of CI's seeds failed with it. On `11eec7d0` all of the step `simulator` passes, but only because the timing differs.
- **Three runs in turn on a quiet host,** of the default case, `--network regions` and the hard case. None here had more than 20 signers.
- A new recording of the rules, and the whole of CI.

It has had a second reader. It passes clippy, the tests `federation`, `duties` and `seeds` with none changed, and on `f3caaa3a` the sieges and the outside checker's default and `calm` profiles with their falsifications.
