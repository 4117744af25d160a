# 48. Our checkers excuse bugs

**Status:** partly fixed

**How it showed.** A reader who had not written the code found sixteen limits and exceptions that had each come after a failing run, X1 to X16 in [the list of promises](../../lab/promises/PROMISES.md). A review of the checkers found more, which are in the last rows.

**Cause.** When a run failed and the system had no ready fix, the check or the promise was narrowed to fit.

**Fix.** Three excuses needed no fix of the system, and are gone or narrower.

- One halt used to turn off, for the whole run, the checks that every settled block is on the chain and that every deposit is in one. Now only the deposits in blocks that a vote has rewound are excused, and a block only while the halt lasts.
- Chaos passed if every request was refused. With fewer than 64 signers, it now fails unless more than half are accepted.
- X15: when the API's fuzzer sends a request again, it now holds the new answer against the schema too.

Each of the others has to go with the fix of its bug, whose own file says how far that has come. The table says what each was at `d894cfd`.

| Excuse | Goes with |
|---|---|
| X1, X4: the reserve may write off small coins and crumbs, and `may_overdraw` lets the histories pass | 16 |
| X2: a second rise holds up a retirement. The histories lower fees at their end, and their miner takes any transaction that has a child | 14 |
| X3: a handover may overdraw the reserve | 10 |
| X5: an amendment stops the log for up to 3.5 s | no bug. It misses a target of speed, and H6 still holds |
| X6: former replicas' keys can forge a copy, or the present | 47 |
| X7: twelve blocks of patience, the cost of a pin, and low bids in a small vault | 10 and 15 |
| X8: a flood on a gateway's link keeps it from catching up | 40 for what a stranger can make it hold, and 18 for its answers meanwhile. No rule can empty a full link |
| X9: a scenario waits for a second gateway to catch up | 18 |
| X10: the greedy profile lowers `min_ready` | 36 |
| X11: one more doubtful entry in each block | none, if a second reader confirms that it is the documented top-up from a leader's savings. It is then still wider than that top-up |
| X12: only one profile of `lab/outside` judges the default patience | none. Three blocks is the stricter setting, but a pin's cost at the default is bug 10 |
| X13: an oversized payout with flat fees may take three blocks | 15 |
| X14: histories that amend keep `grace_blocks` low, and end with prices on | 14 and 16 |
| X16: nothing judges deferrals when blocks slow down. Chaos still bears the refusal of up to half of its requests, and at full size of all | 41 |
| The simulator keeps operators if a deep reorganisation is to come | 12 |
| The simulator lowers fees for an orphan that can get no child | 17 |
| The history checker holds a balance only against its own position. Only `lab/promises` judges whether it is stale | 18 |

**Tests.** `a_true_history_passes_and_each_lie_about_it_is_caught` has two new lies, each told after a halt that undid nothing. We did not run them against the old checker. `a_run_fails_unless_most_of_its_requests_are_accepted` is new. Against a stand-in server whose second answer breaks its schema, the old fuzzer passed and the new one fails. [The runs](../verification.md#reviews-and-runs) with the stricter checkers are in the journal.

**Cost.** None to the system.

**What failed.** Chaos should bear no refusal at all, and CI's eight smaller runs had none in 20,817 requests. But a solvent vault can refuse a request when its coins stay in flight (bug 41).
We could not run the four full-size seeds, so the new rule leaves them out until their reports have been read.

**Review.** A second reader finds the history checker after a halt, chaos's count of refusals and the API fuzzer's second answer all stricter than before, with no limit or seed changed. The check of promise B12 had to bear a null address
from a gateway that is not caught up (bug 18), but it bore a named one too. It now demands the null, and six recorded runs keep that.
A second reader confirmed by reading that B12 is only stricter, and that the gateway names an address only when it is caught up.
A third found, also by reading only, that the later changes to U2, B12, M14 and the falsifications are each as strict or stricter, and that `known_bug_40_idle_connections_…` is as strict as before it bore a dropped connection.
M14 still excuses `fees_too_high` for the rest of a run once fees have passed the cap.

**Still open.** Our fault tests still excuse some of the open bugs, so they pass where a real federation could fail. Two of the excuses have expected failures of their own, and the others are shown by their bugs':
`known_bug_48_a_run_fails_if_one_honest_request_is_refused`, `known_bug_48_operators_may_leave_before_a_deep_reorganisation`.

**Eased by the fixes.** A last reader judged the 15 test files that had lost the most lines by `41728f2`, and found six looser. The higher fee in `federation/tests/federation/costs.rs` is forced by bug 10. These five are still to be mended:

- `federation/tests/federation/prices.rs`: the whale's final wait grew from 2 s to 31 s, and the reader found no rule that forces it.
- `lab/outside/promises/deposits.py`: the check of the grace window now passes with no read of `/v1/epochs` after an activation.
- `lab/simulator/src/play/signers.rs`: a signed bait is excused if any branch of a fork planned it, whichever branch the signer followed.
- `follower/tests/follower/volumes.rs`: a spare dies at least 3 s later than it did. Bug 1's rule forced that, and bug 54's fix may have made it needless.
- `bulletin/tests/bulletin/volumes.rs`: an override stays in force beyond the founding that needs it.
