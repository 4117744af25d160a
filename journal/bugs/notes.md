# Longer notes on some bugs

Each bug has an entry of about a page in [the index](README.md). Where its reviews, figures and later mends did not fit, they are here, in the order in which they came.

## Bug 1

These notes belong to [its entry](01-old-disks-fork-the-log.md).

**Review.** Reviews found a fork through a hung disk, a late notarization that hid a newer one, false certificates from former replicas or another federation, and a silent replica that was never called again. All are fixed. Sixteen real power cuts under load lost none of 1,151 withdrawals.
A tester of the rule against late votes reran the four original cases and some 260 rounds of kills, pauses, cuts and lost disks, with four and seven replicas, both presets and changes of volume, and found no fork and none of 476 withdrawals lost.
Beside a dead replica, though, a second restart as soon as the first replica votes now stops the log until the dead one returns (`hosts.rs` and `found` in `witnesses.rs` were eased to wait for a witness), and restarts in a row across regions stretch the timeouts until each takes 24 to 41 s, where it took under 5. The runbook now says to wait until a replica is ready.

## Bug 10

These notes belong to [its entry](10-rises-in-fees-overdraw-the-reserve.md).

**Review.** Running attacks found two faults, each now with a test that fails without its fix. Each payout leaves a coin, and merges began only at `max_coins`, so 1,700 ordinary withdrawals or a flood of deposits made users prepay. A short reserve now has coins merged.
And a deposit in each block of the grace window got a sweep each, which stalled a handover that began with `sweep_cost`. Such small sweeps now wait for cover, or for the window's end. No cost overdrew the reserve in the new random histories, some with amendments and rewinds.
History 40590 later did: after an amendment, a child took the fee of the open batch. It must now leave that (`a_child_leaves_the_money_of_the_open_batch`).
On real processes, 6,000 small deposits at up to 150 sat/vB, and a trickle into a handover with less than `sweep_cost`, overdrew nothing. The two tests that merges made us stage anew assert as much as before.
Real processes showed that the documents, tests and checkers had the least gift 3 sat too high, since a sweep's share is of 366 vB. They are now exact. The rule on the open batch was only read.
On real processes at 100%, 6,000 deposits of 29,915 sat and a rise to 500 sat/vB stalled a handover that began with `sweep_cost` before the fix for deposits, and not after it, though each deposit was then credited with nothing. The three first scripts with pins or a partition passed, the one with three small rises could not stage its attack, and the changed tests and checkers are no less strict.

**The changed tests.** Another reader tightened five: the histories top up for a withdrawal only if a vote took its own cover; two tests of small vaults have their thin reserve, or a bound on the price, again;
bug 11's has the least gift that is kept; and the checker of prices excuses only a rewind that undid a deposit. With the old reserve of 0.5 BTC, [`market` kept every promise](../verification.md#reviews-and-runs) on seeds 109, 210 and 211.
A later reader found these easings, which the fix forces. A test in `dust.rs` demanded that a handover with an empty reserve ends unaided, and now demands that it waits for a top-up, and then ends. The advance's test went with it.
The two tests of a whale's crumbs have a reserve of 0.3 BTC or more, and not about 0.2, so that the crumbs are insured. A payout's last child is demanded only after a second rise.
Both checkers of prices take the usual or the prepaid price wherever their bounds on the exposure leave that open, and `lab/outside` never demands the prepaid one. The exact figures for gifts and sweeps made tests and checkers no less strict.
A thin reserve is dear: from coins of 40,000 sat, 7,400,000 sat cost 2,436,625. It also broke M4, which is [bug 57](57-a-prepaid-price-outruns-its-quote.md).

**Gifts.** 3,000 gifts of 29,000 sat stalled a handover that began with just `sweep_cost`: each brought its input, and not its share of the rest of a sweep. The least gift that is kept now brings both, and is 29,915 sat.
`the_least_gifts_stall_no_handover_that_began_with_sweep_cost` was the expected failure. It and `the_least_coins_stall_no_handover_if_fees_rise_while_they_are_swept` also play the new least gift.

