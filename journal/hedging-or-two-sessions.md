# A second session after a timeout, or always two

When a member of a session stalls, the payout waits for the timeout, and then for a second session. Starting two at once might
hide that wait, at twice the signing cost.

`CUSTODY_VARIANT=two-sessions` at `479e22a` gives each payout a twin session straight away, made of every sound member that the
first left out and then the fastest of the rest. If both stall, it hedges as usual. It was removed in `19718fb`.

The machines, faults and units are those of [the other trade-off](standing-or-rotating-lead.md), and the hedging rows are the
same runs as its standing ones.

| One site, `479e22a` | Sessions | p50 | p99 | worst 5 s | max | CPU s |
|---|---|---|---|---|---|---|
| no fault | hedged (three runs) | 85, 81, 78 | 155, 141, 146 | 190, 171, 174 | 194, 199, 197 | 156, 162, 156 |
| | always two | 89 | 158 | 185 | 195 | 169 |
| 21 paused | hedged | 95 | 395 | 408 | 410 | 224 |
| | always two | 90 | 158 | 299 | 403 | 255 |
| 4 slow | hedged | 84 | 164 | 198 | 306 | 225 |
| | always two | 92 | 182 | 199 | 226 | 221 |

| Four regions, just before `a30a256`, with its fix | Sessions | p50 | p99 | worst 5 s | max | CPU s |
|---|---|---|---|---|---|---|
| no fault | hedged | 591 | 703 | 711 | 730 | 120 |
| | always two | 589 | 715 | 738 | 757 | 115 |
| 21 paused | hedged | 497 | 1,032 | 1,221 | 1,321 | 118 |
| | always two | 498 | 1,048 | 1,229 | 1,363 | 112 |
| 4 slow | hedged | 587 | 713 | 755 | 937 | 109 |
| | always two | 622 | 795 | 823 | 1,035 | 120 |

Two sessions bought nothing that one run a row can show. The paused rows on one site differ in their percentiles, but the stall
is the same, 410 against 403 ms: it is the wait for a stand-by, which no second session of a paused lead can shorten.

The reason is arithmetic. With a threshold above two thirds, two quorums cannot be disjoint: any two sets of 43 from 64 share 22
members. So a member that stalls in the first session is also in the second at least half the time. And once a member has been
late, the coordinator leaves it out, so a lasting fault costs one timeout and not one for each payout.

The cost is small as well, since a handover's CPU goes on the sweep; it is lost in the noise above. It would double the cost of
payouts under a heavy load, which we did not run. We keep hedging.
