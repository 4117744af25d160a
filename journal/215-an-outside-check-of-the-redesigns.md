# 215. An outside check of the redesigns

A model that wrote none of the code ran the release build of `bfaec05b` as real processes, under load and faults. **It found no loss, no wrong answer and no stall that lasted.** It found four slow returns, which break no promise.

The check lasted half an hour, on three processors of a host with a load of 130 to 460, and all data was on a tmpfs. So its times are rough. It must be repeated after any later fix.

[This patch](215-scripts.patch) has our scripts. They need the earlier testers' `stage.py` and `net.py`, which are not in this repository. Nobody else has read them, and we did not falsify a record to test their checks.

## The promises

They come from the README, SECURITY.md, the changelog, and the pages on the API and the architecture. Counts are of the seven runs of our own scripts that ended.

| Promise | Evidence | Result |
|---|---|---|
| P1: no coin is signed for twice | every transaction that a signer submitted | held |
| P4: an accepted withdrawal is paid once, exactly, in order and within two minutes | 35,017 withdrawals; the longest took 16.5 s from its 200 | held |
| A 200 is for good, with one `sequence` and `fee` at every gateway. Numbers have no gap, and follow real time | the same, and three gateways' lists | held |
| U1: a read never gives what a client has seen overtaken | 30,522 reads of a balance and as many of a withdrawal, each at another gateway just after a 200 | held |
| U2, U3: old and empty disks lose nothing, and a node returns unaided | 97 rounds, with 13 handovers and 55 ends of segments | held |
| Payouts go on while f replicas and n − t signers fail, also by halves | 27 of those rounds; paid within 1.6 s | held |
| A grey leader or a lost provider reorders nothing | four runs of the benchmark, by its own checker | held |
| With `payouts_per_turn` = 8, crashes reorder nothing. Nodes return with coins in pages | seed 9108 | held |
| A small account passes a flood, and no flood holds up a ceremony | the second run of the flood | held |
| The audit passes against the ledger, and no node exits or panics | all seven | held |

**Not judged:** lying members and replicas, cuts, upgrades, unsynced writes, deposits, transfers, proofs, a crowd of accounts, a repeat's place in line, and any committee above seven. Our own scripts had no delay on their links, so few blocks were in flight at a kill. Only the benchmark had delays.

## Every run

`blows.py` sends 40 withdrawals a second. In each round it strikes the leader and up to all other replicas, often the next leader too, and some signers and gateways. It kills, pauses, cuts off, empties and restores them, and then demands a payout and that all are ready.

| Run | Rounds | Withdrawals | Slowest return, s | Result |
|---|---|---|---|---|
| 9101: four replicas, 3-of-4 | 25 | 4,133 | 9.6 | held |
| 9102: segments of 100 kB, struck as they end | 17 | 4,999 | 21.2 | held |
| 9105: that with seven replicas, 5-of-7 and the regions' timing | 12 | 2,857 | 18.3 | held |
| 9106: small segments, and a blow while f replicas and n − t signers fail | 16 | 4,453 | 17.3 | held |
| 9108: 24,000 coins, and shared turns | 16 | 2,788 | 8.5 | held |
| 9110: as 9106, with seven of each and large segments | 11 | 3,101 | 10.0 | held |
| `flood.py` 9103, first run | | about 68,000 | | **not judged,** below |
| the same, second run | | 12,686 | | held |

In the flood one account keeps 2,500 requests waiting at a log of 65,536 bytes a second, which takes about 240 a second. Gateways are killed, emptied and paused, the leader is killed, and the committee changes. Small accounts had their 200 in 0.35 to 0.62 s at the median, and 1.1 s at most.

**The first run failed by our script.** It took over three minutes to start its bots, and then gave `devnet rotate` only 40 s to read the log that had grown meanwhile. The second starts them at once, gives that command and the audit 90 s, waits for the emptied gateway, and has shorter phases. It also turns Python's collector off, since the recorder had fallen behind.

These are `bench handover --signers 7 --coins 3000 --depositors 5000 --network providers --ledger-nodes own --warm-up 2`. All were correct, and refused nothing.

| Seed and options | Requests | The wait, ms |
|---|---|---|
| 9104 `--fault deaf-leader --burst 500` | 3,183 | 1,629 |
| 9109 `--fault slow-leader --burst 500` | 2,750 | 1,425 |
| 9111 `--fault flapping-leader --set volume_bytes=200000` | 1,084 | 832 |
| 9107 `--fault lose-provider --lose east --run 300` | 11,939 | 2,866 |

Of the earlier testers' scripts, that of bug 728 held 4 of 4. P1, C1, C7, H2, W15, Y3 and that of bug 288 held in one run each.
**G10 was not staged:** its five segments now take 466 kB, so no replica reaches the limit of 1 MB and prunes. Our copy sends until they have pruned, judges the same, and held.

## Slow returns

| Case | Service returned after | Why |
|---|---|---|
| The log needs a replica that has lost its votes in this segment | 5 to 10 s, and **14 to 18 s** with the regions' timing | It waits 15 view timeouts, which are 4.5 and 13.5 s. A backup from an earlier segment counts as an empty disk. The manual does not give this wait |
| Three replicas on old disks, beside a replica and a signer that can send nothing | **17.3 s,** once | That wait explains 4.5 s. We did not trace the rest |
| All replicas are emptied, with about 13 segments and no archive | **21.2 s,** once; 9.6 s with one segment | Not traced. It may grow with the segments |
| A gateway is emptied after 3.5 minutes of a full, thin log | It was not back after 70 s. The others served | By arithmetic: an address may read three budgets, so it needs half of that log's age. A trusted snapshot spares that. `devnet rotate` reads the log in the same way |

One replica also logged `ERROR … mailbox closed`, from the consensus library, at a segment's end. It went on.
