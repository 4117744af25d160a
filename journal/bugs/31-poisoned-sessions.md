# 31. Liars held a payout for over two minutes

**Status:** fixed

**How it showed.** In virtual time, at 43-of-64 in four regions, 21 liars held one payout for 64 s. With two honest members 400 ms slower it was 124 s, which breaks P4.

**Cause.** A coordinator checked a session's answers only once all had come. One liar gave a wrong answer to 20 sessions, and another liar stalled each of them. When the stallers
answered, correctly, every session failed, only the first liar was blamed, and the rest began again. That made (n − t)² / 2 timeouts of n − t.

**Fix.** A member joins another session only once its answer to a stalled one has been checked, as in ROAST (`sessions/attempt.rs`). So every stalled session either keeps one liar to itself,
or exposes one. The rule is the same for payouts and sweeps. The check is a job, and covers the sum of the new answers (`Session::check`), so it takes one equation for each input however many have answered.
Wrong answers that cancel in that sum cancel in the signature too.

**Tests.** `liars_that_also_poison_cost_one_timeout_each`, in `signer/tests/duties/poisoned_sessions.rs`, fails without the fix. `a_bad_partial_signature_is_found_before_all_have_answered` tests the check.
The original cases are in the same file, and are ignored for their length. They now take 7.3 s and 19.4 s, with 21 sessions. Liars that only stall take 19.5 s in the second case.

**Cost.** Nothing while no session stalls. After a stall, the next session waits for the check, which is about three multiplications for each input. That is not measured on real processes.

**What failed.** A trial checked each answer by itself, on the duties' own thread, from the third session on. For the largest payout that would have stopped a signer for seconds.
Asking late members last does not help, since slow honest ones would then take turns with the liars.
