# 107. Sponsors that go on

**Problem.** Outside testers left a payout unmined for 24 blocks beside a funded sponsor, in four ways (bugs 490 to 493). Only the chosen options were built. The others were argued.

| Question | Chosen | Not chosen |
|---|---|---|
| A child that miners lack | Submit the same one after each block. It costs no fee. | Raising it pays for a fault that no fee mends. |
| A refused replacement | Beat the rival's own rate at once. | Raising only when refused fails on Core 31, which refuses nothing while older miners do. A higher cap would change a promise. |
| No log | Go by the own node's tip and estimate, for payouts only. | Dropping only the guard leaves an old rate and an old stuck list. Reshapes and restocking can wait for the log. |
| A trickling answer | Bytes earn time: 1 s for 1,000, and up to 20 s for the first 200. | A fixed limit brings back [bug 93](bugs/93-a-slow-block-was-never-read.md). |

**Who can steer it.** In an outage, the sponsor's own node sets the bid, up to `max_fee_rate` and the cap. Only the sponsor's wallet is at stake.

**Not measured:** the cost in `bench vault`.
