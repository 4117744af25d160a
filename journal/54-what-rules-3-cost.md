# What rules 3 cost the main job

Correctness came first: members confirm blocks, payouts are signed in turn, and every transaction has a hook. Nothing was tuned. This entry is the baseline for the work on speed.

All runs are of `custody bench handover`, on a quiet host of 32 vCPUs without IFMA, with a new seed each.

## The default case

The release and `f3f47970` ran in turn. The release has flat fees and no seasoning, and the new code has both prices and seasoning, which lengthens its handover.

| | `e6a74625` | `f3f47970` |
|---|---|---|
| Wait p99 in the worst 5 s, ms | 293, 247, 232 | 553, 523, 349 |
| Wait p99, ms | 246, 245, 218 | 453, 413, 318 |
| Wait, median, ms | 104, 124, 99 | 86, 102, 93 |
| Sweep, s | 7.7, 8.3, 7.3 | 9.4, 9.3, 9.2 |
| Handover, s | 17.8, 16.6, 17.8 | 26.9, 21.0, 28.1 |
| Signers' processor time in it, s | 245, 250, 237 | 315, 288, 314 |
| Overhead, vB a withdrawal | 36, 25, 30 | 25, 32, 29 |

**The tail has doubled, and the sweep is a fifth longer.** The medians are no worse, but they now cover more idle seconds.

We measured only confirmation by itself, and only at rest: it [costs a payout nothing](45-members-confirm.md#what-it-costs), and a signer a third more processor time.
Our guess for the tail, which we have not tested, is the turns. A payout needs 43 members who wait for a processor behind the sweep's threads. A slow payout once delayed only itself, and now delays the next.
So the sweep's workers are the first thing to tame.

## Single runs, at `a1c3eba7`

| Options | Wait p99 in the worst 5 s, ms | Sweep, s | Retries |
|---|---|---|---|
| `--network regions` | 1,230 | 9.7 | 16 `awaiting_signatures` |
| `--signers 100 --network providers --fault lose-provider` | 4,092 | 22.9 | 229 `catching_up`, 3 `undecided` |

Both were correct and refused nothing. The second has 40,000 coins, so it is not yet the hard case. The demo, on two of those processors, passed in 25 s.

`--signers 7 --coins 500000 --reserve-percent 1 --fee-peak 900 --withdraw-percent 45` was correct too. It withdrew 45% of the vault, and answered every request within 11.7 s, not counting time above `max_fee_rate`.
It refused 8 of 5,703 as `insufficient_balance`, and its handover ended by itself after 73 s.
