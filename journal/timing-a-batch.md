# A batch is timed from its first request

**Problem.** The p99 wait was about 130 ms even at rest. `custody bench handover --waits` split that up: the slowest request
of every second waited about 125 ms for its payout to be planned, and the rest took 10 to 30. A batch closed 100 ms after the
last close, rounded up to the log's next block. A shorter interval costs fees: a payout is 111 vB beside its recipients, so
25 vB a withdrawal takes 4.4 requests in each.

## The rules, simulated

A throwaway script drew 400 runs of each shape of traffic, all 50 a second on average, with 5 s of warm-up and then 17 s that
count. It took a payout to cost 114 vB, and everything but the batch to take no time. A cell is the median p99 of the worst 5 s in ms,
the median overhead in vB, and the runs above 25 vB.

| Rule | The benchmark's bursts | Poisson | Even | 200 a second for 0.5 s in 2.5 | Clumps of about 5 within 50 ms |
|---|---|---|---|---|---|
| 102 ms after the last close | 102, 23.3, 40% | 101, 22.3, 0 | 102, 22.3, 0 | 102, 19.9, 25% | 102, 18.6, 0 |
| 68 ms after the first request | 68, 24.5, 46% | 68, 25.9, 88% | 68, 28.5, 100% | 68, 19.1, 16% | 68, 15.6, 0 |
| **83 ms after it** | 83, 21.2, 30% | 83, 22.1, 0 | 83, 22.8, 0 | 83, 16.9, 10% | 83, 14.2, 0 |
| 98 ms after it | 98, 18.7, 11% | 98, 19.3, 0 | 98, 22.8, 0 | 98, 15.1, 6% | 98, 13.0, 0 |
| 118 ms after it | 118, 16.1, 2% | 118, 16.5, 0 | 118, 19.0, 0 | 118, 13.3, 4% | 118, 11.6, 0 |
| a budget, 40 to 100 ms | 100, 23.2, 26% | 83, 23.3, 0 | 81, 23.0, 0 | 94, 20.8, 16% | 50, 20.0, 0 |
| a budget, 70 to 120 ms | 115, 19.7, 8% | 86, 23.0, 0 | 81, 23.0, 0 | 120, 16.6, 6% | 77, 15.3, 0 |
| a budget, 45 to 83 ms | 83, 23.8, 38% | 83, 22.5, 0 | 83, 22.8, 0 | 83, 20.3, 17% | 65, 17.8, 0 |

Timed from its first request, a batch holds one request more for the same longest wait. At 83 ms it is quicker than the old rule on
every shape, and costs at most half a vbyte more. The default is 85, which leaves 2 ms for a request to reach the leader.

**A fee budget lost, and was not built.** Each request earned 22 or 23 vB, each payout spent its cost, and the wait shrank as
credit grew. We expected it to win. But the worst 5 seconds are the calmest, and that is just when the credit runs out: it
shortens the waits that do not count, and spends fees on them. It wins only on traffic that comes in clumps. Even that would not
last through a handover, whose float of 300 coins keeps payouts 55 to 75 ms apart.

**Thin runs still miss 25 vB.** The benchmark sends 30 a second between its bursts, and a handover with few of them costs up to 32.
No rule avoids that without waits of about 120 ms at those times. Whoever prefers that sets `batch_interval_ms = 120`.

## Making the 85 ms exact

With blocks 25 ms apart, the wait could gain a block at each end.

- **At the end**, the bulletin asks the application for its deadline, and a block that would come less than a pace before it
  waits to be the one that meets it. Blocks are no closer together than before.
- **At the start**, the batch opens at the time in its first request's id, and not at its block's. Otherwise every payout across
  regions, where blocks are 150 ms apart, would wait for a second block. The id is believed only between the last block and this
  one, so a client cannot force early payouts, and one with a wrong clock moves the deadline by at most a block.

We weighed holding requests back at the leader, so that a batch is one block. That is exact and makes fewer blocks, but every
acceptance would take as long as its batch, and two places would decide one thing. A pace of 10 ms would cost every follower its work
for each block two and a half times as often.

**What we got wrong.** At first every batch waited out its interval, and four tests failed that withdraw once and expect a
payout. They were right: on a quiet federation that is 85 ms for nothing. A request that ends a quiet second now goes at once.

[Taking turns](taking-turns.md) has the measurements of both changes.
