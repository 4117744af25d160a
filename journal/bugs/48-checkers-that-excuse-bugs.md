# 48. Our checkers excuse bugs

**Status:** partly fixed

**Found by:** the independent reader who listed the promises, and independent testers of fresh seeds and of the money rules, at `d894cfd`.

**How it showed.** An independent reader found sixteen limits and exceptions that had each come after a failing run: X1 to X16 in [the list of promises](../../lab/promises/PROMISES.md). Later readers found more.

**Cause.** When a run failed and the system had no ready fix, the check or the promise was narrowed to fit.

**Fix.** X9, X15 and X16 are gone, and so are these.

- A halt turned off the history checker's look at the chain. Now only rewound deposits are excused.
- Chaos passed if every request was refused. At any size, one refusal now fails it, unless a rise in prices has overtaken that request.
- The simulator kept operators for a deep reorganisation. With `--leavers` they go as soon as `may-leave` would allow, and one follows at once.
- The check of M14 bore `fees_too_high` for ever once fees had passed the cap. It now bears it for 5 s after they fall, outages apart.
- The fixes of other bugs had eased five tests. A whale's payout is again due in 2 s, and a spare dies at once. The outside check demands a read of each grace window. A bait is excused only if its signer had itself read that plan. An override ends with the founding that [needs it](01-old-disks-fork-the-log.md).

The rest go with the fixes of their bugs.

| Excuse | Goes with |
|---|---|
| X1, X4: the reserve may write off small coins and crumbs, and `may_overdraw` lets the histories pass | 16. Gone: with prices on, the histories allow no cost to overdraw the reserve |
| X2: a second rise holds up a retirement. The histories lower fees at their end, and their miner takes any transaction that has a child | 14. Gone: the miner now judges parent and child together, and in `lasting_fees.rs` fees stay up |
| X3: a handover may overdraw the reserve | 10. Gone with prices on. The histories' operators now top up if they voted for what the reserve did not cover |
| X5: an amendment stops the log for up to 3.5 s | no bug. It misses a target of speed, and H6 still holds |
| X6: former replicas' keys can pass the past off as the present. A forged copy is no longer served | 47, which shows why no rule can prevent that |
| X7: twelve blocks of patience, the cost of a pin, and low bids in a small vault | 10 and 15 |
| X8: a flood on a gateway's link keeps it from catching up | 40 for what a stranger can make it hold, and 18 for its answers meanwhile. No rule can empty a full link |
| X10: the greedy profile lowers `min_ready` | 36. It is gone |
| X11: one more doubtful entry in each block | none, if a second reader confirms that it is the documented top-up from a leader's savings. It is then still wider than that top-up |
| X12: only one profile of `lab/outside` judges the default patience | none. Three blocks is the stricter setting, but a pin's cost at the default is bug 10 |
| X13: an oversized payout with flat fees may take three blocks | 15 |
| X14: histories that amend keep `grace_blocks` low, and end with prices on | 14 and 16 |
| The simulator lowers fees for an orphan that can get no child | 17 |
| The history checker holds a balance only against its own position. Only `lab/promises` judges whether it is stale | 18 |

**Tests.** `a_true_history_passes_and_each_lie_about_it_is_caught`, `a_run_fails_if_one_honest_request_is_refused`, and the falsification `M14 old fees`. CI plays `--leavers`. [The runs](../verification.md#reviews-and-runs) are in the journal.

**Cost.** None to the system.

**What failed.** Leavers who went at the retirement, without asking `may-leave`, failed 8 of 400 seeds, so that advice is needed. Two easings are forced and stay: a higher fee in `costs.rs` (bug 10), and a deferral while the whale's smaller crumbs are merged (bug 15).

**Review.** Second readers found the change for halts, and those to the checks of U2 and B12, as strict or stricter.

**Still open.** The rows that are not marked as gone. X7 and X12 to X14 have outlived most of their bugs, and nobody has yet tried the tests without them. Without `--leavers`, the simulator still keeps operators for a deep reorganisation: `known_bug_48_operators_may_leave_before_a_deep_reorganisation`.
