# 31. Liars held a payout for over two minutes

**Status:** fixed

**Found by:** an independent tester of the signer, at `d894cfd`.

**How it showed.** In virtual time, at 43-of-64 in four regions, 21 liars held one payout for 64 s. With two honest members 400 ms slower it was 124 s, which breaks P4.
Later, three liars of ten held a queue of 400 payouts for 23 s, where one timeout each came to 8 s.

**Cause.** A coordinator checked a session's answers only once all had come. One liar gave a wrong answer to 20 sessions, and another liar stalled each of them. When the stallers
answered, correctly, every session failed, only the first liar was blamed, and the rest began again. That made (n − t)² / 2 timeouts of n − t.
And a liar that gave its answer once the payout was signed had a clean record at its next pong, so it could stall the next payouts too.

**Fix.** A member joins another session only once its answer to a stalled one has been checked, as in ROAST (`sessions/attempt.rs`). So every stalled session either keeps one liar to itself,
or exposes one. The check covers the sum of the new answers. Wrong answers that cancel in that sum cancel in the signature too.

A member that refuses, or answers after its coordinator has gone on, counts as that slow for two minutes (`Peer::slowest`). So a liar that has stalled for longer than the honest members take comes after all of them.
[Bug 30's bound](30-large-withdrawals.md) keeps the queue short.

**Tests.** In `signer/tests/duties/poisoned_sessions.rs`: `liars_that_also_poison_cost_one_timeout_each` fails without the first rule, and `liars_that_have_stalled_one_payout_are_not_asked_for_the_next` without the second.
The queue of 400 is `a_liar_costs_a_queue_of_payouts_one_timeout`, which the bound alone mends.
The original cases took 7.3 s and 19.4 s with the first rule. We ran the longest queue, of 40 payouts, once with 21 liars and half a second's round trip: it took 43 s from acceptance. The tests have it with three.

**Cost.** After a stall, the next session waits for the check, which is about three multiplications for each input. An honest member that was late once counts as slow for two minutes, so a payout may go to a further quorum.

**What failed.** A trial checked each answer by itself, on the duties' own thread. For the largest payout that would have stopped a signer for seconds.
Merely asking late members last does not help, since slow honest ones would then take turns with the liars. That is why the rank says how late.

**Review.** A first review found the queue. A second ran 21 liars that refuse just before the timeout. They held a payout for 41 s. If they had first made every coordinator try honest members during a slow spell, it was 82 s,
because those then ranked as silent, behind the liars. Now a refusal counts as a slow answer, and a slow answer makes nobody silent. Both cases take 30 s. The last two tests in the file show them.
On real processes, with one of four signers paused or killed in turn, 96 payouts waited 1 s at most. No liar took part. The older tests are as strict as before.

**Still open.** Nothing that we have shown to break the two minutes. By reading, liars cost their timeouts again for each lot of payouts while honest members have lately been slower than they. Each coordinator learns for itself, and forgets at a restart.
