# Where a payout waits under rules 3

## The problem

Rules 3 [doubled the wait](54-what-rules-3-cost.md). The targets are 80 ms by default, and 800 ms for 100 signers that lose a provider. **We meet neither, and two of the last runs had a long stall that we have not explained.**

Each figure is one run of `custody bench handover`, on 32 vCPUs without IFMA. "The wait" is the p99 in the worst 5 s. All runs that finished were correct.
[64-waits.patch](64-waits.patch) traces each payout's hops, and has the last series' switches and the change that we left out.

## What landed, and its runs

These are at `2501b7e7`, less a few unrelated commits, with [the new arithmetic](65-affine-arithmetic.md). None refused a request.

| Options | Seed | Wait, ms | Median | Acknowledgement p99 | Sweep, s | Handover, s | vB |
|---|---|---|---|---|---|---|---|
| none | 6411 | **4,359** | 81 | 3,813 | 4.5 | 32 | 22 |
| none | 6412 | **19,855** | 162 | 19,754 | 4.6 | 44 | 14 |
| none | 6413 | 249 | 78 | 91 | 4.9 | 27 | 26 |
| `--signers 100 --network providers --fault lose-provider`, losing a leader of the log | 6415 | 2,142 | 689 | 1,005 | 13.5 | 31 | 8 |
| the same, losing none | 6416 | 1,441 | 525 | 1,287 | 12.9 | 31 | 12 |

**The stalls.** Acknowledgements were as late as payouts, the sweep was not slowed, and the handover grew by nearly the stall. So probably the whole log, or its confirmation, stood still outside the sweep.
They were the first two runs after a build, so the host's disk is one suspect, though three earlier hosts showed nothing like it. A change since `98763e27` is another: the ten default runs below had no stall.
A lack of coins is a third, since `liquidity_patience_ms` is 20 s. We did not keep `log_stall_max_ms` or `retries`, which would tell these apart.

## Looking for the stalls again

We ran the default case on another such host at `59b84f68`, which differs only in tests and documents. Beside each run a probe appended 512 bytes and synced them, ten times a second, and sampled `Dirty` in `/proc/meminfo`.

| Seed | When | Wait, ms | Dirty at the start; at most, MiB | Longest sync, ms |
|---|---|---|---|---|
| 6411 | first after the build | 241 | 360; 423 | 30 |
| 6412 | second | 192 | 2; 78 | 10 |
| 6411 | after `sync` | 176 | 0; 77 | 10 |
| 6412 | the same | 340 | 0; 77 | 20 |
| 6421 | the same | 182 | 0; 77 | 30 |
| 6422 | the same | 163 | 0; 41 | 10 |
| 6423 | the same | 176 | 0; 76 | 10 |

**Nothing stalled, so the cause is still unknown.** The checker printed no violation, and the handovers took 24 to 28 s. The seeds alone do not cause it, which speaks against a lack of coins.
The build's pages were on this disk within five seconds, before the first request. A slower disk on the other host would fit two stalls in a row, but we have no measurement of it, and seven runs cannot rule out a rare race.
Our script failed on a field that the report omits when it is empty, so we again lost `log_stall_max_ms` and `retries`, and `sweep_s` too.

On that host `bench signing --signers 100 --batch 165` took 1.64 ms a signature: 0.70 for nonces, 0.82 for answers and 0.13 for coordinating. A member's key generation took 54 ms.

## With 500,000 coins

These are single runs at `59b84f68`, on a third host without IFMA. No sync of the probe took over 50 ms.

**The hard case gave no wait and no verdict,** since we killed it at our limit of 450 s. It was `--signers 100 --network providers --coins 500000 --depositors 10000000 --burst 1000 --fault lose-provider --seed 6431`. Of 128 GiB, 58 stayed available.

| At, s | Progress |
|---|---|
| 130 | funded, and the load begins |
| 138.1 | the rotation is approved |
| 139.6 | the new key is active |
| 297 | 20 signers, a replica and a gateway are cut off |
| 323 | the old epoch has retired; "waiting for the last payouts to settle" |
| 450 | still that |

So the handover took 185 s. Its signatures alone are 26 s of all 32 vCPUs.

- **We do not know what the last 127 s went on.** That step also lists every deposit from five gateways in turn. A million took 27 s from one gateway without delays, so these may well take minutes. But an unsettled payout would print the same.
- **The fault came late:** 158 s after activation, and 26 before retirement. It is meant for a third of the sweep. By our reading, `await_mid_sweep` counts only sweeps in flight, and forgets those that have settled, so in a long sweep it fires near the end. The second burst waits for it too. That is not fixed.

