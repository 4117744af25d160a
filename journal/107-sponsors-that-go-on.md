# 107. Sponsors that go on

**Problem.** Outside testers left a payout unmined for 24 blocks beside a funded sponsor, in several ways (bugs 490, 491 and 493). Only the chosen options were built. The others were argued.

| Question | Chosen | Not chosen |
|---|---|---|
| A child that miners lack | Submit the same one after each block. It costs no fee. | Raising it pays for a fault that no fee mends. |
| A refused replacement | Beat the rival's own rate at once. | Raising only when refused fails on Core 31, which refuses nothing while older miners do. A higher cap would change a promise. |
| A trickling answer | Bytes earn time: 1 s for 1,000, and up to 20 s for the first 200. | A fixed limit brings back [bug 93](bugs/93-a-slow-block-was-never-read.md). |

**Left: sponsors still idle while the log stands still (W5).** Bidding by the sponsor's own estimate was built and held back. The cap's checks in `lab/outside/promises/sponsors.py` and `lab/harness/src/hostile/sponsors.rs` go by the log's bids, so they must first learn the ledger's.

**Not measured:** the cost in `bench vault`.
