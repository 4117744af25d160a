# 48. Our checkers excuse bugs

**Status:** partly fixed, and the rest given up

**Found by:** the independent reader who listed the promises, and independent testers of fresh seeds and of the money rules, at `d894cfd`.

**How it showed.** Sixteen limits and exceptions had each come after a failing run: [X1 to X16](48-the-sixteen-excuses.md). Later readers found more.

**Cause.** When a run failed and the system had no ready fix, the check or the promise was narrowed to fit.

**Fix.** X9, X10 (bug 36), X15 and X16 are gone, and so are these.

- X1, X3 and X4 (bugs 10 and 16): with prices on, the histories let no cost overdraw the reserve. Their operators top up if they voted for what it did not cover.
- X2 (bug 14): the histories' miner judges parent and child together, and in `lasting_fees.rs` fees stay up.
- A halt turned off the history checker's look at the chain. Now only rewound deposits are excused.
- Chaos passed if every request was refused. One refusal now fails it, unless a rise in prices overtook that request.
- With `--leavers`, the simulator's operators go as soon as `may-leave` would allow, and a deep reorganisation follows at once.
- The check of M14 bore `fees_too_high` for ever, and now for 5 s after fees fall, outages apart.
- Other fixes had eased five tests. A whale's payout is again due in 2 s, and a spare dies at once. The outside check demands a read of each grace window. A bait is excused only if its signer had read that plan. An override ends with the founding that [needs it](01-old-disks-fork-the-log.md).

**Tests.** `a_true_history_passes_and_each_lie_about_it_is_caught`, `a_run_fails_if_one_honest_request_is_refused`, and the falsification `M14 old fees`. CI plays `--leavers`. [The runs](../verification.md#reviews-and-runs) are in the journal.

**Cost.** None to the system.

**What failed.** Leavers who went at the retirement, without asking `may-leave`, failed 8 of 400 seeds, so that advice is needed. Some easings are forced and stay: a higher fee in `costs.rs` (bug 10), a deferral while the whale's smaller crumbs are merged (bug 15), and those that the entries of bugs 10, 13, 14, 15, 57 and 58 give. Bug 83 has one that no fix forces.

**Review.** Other readers found the new checks at least as strict, but for the leavers' wait for `may-leave`, which the runbook justifies. [The longer notes](notes.md#bug-48) have their findings.

**The last excuses.** Old seeds keep their scripts, so each excuse that shapes a script has a variant without it, which CI plays.

| Excuse | Without it | Found |
|---|---|---|
| Operators stay for a deep reorganisation | CI plays each of its seeds that has one again with `--leavers --deep`. That gives the classic seeds a seasoning that covers the rewind, as M20 assumes | seed 7002166, whose leavers had not waited for `may-leave`, and now do |
| X7: a patience of 12, pins, and a small vault's low bids | `hostile-ledger` holds payouts to three blocks, under pins, and its vault starts with at most 3.5 BTC. A pin of an oversized payout now has tests | [bug 100](100-a-pinned-oversized-payout.md), with flat fees only |
| X11: one more doubtful entry in each block | The second reader found the clause true to the code, and the code wrong. The allowance is gone | [bug 99](99-one-queue-spent-anothers-savings.md) |
| X12: one profile alone judges the default patience | `--real-settings` has it, with prices, seasoning, leavers, the brake and amendments. So have three new kinds of random history, two with fees that stay up | seed 7000125, by the checker's fault, and seed 7002174, which still fails by [bug 17](17-a-stranded-withdrawal-is-never-paid.md) |
| X13: three blocks for an oversized payout with flat fees | It stays. Three blocks are what M13 promises at the least patience, and one would take the prepayment that drained the reserve. The 26 vB are a cost, and no promise | bug 100 |
| X14: histories that amend keep `grace_blocks` low, and end with prices on | New ones draw up to 3,000 blocks and any patience, and end with any prices. Only a retirement may wait for its window | [bug 101](101-a-higher-lowest-rate-was-a-spike.md) |
| `form` in `lab/outside` took any dear payment to an old key for a backing | It needs a parent in flight, the money for its last bid, and a reserve that covers it. Six of seven new falsifications passed before. No recorded run has had a real backing | nothing |

**Under rules 3,** X13 is gone with oversized payouts, and the simulator no longer lowers fees for an orphan: its mempools expire what is in a child's way. The four seeds that needed that pass, in `no_seed_needs_fees_lowered_for_an_orphan`.
The check of promises has lost three excuses: U1 let a gateway lag by 250 ms, M9 asked nothing once a signer had left, and H1 granted one vote for a proposal that it could not parse.

Since [the merge](../82-one-outside-checker.md), the profile `faults` no longer allows `insufficient_liquidity`, and 75 of the 86 checks of a storm fail without evidence in every profile.

**What is left** is given up: the easing of bug 83's test, and the limits below. Each stands for something that the system cannot do, so all but one of the expected failures are those bugs' own.

| Limit | Its bug |
|---|---|
| X5: an amendment stops the log for up to 3.5 s | none. It misses a target of speed, and H6 holds |
| X6: former replicas' keys give a false present | 47. No rule can prevent it, but a forged copy is no longer served |
| X8: a flood keeps a gateway behind | 40 and 18. No rule can empty a full link |
| Only the profiles in `lab/outside/storm` judge whether a balance is stale | 18 |