`--signers 7 --coins 500000 --reserve-percent 1 --fee-peak 900 --withdraw-percent 45 --seed 6432` was correct, on 16 vCPUs beside [a run of `bench growth`](61-pages.md#the-benchmark). It withdrew 45%, swept 488,169 coins in 55 s, and ended its handover after 73 s. The largest signer had 254 MiB.
Every request had its answer within 11.4 s, not counting time above `max_fee_rate`. With that time the p99 wait was 25.8 s, and the median 83 ms. It refused 25 as `insufficient_balance`, [as earlier runs did](53-checking-the-new-fees.md), so the worst 5 s count as endless.
All 13,876 retries were for `fees_too_high`, and the log's longest gap was 1.0 s. Outside the 30 s around the peak, nobody waited over 128 ms.

## One resting thread for the sweep

At rest a payout takes 18 ms from its block's proposal to the ledger. In the sweep the slowest took 561, of which 410 went in waiting for its members' answers. The next payouts then waited up to 293 ms for their turns, as entry 54 guessed.

| Arithmetic | Threads | Rest, in times the wait for a processor; at most, in times the work | Batch, ms | Seed | Wait, ms | Sweep, s | vB |
|---|---|---|---|---|---|---|---|
| old | 4 | none | 85 | 6401 | 608† | 12.4 | 28 |
| old | 1 | none | 85 | 6401 | 327 | 10.6 | 26 |
| old | 1 | 16; 8 | 85 | 6401 | 182 | 14.6 | 28 |
| old | 1 | 16; 8 | 25 | 6401 | 153 | 16.2 | 51 |
| old | 1 | none | 50 | 6403 | 209 | 10.6 | 31 |
| old | 1 | 16; 8 | 50 | 6403 | 275† | 17.8 | 27 |
| old | 1 | **4; 3** | 50 | 6403 | 156 | 12.9 | 33 |
| new | 4 | none | 85 | 6405 | 758 | 5.4 | 18 |
| new | 1 | **4; 3** | 85 | 6405 | 179 | 5.2 | 25 |
| new | 1 | **4; 3** | 40 | 6405 | 252 | 5.3 | 26 |

† The host's other tenants took 57 s.

Cheaper arithmetic alone halves the sweep, and does nothing for the wait. We chose the shorter rest, which cannot make a job more than four times as long. Escrows and bequests have deadlines, so they keep their threads.
On a host that others fill, one thread gets a smaller part than three did. We tried [bug 35](bugs/35-starved-handover.md)'s case again with all nodes beside 48 busy loops, but it took 97 of its 120 s to reach the activation, so that is **not measured**.

Shorter batches lowered the median from 76 to 57 ms, and not the worst 5 s, so the default stays. With it the slowest request at rest waits 113 ms, and with 40 ms it waits 81.

## Waiting for the poll

With 15 signers, every other payout stalled for four seconds after a provider was lost, and not only the first. Before its block is confirmed, only members of both committees may sign for the old key.
Too few of those were left, so the coordinator asked members that it knew to be silent. It now waits for the poll, for one timeout at most. By itself, in virtual time, that takes such a payout from 58 to 12 ms.

| 15 signers, 10,000 coins, a provider lost | Seed 6402 | 6404 |
|---|---|---|
| One thread, old arithmetic | 1,450 | 1,230 |
| That, with a timeout of 1.25 round trips and not two | 1,130 | 1,110 |
| All that landed, with the usual timeout | 975 | 974 |

The shorter timeout only made each needless stall shorter, so we left it out. With 100 signers enough members stay, and the poll changes nothing.

## Late reshapes: built, and left out

With 100 signers, the old arithmetic and the long rest, the sweep took 38 s and the wait was 2,050 ms (seed 6402; we cut a first try off too early). From its twelfth second on, applying a block took up to 490 ms.
Our reading is that reshapes then count as stuck before they are signed, so their signatures go on the log, and every node verifies them. The patch holds those back for two blocks.
With the new arithmetic the sweep ends by then, and it gave 928 ms against 915 without (seed 6406). It passes the tests of duties and the simulator's seeds. We never tried it with 500,000 coins.

## What to try next

1. Explain the stalls: keep the whole report, the nodes' logs and a probe of the disk for every run. Make the fault come on time in a long sweep, and give the hard case twenty minutes.
2. A few requests across providers are accepted a whole second late. Those runs had retries for `awaiting_signatures`, so the client's pause is the likely cause. A gateway could hold them for a turn.
3. The sweep's first second is the worst on one host: all coordinators order nonces while its transactions are being planned. Stagger them, and then shorten the batches.
4. Across providers a request at rest waits up to 620 ms: about 320 to be accepted, 110 more to be planned, and 180 more to reach the ledger. The limit of two unsigned turns goes by the log, so a third may help after a stall. Losing a leader costs most.
5. Ordering nonces ahead, and moving the ceremony out of the way, are untried. The ceremony's slowest requests waited 100 to 220 ms by default.
