# 117. Cliffs

*Measured from outside, at `3cf1f59e`, by testers who wrote none of the code. This is their report. Its tracer, scripts and raw results are not in this repository.*

At `3cf1f59e`, on unchanged binaries, with 4 signers unless a row says otherwise. **We saw no lost data and no wrong answer.** The benchmark's checker passed all 6 of its runs. Where our own client counted, all 1.4 million acknowledged withdrawals were paid, and no sequence was given twice.

Runs had three or six processors, often shared with builds, so ratios under 3 may be noise.

Each script exits with 1 at ten times its control. Scripts 6 and 7 do so at four times, which we chose after seeing their figures.

## Ranked

| Case | Command | Figure | Control | Runs | Cause |
|---|---|---|---|---|---|
| 1. One account fills the backlog, at Bitcoin's real pace and space | `full_backlog.py` | **Every withdrawal, transfer and opening gets 503 for 6 blocks, an hour** | acknowledged in 0.4 to 0.6 s (p99) | 2 | design |
| 2. A handover while our payouts fill the blocks (scaled) | `starved_sweep.py` | **Not over after 163 blocks.** 870 of 2,000 coins lie in unmined sweeps | 16 blocks | 2 | design |
| 3. 100 dashboards, with 200,000 small held deposits | `held_dashboards.py` | A quote takes **3.9 to 4.2 s**; 13 s with 400,000 | 22 to 26 ms | 2, and 1 | detail |
| 4. 500 event streams, at 500 withdrawals a second | `event_streams.py` | Streams follow **9 to 49%** of the log. A quote takes 0.7 to 2.5 s | 100%; 9 to 20 ms | 3 | detail |
| 5. Ten times the log's budget, from many accounts that retry at once | `overload.py` | A fresh request waits **6.3 to 6.8 s** (median), up to 28 s | 0.11 to 0.15 s if one account floods | 2 | design |
| 6. A handover with 400,000 held deposits | `held_moves.py` | It takes **110 to 125 s** | 14 to 16 s | 2 | design |
| 7. Two withdrawals a second of about 1,200 coins, 10 signers | `large_withdrawals.py` | Small ones wait **0.8 to 1.2 s** (median), up to 3.1 s. Large ones take up to 10 s or more to be accepted | 0.11 s | 3 | design |
| 8. 5 of 16 members flood | `custody bench handover --signers 16 --coins 5000 --depositors 20000 --flood 5` | The wait is **1,211 ms** | 160 ms | 1 | not traced; all share the processors |

## Causes, and what to change

No change has been tried.

**1. One flag closes the whole federation.** `measure_backlog` in `federation/src/withdrawals.rs` sets it once unsettled payouts exceed 7.9 million vB. One account got there with 252,343 small withdrawals in 80 to 111 s, for about 2.8 BTC in fees (arithmetic).

- `examine` and the gateway's `check_room` ignore the request's kind. So transfers and openings stop too, though they need no block space.
- The room goes to whoever comes first, at an unchanged price.
- Payouts count until they settle, so the first five blocks free nothing.

By arithmetic, the lasting limit on Bitcoin is **53 withdrawals a second, with every block to ourselves.** The default benchmark sends 50.

*Change:* exempt transfers and openings, which is small. Give each account a share of the room, and keep the last part for accounts with nothing unsettled. Let the price rise with the backlog. Stop counting a payout once most members see it in a block.

**2. Payouts always outbid the sweep.** Sweeps pay m + 1, and payouts 1.25 m + 2. The backlog rule lets payouts fill every block, and keeps nothing for a handover. No sponsor raised the stuck sweeps: `Market::is_met` in `sponsor/src/bid.rs` is content with m.

In a third run, the old epoch retired 18 blocks after the load stopped. So one busy account can keep coins under the old key while it pays.

The stand-in's estimate stayed at 1 sat/vB, where a real node's would rise. We did not test what sponsors do then.

*Change:* during a handover, shrink the payouts' room so that part of each block is left for sweeps. Let sponsors raise what blocks keep passing over, whatever the estimate says.