**Deposits.** With `fee_cover_percent` below 104, or on a ledger whose blocks hold only small sweeps, uninsured deposits stalled such a handover in the same way. One figure, `dearest_coin`, is now the least gift, the least fee of an uninsured deposit,
and with prices on the least `min_deposit`. `deposits_at_cost_stall_no_handover_that_began_with_sweep_cost` was the expected failure, and `the_least_coins_stall_no_handover_on_a_ledger_with_small_blocks` is new. Both checkers of prices demand the new fee.
The recommended parameters charge what they did. At 100% an uninsured deposit pays 915 sat more, and with the smallest blocks it pays 51,875 sat.

**Flat fees** can still overdraw the reserve, and only regtest allows them. That is what the setting means: no user prepays, so the reserve pays for whatever has been promised. The fix for that is to turn prices on.

**The float.** A tester of the operator's tools found that a handover with too little reserve spent it on lesser coins, and left 20 of 26 BTC under the old key, since the largest coins are the float and go last. A sweep must now leave the float's fee: `a_handover_without_cover_does_not_spend_on_lesser_coins_what_the_largest_needs`.
A tester of that mend found that nothing at all was then swept in the first case, since a sweep was cut short without counting its further outputs, and that the float waited for a stuck sweep whose child nobody could pay. `a_reserve_that_can_pay_for_the_largest_coin_gets_it_handed_over` failed without either cure.

**Review.** With both cures, on real processes, the 20 BTC coin was handed over with each of three short reserves, and beside a stuck sweep. All four cases had left it under the old key before.
Another tester reran both cases on real processes, the first with three reserves, and the 20 BTC coin was handed over each time. Those cures changed no older test.

## Bug 13

These notes belong to [its entry](13-held-deposits-that-could-not-be-released.md).

**Review.** Two readers saw the advice and the first rule for releases, and found the two cases that the trail and the last bid now mend. A third switched off the trail, the first output's money and the limit on dust in turn, and the tests failed each time. That reader found no double release, by reading. A move that is never signed keeps the operators of the key that it pays, for good.
The fix eased two scenarios, which demanded "for good" straight after a retirement. They now wait for it, but only while a deposit is held and the answer gives a retired key's need as its reason (`assert_may_leave`). Another reader found that forced.
The independent check of promises (`amnesia`, seed 236) later broke M9: once full mempools had dropped a retired key's move, it got no child, since "missing" was taken for "nobody is left to sign it". A retired key's sweep got none at all.
Both now get children that spend only their parent's outputs, and that nothing waits for. Members call such a parent missing only while they have no sign that it was signed, and its maker sends them the signatures at each refusal
(`a_retired_keys_move_that_full_mempools_refuse_gets_a_child_once_it_is_signed`, `a_retired_keys_sweep_gets_a_child_that_nothing_else_depends_on`). Our first mend also gave children to what nobody had signed, and five of the simulator's seeds rightly failed it.
Two checks were wrong about such children, and are mended. The histories awaited one whose parent nobody would sign (seed 88191), and the clause `moved` of `lab/outside` wanted it to spend held deposits.
A second reader found both changes laxer than they had to be. The histories excused any child below a retired key's transaction, and so could not see the fault of our first mend. They now excuse only one that was planned before that key retired, as in seed 88191, where operators leave sooner than `may-leave` allows. The clause `moved` took any child that called itself a move, and now wants an unawaited parent.
That reader also found that one liar could buy an unsigned move a child while an honest member's estimate was low. Such a transaction is now missing until most members say otherwise (`a_liar_buys_no_child_for_a_move_that_nobody_has_signed`).
An independent tester found that a move got no child once the key that it pays had retired too. It now gets one (`a_move_to_a_key_that_has_since_retired_gets_a_child`). If that key's operators leave against the advice, the child stays in flight with its fee charged to the reserve, and ties up only coins that they alone could have swept.
Another tester reran that case on real processes, where the deposit was releasable 15 blocks after the ledger took its move, and saw a retired key sign all three children, though it gets [no grandchild](107-a-last-bid-before-a-raise.md). By reading, both checks are stricter than before; the liar was not tried on real processes.

## Bug 14

These notes belong to [its entry](14-an-epoch-never-retires.md).

