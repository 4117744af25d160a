# One standing lead, or a new one for each payout

A standing lead is a single place for payouts to stall, and it may sit in the worst region. Rotation spreads both risks, but
every member must then hold nonces from every peer and ping them each second. We built both.

`CUSTODY_VARIANT=rotating` at `479e22a` starts each payout's ranks at the member whose index is the plan's number modulo the
committee's size, and skips silent members. It was removed in `19718fb`.

Each row is one `custody bench handover --attach` on a fresh 43-of-64 federation, on [the machines described
here](real-machines.md). Waits are in ms, and CPU is all signers' over the handover. The faults begin during the sweep, and last
10 s on one site and 16 s in regions. *Paused* is 21 members, the standing lead among them. *Slow* is four others, which run
20 ms in every 200.

| One site, `479e22a` | Lead | p50 | p99 | worst 5 s | max | CPU s |
|---|---|---|---|---|---|---|
| no fault | standing (three runs) | 85, 81, 78 | 155, 141, 146 | 190, 171, 174 | 194, 199, 197 | 156, 162, 156 |
| | rotating | 86 | 163 | 181 | 202 | 165 |
| paused | standing | 95 | 395 | 408 | 410 | 224 |
| | rotating | 91 | 179 | 241 | 382 | 239 |
| slow | standing | 84 | 164 | 198 | 306 | 225 |
| | rotating | 88 | 226 | 263 | 281 | 210 |

| Four regions, just before `a30a256`, with its fix | Lead | p50 | p99 | worst 5 s | max | CPU s |
|---|---|---|---|---|---|---|
| no fault | standing | 591 | 703 | 711 | 730 | 120 |
| | rotating | 521 | 703 | 797 | 820 | 119 |
| paused | standing | 497 | 1,032 | 1,221 | 1,321 | 118 |
| | rotating | 554 | 1,364 | 1,470 | 1,490 | 111 |
| slow | standing | 587 | 713 | 755 | 937 | 109 |
| | rotating | 533 | 801 | 918 | 964 | 122 |

It is closer than we expected, and with one run a row the small differences mean nothing.

- **Rotation has the better median in regions**, by 50 to 70 ms, because our standing lead happens to be in the region furthest
  from the ledger. It has no better tail, presumably as a quarter of its payouts are led from there too, and later ones wait behind them.
- **A pause costs both one stall** of about the same length: 410 and 382 ms on one site. How many requests it catches, and so
  the p99, depends on whether the load is in a burst. Rotation won that row on one site, and lost it in regions.
- **A slow member hurts rotation more**, as it keeps getting turns. On one site the standing lead had 3 seconds with a wait
  of 200 ms or more, and rotation had 6. The fair reply is that we did not slow the standing lead itself.

We keep the standing lead. It had the better worst 5 seconds in four of the six cases, and clearly lost only one. It is less code, and at rest
only three members ping each second. Choosing the lead by its distance should get rotation's median without its tail, and
[was built later](choosing-the-lead.md).

Our first series in regions, at `479e22a`, is no evidence either way: which [links between replicas](real-machines.md#replicas-that-turned-each-other-away)
were missing decided more than the variant did. Its runs are listed there.