**3. Each overview walks all held deposits, several times.** `perf` shows `State::books`, `answers::retired::stranded` and their iterators. With 400,000, one overview takes 320 ms, and `/metrics` 180 ms. Strangers can send such deposits: 200,000 cost 4 BTC and their mining fees.

All slow reads share one queue, `View::read`, with a thread for each processor. So quotes wait behind the dashboards, and by reading so do proofs, statements and the answer to a repeated request. A withdrawal needs a quote first.

*Change:* keep running totals of held deposits, and make the overview once for each block. Give quotes, proofs and repeated requests their own threads.

**4. Each stream rebuilds every event.** `read_page` in `gateway/src/http/events.rs` reads the index and writes JSON for each client. `Snapshot::transaction` looks up each payment of a payout again, for each of its events.

A gateway admits 512 streams, which two processors cannot feed. They share the queue of case 3, as do pages: 100 clients that read a busy account's pages made a quote take 0.5 to 3.3 s.

*Change:* encode each block once, and share those bytes among live streams. Put replays and long pages behind all other reads.

**5. An overload is a lottery.** The rate holds at the script's budget of 409 a second, and waits are normal 3 s after the flood. But `take_a_place` drops a request after 1.5 s, and it comes back as new, so polite clients lose.

With `--all` (one run), the median was 6.5 s at twice the budget or beside transfers, 3.6 s beside clients that pause, and 1.1 s if only one gateway was flooded. At the recommended budget, with a gateway on one processor and 15,000 connections, the rate fell from about 2,100 to 1,300 a second. Balance reads went from 32 to 794 ms (one run).

*Change:* let a retry keep its place, and order the line by the fee offered.

**6. Moves have no limit.** `plan_moves` runs first in each review, and counts toward none of the limits on reshapes. About 2,400 transactions were pending at once, which is 23 full blocks. By reading, the sweep's later transactions queue behind them. The wait was 0.6 to 2.4 s in four runs, against 0.1 to 0.6.

*Change:* bound the pending moves, and start the small ones after the sweep.

**7. Small withdrawals queue behind large ones.** Payouts are signed in order, so by reading ten parts of 165 inputs hold up all that follow. Only one withdrawal in parts may be unsigned, so the others get `awaiting_signatures`.

A bank run showed the same. 20,000 accounts took 88% of all balances in 14 s, and small withdrawals waited 3.8 s (p99) against 0.12. A second run, in mid-sweep, had only 0.4 s.

*Change:* merge coins for a large withdrawal before accepting it, on the background lane, so that its payout has few inputs.

## What held

One run each.

| Case | Result |
|---|---|
| 100,000 deposits at activation; three handovers in a row; 2 members flood (7 signers) | waits of 494, 451 and 245 ms, against 343 |
| `custody chaos --profile greedy`, 7 signers | 2,488 ms against 920; nothing refused |
| No block for 110 intervals | the p99 grew from 0.15 to 1.9 s, and was normal within 20 s |
| 5,600 balance reads a second; 10,000 idle connections; 100 dashboards | median wait under 130 ms. **Reads hardly slow payouts:** 190 ms with 500 streams, on shared processors |
| Syncs of 500 ms at 2 of 7 signers, a replica or a gateway | p99 at most 440 ms, against 149 |
| Bitcoin calls of 1 s at 2 of 7 signers | 262 ms. At 3 of 7, beyond the bound, 3 s |
| Kills and wipes of each role, and an amendment, at 85% of the recommended budget | ready within 5 s, after a minute of log; p99 under 0.9 s |
| 8 segment ends, with replicas and a gateway pruning, at 2,500 a second | longest wait 1.7 s |
| 733,000 withdrawals, at 3,600 a second | no trend in the wait. Snapshots grew to 25 MB. Restarts took 1.3 to 2.4 s, and a wiped gateway 21 s |
| 2 million coins | 370 to 480 MiB a node, and restarts within 2.6 s. Each snapshot writes all 80 MB |
| 40 million depositors, idle | 1.6 GiB at every node, and a signer's restart in 3.8 s |

## Not tried

5 million coins, 100 million depositors, a flood of openings, and other people's fees. Nodes shared one address, which is exempt from the replicas' rations, so real catch-ups will be slower.
