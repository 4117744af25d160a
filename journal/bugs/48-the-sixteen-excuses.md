# Limits and exceptions that came after a failing run

From `git log -p 7ebe2eb..d894cfd -- README.md SECURITY.md`, and the rows of journal/verification.md.

## In the documents

| Id | The limit | Added in | The run that came first | Weakens |
|---|---|---|---|---|
| X1 | After an amendment that raises `max_fee_rate` or turns prices on, the reserve may have to write small coins off | `b1044ce` | 21 of 600 random histories failed the check that no write-off overdraws the reserve. The check got the same exception | M12 |
| X2 | A sweep of small coins has one child, and a second lasting rise holds up its epoch's retirement until fees fall | `3c9d897` | Priced seed 1320 failed to retire. Joins were mended, and the rest **Left** | B11 |
| X3 | A handover may overdraw the reserve while withdrawals go on, and whoever withdraws last bears the loss | `803bb18` | 7 of about 900 random histories did not retire; a first fix failed priced seeds 497 and 1243 | M12 |
| X4 | A crumb can be left behind at the reserve's expense | `bf8b827`, `803bb18` | The same review. Since then 4 of 1,500 seeds leave one that held priced deposits, and the check excuses it | M11, M12 |
| X5 | An amendment stops the log for up to 3.5 s, and acceptance for 4.9 s | `8233d42` | 38 amendments missed the target of 2 s, which was not mended | H6 |
| X6 | Former replicas' keys can give a new replica a false copy of a volume, and f + 1 of them can pass the past off as the present | `0b4543c` | The attack on volumes at `8f01fc1` failed the checker. Part was mended, and the rest **Left** | A9, L1 |
| X7 | A payout is mined within `fee_patience_blocks`, 12 by default, where the runbook at `7ebe2eb` said three blocks. A pin costs the reserve about 650,000 sat; with flat fees a pinned oversized payout holds up a retirement; in a vault under 11 BTC children may bid less than the maximum | `5dde52a` | The attacks on the money at `7ebe2eb`, in which small rises drained the reserve and tight change broke P4 | M12, M13, B11 |
| X8 | A flood that fills a gateway's link keeps it from catching up until the flood stops | `e8c5b06`, rewording a limit of `7ebe2eb` | Chaos on thin links, seed 3 | R1 |

These came after a review or a rewrite, and no failing run is recorded for them: a leader that overspends by showing blocks to a bare quorum (`2a9590f`); a lying
gateway's quote that lifts the signed bound; the swelling of proofs (`46c58b1`); the outflow limit used up by many accounts (`d27a289`); and the two general
disclaimers "nothing promises that a request is accepted, or that the reserve keeps its money" and "payouts and handovers wait for as long as it keeps the nodes apart" (`3f7e7b8`).
That a replica which votes from an old disk counts among the f is older than `7ebe2eb`, and followed a review (`63d9ccc`).

## In tests and checkers

| Id | What was eased | In | After | Weakens |
|---|---|---|---|---|
| X9 | A scenario waits until a second gateway has read as far as an acceptance before it must list it, "since a gateway answers as of its own position" | `6ec4335` | A withdrawal that one gateway had accepted was not listed by the other | U1 |
| X10 | The greedy profile with four signers lowers `min_ready` from 4 to 3 | `fbe256a` | One greedy member aborted the ceremony, which docs/testing.md says no single party may | H10 |
| X11 | `outside: fairness.doubtful` allows one more entry in each block, so 1.77 sixteenths of the budget would pass | journal, row of `7828388` | It failed by 0.2% | L7 |
| X12 | The profile `hostile` sets `fee_patience_blocks` to 3; only `priced` judges the default | journal, row of `c1d4eef` | A pinned payout took over three blocks | M13 |
| X13 | **Gone with rules 3,** which have no oversized payout. It was: an oversized payout with flat fees may take three blocks where it took one, and the planner's overhead 26 vB where it was 25 | `e2cf289`; journal, "Still weaker" | The change to two change outputs | M13 |
| X14 | Random histories that amend parameters keep `grace_blocks` to 100, and end with prices on | journal, row of `d4eac04` | Over 100 of 1,500 seeds failed to retire a key in time | B11 |
| X15 | The API's fuzzer sends a request again after 503 `catching_up`, and judges the second answer by its status alone | `bf6e260` | 1 run of 196 failed | A13 |
| X16 | Nothing was eased, but nothing judges it either: with blocks slowing from 1 s to 30 s in a handover, 50 of 489 and 11 of 429 requests were deferred as `coins_in_flight` | journal, rows of `d9ec6fa` and `71b9805` | Those runs | M14 |
