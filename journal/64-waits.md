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
With the new arithmetic the sweep ends by then, and it gave 928 ms against 915 without (seed 6406). It passes the tests of duties and the simulator's seeds. Try it with 500,000 coins, which we never ran.

## What to try next

1. Explain the stalls.
2. A few requests across providers are accepted a whole second late. Those runs had retries for `awaiting_signatures`, so the client's pause is the likely cause. A gateway could hold them for a turn.
3. The sweep's first second is the worst on one host: all coordinators order nonces while its transactions are being planned. Stagger them, and then shorten the batches.
4. Across providers a request at rest waits up to 620 ms: about 320 to be accepted, 110 more to be planned, and 180 more to reach the ledger. The limit of two unsigned turns goes by the log, so a third may help after a stall. Losing a leader costs most.
5. Ordering nonces ahead, and moving the ceremony out of the way, are untried. The ceremony's slowest requests waited 100 to 220 ms by default.