**Review.** A review of the first fix found a sweep that spent all its bids while a large coin was on its way, and such a sweep now waits for it. A second switched off each later rule in turn. A test written for it failed each time, but for the rule on an old key's child, which has none. Of 2,100 new histories, only 7245 failed, which the last two rules have mended.
On real processes, a sweep of 40,000 sat to a replaced key was backed and mined at 480 sat/vB, also after an earlier child, and the audit passed. That earlier child was unmined when both epochs retired, and its 26,404 sat counted as frozen.
No test was eased but the clause `form` of `lab/outside`, which would have reported a backing, and now allows one. Another reader found that forced by the fix, and narrow: one output, from the active key to an older one, of settled coins, at exactly the highest rate.
The clause does not ask whether a backing was due, or how much it sends.
On real processes with flat fees and one coin of 3,451 sat, `sweep_cost` was 1,904 sat before the fix for write-offs, and the retirement stalled with more than that in the reserve; it is now 5,355, and paying what was lacking retired the key. The replaced test's new staging is forced by the fix, but it sets no upper bound on `sweep_cost`.

**Write-offs.** With flat fees, which only regtest allows, a write-off could wait for a reserve that held all of `sweep_cost`, as in histories 51043, with seasoning, and 51311, with amended prices. Their last coin could not pay for a sweep's three outputs, so it cost its whole value, while `sweep_cost` counted one output.
`sweep_cost` now also counts all that a key holds if none of its coins pays for a sweep of its own. That is too much if they can be swept together, so the alarm may ask for more than is needed.
`with_flat_fees_a_reserve_that_holds_sweep_cost_holds_up_no_retirement` takes the place of the expected failure, whose staging assumed the old sum. It demands the alarm before the rotation, and a retirement once just that has been paid.

## Bug 17

These notes belong to [its entry](17-a-stranded-withdrawal-is-never-paid.md).

We read the cause in the ledger's record on real processes: every payout that stayed unmined had no change left, or had its child refused as a `TRUC-violation` for one of those reasons. BIP 431 gives the same limits, and the reviews of Core's changes 29306 and 33504 say that a reorganisation is exempt from them, and that only a lone sibling is evicted.

We undid each history below, and kept fees at 50 sat/vB. A cell is the payouts that were mined again, in one run. The first row, the last, and the one that says so ran on real processes, and the others in the state machine with the ledger's rule. Half of the payouts in those have two recipients, except in the busy vault.

| History | No handles | Our first fix: one handle each, and sweeps wait | All change, and sweeps wait | **As built** |
|---|---|---|---|---|
| 25 payouts from 20 coins | 0 | 4 | not run | 22 |
| 50 payouts from 200 coins | 6 | 0 | 50 | 50 |
| the same, and each recipient spends once | 6 | 0 | 25 | 25 |
| the same 50, and then a handover | 0 | 0 | 50 | 0 |
| 3 payouts from 20 coins, and then a handover (real processes, two runs) | not run | 3 | not run | 0 |
| 400 payouts from 200 coins | 24 | 57 | 176 | 120 |
| 25 payouts from 300 coins, and each recipient spends twice | not run | not run | 0 | not run |

**Review.** On real processes, 25 payouts from 20 coins were all mined again (none with the first fix), and a replaced key was empty after 20 blocks (it had held 28%); but only 18 of 45 were, and seed 68 of the random histories, which CI does not run, is reported to fail for the same want of plain coins, so that test, which also lost its handovers, shows no general cure.
The same review found the step back after a handover, which is described below.

`cargo simulate --profile hostile-ledger --real-settings --seed 7002174` meets the case in which a sweep has spent the change. A payout's first child had one of its two change outputs, and a sweep the other, when a rewind undid the payout. Fees then rose to 500 sat/vB, and mempools dropped it with that child. No output is left for a bid, and the sweep's child is refused for its missing inputs whatever it pays, so the old key does not retire while fees stay up.

