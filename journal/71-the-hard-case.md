# 71. The hard case

**The problem.** This run had [never given a result](64-waits.md#with-500000-coins). Its targets are a wait of 800 ms and a sweep of 50 s.

`custody bench handover --signers 100 --network providers --coins 500000 --depositors 10000000 --burst 1000 --fault lose-provider`

Each figure is one run on 32 vCPUs without IFMA. Unless it says otherwise, it had frame pointers and `perf record -a` at 19 Hz. "The wait" is the p99 in the worst 5 s.

## Five faults of the benchmark

| Fault | Mend |
|---|---|
| The provider was lost near the end, since settled sweeps were forgotten | They count. It now comes 34 s into a sweep of 103 |
| 55 s after the loss the relays ran out of descriptors. They kept every connection that a signer had tried and given up, to deliver it later | A call to a lost provider is dropped when its caller hangs up, as on a real network. Other cuts are as they were |
| "Waiting for the last payouts" also listed all deposits, from five distant gateways in turn | Each step has its own line. The payouts take 7 s, so none was stuck |
| Read side by side and without the relays, those lists still took 144 s. We had blamed the distance, but a gateway proves the present for each of its 500 pages | Pages are fetched ahead from guessed cursors, and count only once the gateway's own `next` leads to them |
| The log's size came from an export at the end, which fails if replicas have pruned | The recorder counts each block as it comes. `--attach` still needs the whole log at its start, from replicas or the archive |

The report's `slowest` now splits the longest wait, and sets the log's gaps, a probe of the disk and the nodes' warnings beside it. No stall came in these runs, so the two of entry 64 stay unexplained.

Funding still takes 125 s. The log takes 2,000 outputs in each of its round trips, which is 5,700 a second here. A wider window would change the product for the benchmark's sake, and
funding without the delays would teach the nodes false distances.

## Where the processors went

Seconds of processor time for each 100,000 coins, by thread, for all 103 signers. The first run crashed at about 300,000 coins, by our estimate from its signing time. Its figures include three minutes of stall, which cost the signers 120 of their 1,040.

| Thread | Before | After | What it was |
|---|---|---|---|
| the sweep's | 281 | 252 | nonces 41%, checking hints 43% |
| main | 264 | 110 | 750 unsigned flights, looked through twice every 50 ms |
| log and polls | 223 | 30 | every coordinator checked a poll for every block that planned a sweep |
| follower | 208 | 30 | 50% verified the signatures of "stuck" sweeps, and 15% counted the lists of those |
| blocks and background links | 67 | 37 | |
| the ledger, without its verifying | 58 | 8 | every signer asked for every unsigned flight every second |

**Parsing blocks was a wrong guess:** it is 1% of the signers' time. Planning is 1.4%.

- **A sweep is not late while it advances.** Eight blocks' worth are planned ahead, so any sweep that is slower than the ledger had all its parts stuck before they were signed. Now no part is late while another lies in an unsettled block.
  One that pays too little is listed as before. Holding only the signatures back, as [entry 64's patch](64-waits.md#late-reshapes-built-and-left-out) does, would have left the lists.
  A second reader found that whoever kept paying the old address could hide a stuck part for the whole grace window. So now only earlier parts count. The runs here lack that. Until then a part that pays enough, and that miners lack, is neither announced again nor shown as stuck.
- **A coordinator asks for a poll only for its next three sweeps.** Reports confirm the others long before their turn.
- **A backlog is reviewed after a millisecond for each flight,** between 50 and 500 ms. A routine look in the mempool is for 200 reshapes and not 1,000.
- **The stand-in ledger shares its lock** between reads and repeated submissions, and one thread writes its record. A hundred signers submit each payout, and on a busy host they had waited 200 to 340 ms for their verdicts.

These were timed together. Each has its own row above, and that is all we know of what it gains by itself.

## The result

| Options | Seed | Wait, ms | Median | Sweep, s | Handover, s | Signers, s |
|---|---|---|---|---|---|---|
| the hard case, before | 6431 | | | | 185 | |
| the hard case | 7101 | 1,604 | 574 | 102.6 | 116 | 2,356 |
| `--signers 100` | 7102 | 951 | 90 | 7.4 | 26 | 306 |
| none but `--set batch_interval_ms=50`, without `perf` | 6902 | 116 | 56 | 4.4 | 27 | 193 |

All were correct, and refused nothing. They still had the limit of two unsigned turns. In the hard case only the bursts waited over 860 ms: the slowest request came with the loss, and was deferred for 1,436 of its 1,733 ms.
The loss wasted 5% of the signatures.

These are at `854e0414`, with the longer queue of turns, and without `perf` or frame pointers. They too were correct, and refused nothing.

| Options | Seed | Wait, ms | Median | Sweep, s | Handover, s | Signers, s |
|---|---|---|---|---|---|---|
| the hard case, losing the east and a leader of the log | 7103 | 1,449 | 721 | 84.2 | 98 | 2,031 |
| a million coins and 20 million depositors, losing the other leader, at `b352e730` | 7106 | 1,421 | 696 | 180.0 | 194 | 4,186 |
| the same with 40,000 coins and 2 million depositors | 6415 | 1,316 | 674 | 12.5 | 25 | 320 |
| none | 6903 | 155 | 79 | 4.2 | 28 | 188 |

Without its leader the log made 3.7 blocks a second, and every 4 s had a wait of about 1,050 ms. Fewer blocks cost the signers less, which may be why that sweep was faster, but eight sweeps a block then barely kept them supplied.
With a million coins the sweep was twice as long and the waits the same. A signer had up to 1,093 MiB, and under 2 of the host's 128 GiB stayed available.
The hard case's slowest request, at 1,856 ms, came as the provider returned, when the log stood still for a second.

**Reading the history still took 101 s,** and 25 with 40,000 coins. We did not find out why. The statements are the suspect: they are read from one gateway after another, and page by page.

## The roofline

| Limit on 488,559 coins | Sweep, s |
|---|---|
| The ledger: 17,400 inputs a block | 28 |
| The log: eight sweeps in each of 8.7 blocks a second | 43, or 100 without a leader throughout |
| The arithmetic on all 32 vCPUs | 38 |
| That, beside the 10 vCPUs that this federation and its relays use at rest | **56** |
| Measured | 103 and 84 |

**Entry 64's 26 s were too few.** A signature takes 1.64 ms alone, and 2.4 when all vCPUs are busy, probably because they are pairs that share a core. So this host cannot reach 50 s with this arithmetic.
Of its 32 vCPUs the arithmetic had 12, the signers' other threads 9.6, the relays 2.2 and the other nodes 3.3. The sweep's rests left 4.3 idle for payouts.

## Not done

- The main thread's 5 vCPUs have no single cause left. Every reply runs all duties, and each run measures every committee's pace. Running only the sessions for a background reply might save half.
- Nonces ordered ahead would only move work into a ceremony that lasts 1.7 s. With a machine for each signer, 100 coordinators already outrun the ledger.
- A signature still costs 1.64 ms, against a target of 1.4. Its additions are 47% of that, and a hint's weights have 384 bits however they are chosen. Inversions (6%), sorting into buckets (8%) and a call to the kernel for each nonce (3%) would all have to go.
- A settled deposit takes the follower about 4 µs, by the funding's profile. So a block of 10,000 still holds payouts up for 40 ms. Snapshots have their own thread.
