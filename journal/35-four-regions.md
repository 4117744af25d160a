# Four regions: we measure on the founders' budget, and tune nothing for the benchmark's one ledger

## The problem

Our earlier runs across regions had two flaws. Those without a cap used a devnet's budget of 8 MB a second, where `genesis assemble` derives 531 kB for its default of 100 Mbit/s. And all had an MTU of 60,000 bytes,
which hides what small packets cost. On the real budget and an MTU of 1,500 bytes, the worst 5 s p99 was 571 ms against a target of 480.

We ran about 60 handovers on [machines like the earlier ones](27-real-machines.md#the-machines). [A later entry](77-earlier-series.md#a-machine-for-each-node) lists those of the final code. To see where the time goes, we ran eleven signers with
`CUSTODY_LOG=info,signer=trace`, which logs when each payout is planned, signed and submitted. We set those times against its block's timestamp, and sampled the machines' traffic and TCP retransmissions.

The one change that came of it is that [the log's leaders propose early](15-leading-the-log.md#again-on-the-byte-budget). A slow wait at rest is now about 410 ms:

| Part | ms |
|---|---|
| reaching the western leader, and waiting for its next block | up to 135 |
| two rounds of votes, and delivery to the eastern signers | 175 |
| signing, which is one round trip to Europe | 97 |

## Where the misses come from

**With an MTU of 1,500 bytes, the ledger's link overflows.** At rest the slowest waits are 400 to 445 ms, and in the ceremony 475 to 490, though once 760. In the sweep, payouts are still signed about 280 ms after their block's timestamp, but the ledger's answers to their
submissions come up to 800 ms later, and each payout waits for the answer to the one before. The ledger is then sending 9 MB of blocks to each of 67 signers. Its machine reached 400 to 870 Mbit/s, and retransmitted up to 52,000 packets a second.

| Option | Verdict |
|---|---|
| Cap each of the ledger's connections at 10 Mbit/s | Tried, with `SO_MAX_PACING_RATE` on its listener. It still retransmitted 11,000 packets a second, the worst 5 s were 661 ms against 613, and the handover took 24 s and not 20. At 20 Mbit/s one run gave 1,300 ms, against 1,645 and 1,916 |
| Let signers read blocks slowly | Not built. It is the same cap from the other end, and would also slow a signer that catches up from its own node |
| Fetch blocks in binary, by Bitcoin Core's REST interface | Not built. It halves the bytes and not the peak, and we have no daemon to test against |
| **Change nothing** | Chosen. A member has a node of its own and a block every ten minutes, so no link carries 67 copies of a full block every second |

**A failed leader of the log costs its timeout, and then the long way round.** With the eastern replica down, every quorum spans the longest links, and the dead leader's turn takes a round of votes to skip. Blocks are then 260 ms apart and take 300 ms to reach the east,
so waits stay near 700 ms. The first two of its turns also cost the timeout of 250 ms, which makes the peak. At the same time the eastern signers need about 400 ms to leave the silent replica, which gives a peak nearly as high, so mending only one of the two gains little.
To meet 750 ms the timeout would have to be about 100 ms, which is less than a round trip between replicas.

**Near replicas do not cure that.** With one of them paused, the log's longest gap was 312 ms, but the worst 5 s were 1,022. A reader gives its source 150 ms and three round trips, so a European signer got its block 630 ms late.
We left that patience alone, since [a shorter one made readers move in herds](14-log-flow-control.md#what-else-failed) on thin links. A second feed for each reader would cure it, and would halve the budget.

**Thin links vary because of lost packets in the sweep.** At 20 Mbit/s with a large MTU, the log no longer matters: blocks reach the signers within 450 ms throughout. But for ten seconds each signer's link is full of nonces, signing requests and the ledger's blocks, and each
retransmits 40 to 180 packets a second. A payout needs an answer from every one of 43 signers, and a lost packet on a quiet connection waits for TCP's timeout, which is at least 200 ms and doubles. So signing takes 110 ms or, by chance, up to 1.3 s, and all later
payouts wait behind it. The worst 5 s is the unluckiest of about a hundred such draws. At 100 Mbit/s the same thing made the peak of 728 ms. [Pacing the sweep](21-nonces-and-priorities.md#pacing-the-sweep-on-thin-links) gained nothing while
the log's blocks hid this, and we have not tried it again.

**Slow disks got worse.** At 500 operations a second the worst 5 s were 766 ms, where they had been 588. Waits were as long before the rotation, and blocks were no more frequent than with a dead leader. Five signers' machines had been lost in that run,
so we ran the final code and `bc88275` one after the other, on the same machines and with none lost. They gave 711 and 588 ms, with medians of 516 and 436. In both, every replica wrote 496 to 502 times a second, so its disk was
the limit throughout. Early proposals are the likely difference: they keep more blocks under way, whose syncs queue for the same disk. That is one pair of runs, and other changes lie between the two commits.
We keep early proposals, and replicas need disks that take well over 500 writes a second.

**A paused payout lead now meets its target, with no change to the signer.** The western lead's session stalls on the paused member for 260 ms, and its second session takes 110. We do not know why an earlier run took 923 ms.

## What one machine can follow

Four signers, four replicas, one gateway, the ledger and the load each had a machine with 8 vCPUs (AMD EPYC, with IFMA) on one site. Each row is one run of `custody bench handover --attach DIR --steady 15 --rate N` at `d4eac04`. `taskset` held some nodes to two vCPUs.

| Requests a second | Held to two vCPUs | Wait p99, ms | The load's own lag at the p99, ms | CPU for a request, µs: signer | replica | gateway |
|---|---|---|---|---|---|---|
| 7,000 | signers, replicas and the gateway | 248 | 21 | 17 | 59 | 192 |
| 10,000 | none | 244 | 12 | 18 | 56 | 193 |
| 10,000 | signers, replicas and the gateway | 50,758 | 48,366 | 31 | 135 | 205 |
| 15,000 | none | 3,503 | 3,243 | 18 | 49 | 204 |
| 15,000 | signers | 2,256 | 1,850 | 17 | 51 | not read |
| 15,000 | replicas | 22,208 | 21,127 | 19 | 69 | not read |
| 20,000 | none | 1,105 | 705 | 16 | 47 | 180 |
| 20,000 | signers and replicas | 13,963 | 13,620 | 18 | 53 | 214 |

**The gateway is the limit:** 7,000 a second on two vCPUs, and 10,000 on eight. Above that, calls go unanswered, the load repeats them and falls behind, and the outcome is a matter of chance. So we never reached a signer's or a replica's own limit.
By their processor time, one vCPU follows about 55,000 a second as a signer, and 18,000 as a replica. Checking every request's signature is therefore cheap for a node with a machine of its own. Every run kept every promise.

## What failed

- Twelve of 155 machines were lost within ten minutes, for a reason outside our programs. Two runs at 20 Mbit/s then did not finish founding in the 150 s that our script allows. A run at 100 Mbit/s was spoilt too, because we
  lowered the cap to 20 while it ran, and it had not retired its old epoch when we stopped it. The later runs were on new machines, with an MTU of 1,500 bytes.
- Links between replicas that start together took up to 5 s to form in two runs, so the log had gaps of 1 and 2 s before the load began.

## Does it still stand?

Yes. A ledger node for each region would show whether the first miss is only the benchmark's, and we have not built one.