Five more of some 49,000 new runs of the simulator fail in such ways, and [the list of runs](../verification.md#reviews-and-runs) names them.

**A handover makes it worse than our first fix did.** An independent tester undid three payouts and a handover. With sweeps that wait, all three were mined in one block. As built, none was in 40 blocks at 50 sat/vB.
The undone sweep does get a child, which our stand-in ledger takes. But it bids for the sweep and itself alone, so the package with the payouts was mined only once the market had fallen to 44 sat/vB, or to 28 with 25 payouts.
We did not try a child that bids for all undone ancestors, because BIP 431 allows no such child. Whatever descends from an unmined transaction of version 3 must be of version 3, and may have only one unmined ancestor. This child has at least two.
The stand-in takes it only because it [compares versions with parents alone](../../docs/testing.md#the-stand-in-for-bitcoin), and we could not test which releases of Core do the same. So the rule would spend more of the reserve, beyond what a sweep's outputs are sized for, on a child that may never be relayed, and would still fail at the cluster limit.
That is given up (`known_bug_17_an_undone_sweeps_child_pays_for_the_undone_payouts_above_it`). We keep the regression, since the first fix slowed every rotation that flees a leak.

**The stranded payout.** Waiting until a conflicting spend of the depositor's has seasoned does not make it safe to pay again. There may be none, as in the test, and this bug begins with a reorganisation that undid a seasoned block.
A second reader looked for a way round, and found none. A lock time gives no expiry. An input that anyone can spend, shared by both payouts, is still a coin in two signed transactions. A payout that leaves its inputs open conflicts with nothing once the lost one is changed.

## Bug 30

These notes belong to [its entry](30-large-withdrawals.md).

**Review.** A first review found the slow ledger node. A second, by reading, found no way to hold up acceptance for longer than `max_backlog_ms` already does, or a handover by more than the 30 s. A depositor who pays for
many payouts can have others deferred between two reports. M14 now accepts a full queue as a cause of the deferral, and `lab/outside` knows the longer gap. Both follow the rule.

With the larger batches, `we_do_not_bid_against_our_own_backlog` lost 0.03 BTC, and had been changed to avoid them. That was an older bug: the last child could overshoot our 60% of a block, be passed over, and draw
the highest bid. Ten large payouts lost 0.33 BTC in blocks of 20,000 vB. The share now counts the parent that is next in line. The test is as it was, and has that case too.
A third reader agreed, and saw 24 payouts of up to 7,346 vB settle on real processes after a rise in fees, in ten such blocks.

## Bug 48

These notes belong to [its entry](48-checkers-that-excuse-bugs.md).

**Review.** Second readers found the changes for halts, U2 and B12 at least as strict. So are the two restored expected failures.
Another reader found the new checks of a backing and of doubtful entries stricter, and the leavers' wait for `may-leave` an easing of a new variant that the runbook justifies; 110 fresh seeds of the variants passed, and seed 7002174 still fails (bug 17). That reader holds "fixed" to be too strong: X13, the lowered fees for an orphan and bug 83's easing remain, and the former expected failures of bugs 48 and 49 now assert only what the variants did before, so the new lines of `.ci/run` alone are their fix.
Since then both bugs count as partly fixed, and each has an expected failure of its own again.

## Bug 49

These notes belong to [its entry](49-tests-that-fail-by-their-own-fault.md).

**Review.** A second reader agreed that the fuzzer, the dashboard's search and the count of an eviction were wrong.
Another found that the checks of stale reports and of a window's start were wrong and now follow the rules, and that thin-links seed 7000125 passes. The longer calm in `lab/outside` does change that test's timing, but is needed and drops no clause; the default thin-links scripts keep their short deadline, so that fault is avoided by a variant and not removed.
A third found the pinner's wait as strict and the old run wrong: `hostile` 12002 failed on an older build with 26 requests not accepted, and it and 12003 now pass with all accepted.
By reading only, the new staging of the forks, the relay and the expected failures of bugs 48 and 49 drop no check, but at `ee871b2f` one check of `three_wait_for_the_fourth` was weaker: after the 10 s, the replica had 120 s more to name whom it waits for.
That check is an assertion again since `9f638972`.

## Bug 57

These notes belong to [its entry](57-a-prepaid-price-outruns-its-quote.md).

**Review.** The clause `quoted` is as strict as before in today's profiles, whose reserves are too rich to reach its new case. With a thin reserve it would take either bound, and so would not notice the fix missing.
On real processes, three requests whose large coin was taken waited for a merge, and were accepted within their quotes, in each of three runs. The replaced test is stricter, and the further case of `quoted` is forced by the fix, but likewise takes either bound.
After the last two cases, none of 64 quoted requests on real processes was refused for its price, with a thin reserve and a handover, and all 30 with a bound of 30,000 sat were accepted, where 12 had been refused. No test was eased; by reading, a quote also keeps the usual bound if a small free coin exceeds the amount and the large ones are in flight, although no merge is due.

## Bug 83

These notes belong to [its entry](83-a-quote-was-asked-for-only-once.md), which has the fix as it now stands. Each paragraph here describes the code of its time.

**Review.** A second tester paused two replicas on real processes: quotes and withdrawals waited, also beside a dead gateway, and gave up on time with nothing signed. Two faults were found and mended. Of two runs of one command that waited together, one was told to "choose another name" for its file, and doing so paid twice; it now sends the other's request (`two_runs_that_wait_for_a_quote_together_send_one_request`).
And a liar that named another federation ended the wait at once (`a_gateway_of_another_federation_does_not_end_the_wait_for_a_quote`). Both tests fail without their fixes.
That commit also eased the first test: its withdrawal that must succeed has a `--patience` of 2 minutes, where it had 1 s. Another reader found that it still demands the second question, but no longer that this comes within a second. The step that must give up still has 1 s.
A third tester ran four and five copies of one command at once, with the log paused and running: each group made one withdrawal, and a run with another amount was refused. The mend for the liar was only read.

**A hole, mended.** A liar that named our federation and quoted 0 still ended the wait, so a sound request was signed with that bound and refused for good. And `account quote` showed the lowest price, which was the liar's.
A longer wait would only move the hole, since a liar can claim to lag for ever. So a gateway that gives no quote, for whatever reason, was made to count as asking for the client's ceiling, which a liar could [have had signed anyway](21-a-lying-quote-lifts-the-bound.md).
One price is shown only if every gateway names it, and otherwise the range. Without `--genesis` the client waits for every gateway that is catching up, since the others may name another federation.
`no_liar_has_too_low_a_bound_signed_while_the_honest_gateway_gives_no_quote`, `no_price_is_shown_that_a_gateway_contradicts` and `without_the_genesis_file_no_liar_names_the_federation_while_the_honest_gateway_catches_up` fail without this.

That has its costs. While one of the gateways is down, the bound is the ceiling, which does not enter the price, but lets a dear payout through that would have waited. `--max-fee` sets a lower one. The JSON of `account quote` can have `fee: null`.
Without `--genesis`, one gateway that lags delays a request by up to `--patience`, and if the only honest one gives no answer at all, a liar can still name the federation.

**Review of that mend.** At bb8ab352, on real processes, no dead, silent, lagging or lying gateway had a bound signed that was too low or above the ceiling, and no test was weakened. But with one gateway merely down and a `max_fee_rate` of 80, the case of bug 21 paid 1,121,500 sat, where it had waited before and then paid about 2,260;
and while the honest gateway lagged, a liar's price above the ceiling still ended `account withdraw` at once, and was shown by `account quote` as the bound.

**That mend caused a worse bug.** With one gateway merely down, the client signed its whole ceiling, and in bug 21's case a withdrawal of 1.3 BTC paid 1,121,500 sat and not 2,263. A silent gateway now counts as asking for only the least ceiling, 200,000 sat, which is then the most that silencing one can cost.
A dear quote no longer ends the wait for a gateway that lags, nor is it shown as the bound. `a_gateway_that_gives_no_quote_lifts_no_bound_above_the_least_ceiling` and `a_dear_quote_does_not_end_the_wait_for_a_gateway_that_is_catching_up` failed before.
If the true price is above 200,000 sat and no honest gateway quotes at all, a liar's low quote still has a request refused, which costs nothing.

**Review of the second mend.** At 658f45ea, on real processes, the three earlier cases pass, but while the honest gateway lagged for 3 s, a liar still ended the wait with a quote between `--max-fee` and 200,000 sat, and with a quote of 0 had a request refused whose true price was 3,902,250 sat.
At that price a gateway that lagged for ever delayed a request by all of `--patience`, also with `--genesis`, and the help of `--max-fee` still described the first mend.

**The wait of 10 s, and the forgotten quote.** The wait was made for those two cases.
Another tester reran the five earlier cases on real processes, and all pass. But the 10 s counted from the command's start, and earlier quotes were forgotten.
At d53ddbd3, with a true price of 3,902,250 sat, a liar claimed to lag through 12 s of honest quotes, and quoted 0 once the log was paused for 7 s, and the request was refused for good. That broke A17, and cost no money.
The client now keeps the highest bound of all the quotes that it gets while it waits: `an_honest_quote_still_counts_after_a_liar_has_dragged_out_the_wait` failed before. A liar can still end the command unsigned with a dear quote, at a moment when no honest gateway gives one.

**Review of that mend.** At ed9df8a1, on real processes (one run each), that request was accepted. A liar that quoted a huge bound only in the first round had the ceiling signed, as it could have in the last, and `--max-fee` still held. With `--genesis`, an early quote for another federation did not count.
If every gateway fails in the last round, the command ends unsigned, although one quoted earlier. From the code, and not run: an honest bound is kept after prices have fallen, but it is one that the client would have signed had it not waited.

## Bug 84

These notes belong to [its entry](84-a-slow-log-is-never-live.md).

**Review.** With 160 ms more for each sync on all four disks, a tester cut off replicas and a gateway in turn and then killed a replica: 360 transfers were accepted, and none of 1,685 reads gave the past as the present.
But one replica whose syncs took 0.5 to 0.9 s longer raised its own limit beside a quick log, so it counted toward the margin without a gap (before the fix, for 2 s in every 5 to 8) and for 11 s after its disk hung, and once `may-leave` had let another stop, nothing was accepted in 120 s.
Its engine was working through views that the others had long left. A view now counts only if the replica's log is not yet 32 views beyond it (`a_replica_on_a_slow_disk_beside_quick_ones_is_not_live`, which failed before). In the tester's case the replica then stopped counting after 2 s, and never counted again.
Another tester reran the slow and then hanging disk with 0.5 and 0.9 s, and the replica stopped counting within 3 s; four healthy replicas never stopped counting under load, also with the preset `regions`. Under load, syncs that are only 10 to 20 ms slower than its peers' now take a replica out of the count, and rightly: when another was stopped all the same, a withdrawal took 6 to 26 s.

## Bug 92

These notes belong to [its entry](92-a-payout-waited-for-old-blocks.md).

**Runs.** On real processes (one run each), the first case had its payout out within 5 s of the start, the payout in the mempool had its child after 8 s, and no mined payout got one. A line of 28 rejected payouts was out in 83 s, and one of 22 in 56 s with a new block every 1.2 s.

**Why the rest is given up.** A dropped payout that was not stuck is absent from the mempool just as every mined payout is that has yet to settle, and there can be thousands of those. The node's verdict needs signatures, which a signer keeps nowhere. To sign them all again after each restart would hold up the new payouts, which do have a deadline.
A stuck one that is dropped later could be submitted at each absence. But a mined one is absent at every look, so that would repeat until its block is read, also without any outage. That was not tried.

**Review.** At 466e039c another tester found no test weakened, and the four earlier cases passed on real processes, as did a stuck payout that was evicted before a restart (back in 4 s).
Two holes showed that are older than this fix: that payout waited 170 s for 200 blocks if the signers were only paused or cut off from their nodes (4 of 4 runs), and a rejection from before a block that took 8 s to read bought a child for the payout in that block (6 of 11 runs).

**The two holes.** A signer that kept running still took the payout to be in the mempool. It now calls its stuck payouts `Absent` once, on finding more than six blocks unread.
The old rejection bought a child because the payout had waited only for one block, and that block held it. A rejection now lapses with the block that ends the wait. That happens once for each child, so quick blocks cannot keep members from agreeing, as they did when every block ended the proof.
Each has a test that failed before. On real processes, the payout had its child 5 s after a cut or a pause (170 s before, one run of each), the mined payout got none in 12 runs (before, one in 3), and the four earlier cases passed, with 28 rejected payouts out in 84 s.
