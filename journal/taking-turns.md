# Members take turns, and a payout hedges early

*Taking turns and the early hedge were [deleted later](20-scheduling-sweeps.md).*

**Problem.** Once [the batch is exact](07-planner.md#when-a-batch-closes), a wait is 86 ms and a payout's way from its block to the ledger. That way
takes 16 to 24 ms at rest. In a ceremony it took up to 213, and the p99 of 5 seconds is made of two or three such payouts.

## Where it goes

We timed each payout from its block's timestamp, by the signers' logs (`CUSTODY_LOG=signer::relayer=trace`). In a quiet run the first
signer has the state after 11 ms and nearly all after 15, the signature is made at 17 and the ledger has answered at 19. About 3 of those are the
anchor's sync. The ledger added at most 7 ms to nearly all of the slowest payouts, and 17 to 40 to a few, so we left it alone. A devnet's
nodes share one scheduling group, so their priorities do act on one another. Nodes that are started in sessions of their own may not; we did not measure that.

A profile showed that a ceremony is 7 core-seconds within 0.4 s, half of it on the followers' threads. It comes in lumps of about
8 ms at each of 73 followers: the cards' proofs, the dealings, the verdicts, the key, the share proofs. Each phase ended as fast as the host
could go, so one payout met several lumps. The 64 reports of each ledger block were another, every second.

## What we changed

- **Turns** (`3c35c1a`). While payouts flow, members speak in index order over 128 ms, in each phase and for each new ledger block.
  We did not cap such entries in a block instead: a liar could fill the cap, and across regions each phase would take many blocks.
  Nor did we lower the checks' priority, as the payout is behind them on the same log.
- **Smaller lumps.** Verification shares come from forward differences, with about 8,000 point operations for 19,500 (`27afa79`). Cards
  that the active committee already has are not checked again (`e3fe5ab`).
- **An early hedge** (`142d8f8`). In a sweep, a payout now and then took 45 to 110 ms to sign although nearly all signers had its
  block on time. We took that for one stalled member and the timeout of 40 ms. A first session that lacks only a few answers now gets 5 ms
  and twice the quorum's delay. **This is not shown to help**: in virtual time a paused member costs under 30 ms, but on the host about one
  payout in two runs still took over 45 ms to sign, in the sweep's first second. The lead's own thread may be the one that is held up.

## Measured

`custody devnet up` and `custody bench handover --attach`, with those logs on, on 32 vCPUs (EPYC) that ran nothing else. Every run was
correct. *Lost* is the time for which the physical host kept vCPUs waiting, in a run of about 36 s. The first two rows ran in turn, and the
third a quarter of an hour later. It has other people's changes too.

| | Worst 5 s p99, ms | Lost, s | Key generation, s | Sweep, s | Overhead, vB |
|---|---|---|---|---|---|
| before (`2dc2e86`) | 168, 214, 219 | 19, 54, 20 | 0.44, 0.66, 0.48 | 3.1, 4.7, 4.2 | 22.9, 23.8, 22.3 |
| all but the hedge (`e3fe5ab`) | 213, 130, 234 | 42, 3, 47 | 0.69, 0.58, 0.73 | 4.5, 3.1, 4.8 | 32.8, 18.2, 23.9 |
| all (`622c18b`) | 150, 185, 168, 155, 153, 129 | 3, 2, 10, 18, 0, 0 | 0.56 to 0.76 | 2.8 to 4.1 | 23.1, 19.3, 21.5, 13.2, 28.5, 25.2 |

**The runs in turn show no gain in the worst 5 s**: the host's other tenants decided them. They do show it at rest, where each second's
longest wait after the sweep went from about 125, 140 and 135 ms to about 110 in all three runs. The third row is better than the first,
but mostly met a quieter host.

The turns cost key generation about 0.15 s here. With a machine for each node they buy little, and took it from 0.2 to 0.6 s (one run).

## Leaving processors free: not kept

Since waits followed the time lost, we guessed that a sweep on every vCPU invites the host to take them away. At `622c18b` we confined all
background threads to some of the vCPUs, from outside with `sched_setaffinity`. Each run followed the one in the third row above.

| vCPUs for sweeps | Worst 5 s p99, ms (the run before) | Sweep, s (the run before) |
|---|---|---|
| 24 | 141 (150), 161 (168), 130 (153) | 3.9 (3.4), 4.4 (3.6), 3.4 (2.8) |
| 16 | 130 (185), 150 (155), 130 (129) | 5.8 (3.2), 6.9 (4.1), 6.6 (2.9) |

It won five pairs of six, but three of them by under 10 ms, and every figure is inside the range without it. In two more runs we switched between 32, 24 and
16 every 400 ms, and the payouts' medians were within 3 ms of one another. That does not pay for a sweep that is a fifth slower, or twice as
slow. The host was fairly quiet throughout, so the guess is untested where it would matter most.

## What is left

The slowest payouts are still those of the ceremony (40 to 100 ms), where every member derives its share at once, and of the sweep's first second.
