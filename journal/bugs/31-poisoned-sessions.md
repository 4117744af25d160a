# 31. Liars held a payout for over two minutes

**Status:** partly fixed

**How it showed.** In virtual time, at 43-of-64 in four regions, 21 liars held one payout for 64 s. With two honest members 400 ms slower it was 124 s, which breaks P4.

**Cause.** A coordinator checked a session's answers only once all had come. One liar gave a wrong answer to 20 sessions, and another liar stalled each of them. When the stallers
answered, correctly, every session failed, only the first liar was blamed, and the rest began again. That made (n − t)² / 2 timeouts of n − t.

**Fix.** A member joins another session only once its answer to a stalled one has been checked, as in ROAST (`sessions/attempt.rs`). So every stalled session either keeps one liar to itself,
or exposes one. The rule is the same for payouts and sweeps. The check is a job, and covers the sum of the new answers (`Session::check`), so it takes one equation for each input however many have answered.
Wrong answers that cancel in that sum cancel in the signature too.

**Tests.** `liars_that_also_poison_cost_one_timeout_each`, in `signer/tests/duties/poisoned_sessions.rs`, fails without the fix. `a_bad_partial_signature_is_found_before_all_have_answered` tests the check.
The original cases are in the same file. They now take 7.3 s and 19.4 s, with 21 sessions. Liars that only stall take 19.5 s in the second case.

**Cost.** Nothing while no session stalls. After a stall, the next session waits for the check, which is about three multiplications for each input. That is not measured on real processes.

**What failed.** A trial checked each answer by itself, on the duties' own thread, from the third session on. For the largest payout that would have stopped a signer for seconds.
Asking late members last does not help, since slow honest ones would then take turns with the liars.

**Review.** We read the check for answers that cancel, for its race with the last answer, and for liars that answer one by one to multiply it, and found nothing. One payout waited 30 s for 21 liars at half a second's round trip.
But the bound is for one payout, and a coordinator begins only 24 at once. Liars that give their answers once those are signed are asked again for the next.
Three of ten held a queue of 400 payouts for 23 s in that way, and for 8 s otherwise. At the default `batch_interval_ms` a queue is too short for that to have shown with six liars.
The fix that is left to try is [bug 30's](30-large-withdrawals.md), which keeps the queue short.

**Still open.** Liars cost their timeouts again for each lot of a long queue of payouts. With 21 of them, and a shorter `batch_interval_ms` or a longer `max_backlog_ms` than the default, that may take more than two minutes:
`known_bug_31_a_liar_costs_a_queue_of_payouts_one_timeout`.
