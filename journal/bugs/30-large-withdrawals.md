# 30. Withdrawals waited over two minutes behind other payouts

**Status:** fixed

**Under rules 3.** A payout has at most 165 inputs, only two turns are unsigned at a time, and a withdrawal's parts are signed one by one, each putting off the stand-bys. The test is `stand_bys_do_not_pile_in_on_members_that_are_short_of_processors`, which waits 6 s where it waited 35. It was not run again on four real cores. [Signing in turn](../49-signing-in-turn.md) has the numbers. The rest of this page is about rules 2.

**Found by:** an independent tester of large withdrawals, at `d894cfd`.

**How it showed.** With 64 signers on ten cores and no fault, 24 withdrawals of 1,500 coins each were accepted at once in a handover. Many were unpaid after 136 s, and so was every small one behind them.
Later, in virtual time, a small payout waited 138 s behind others, because the ledger node was 1.4 s away.

**Cause.** The backlog was bounded in age and in requests. But signing takes time for each input, and submitting takes time for each payout, and a burst is accepted before anything looks late.
Payouts that were waiting their turn also looked abandoned, so every member came to coordinate all of them.

**Fix.**

- At most 40 payouts, with 4,096 inputs, have yet to reach the ledger. A request that would exceed that is deferred as `awaiting_signatures`. The last 512 inputs are kept for small requests.
- From 24 payouts on, the batch stays open for half as long as the queue took to build up, so that requests share the places that are left. Members' reports can steer that, so it ends after 30 s.
- A request is not refused for lack of coins that may still come, since a sweep can take those that it was told to wait for. [Bug 55](55-refused-after-an-outage.md) made that the general rule.
- A wave of stand-bys allows 1 ms for each input that has waited together with its payout.

The README's P4 states the two minutes with [their conditions](../../SECURITY.md#the-two-minutes).

**Tests.** `federation/tests/federation/backlog.rs`, `payouts_that_wait_behind_large_ones_bring_in_no_stand_bys`, and the last two in `signer/tests/duties/slow_quorum.rs`, which count from acceptance.
The 138 s are now 33 s. A full queue takes 100 s at a ledger node that is 2.5 s away. With the bound on inputs, the 24 large withdrawals waited 4.2 s at most.
The worst case together, of 21 liars and a queue with all its inputs, was not run. One payout of 1,500 inputs waited 29 s for 8 liars, which makes about 58 s for 21.

**Cost.** A burst gets 503 for a while beyond about 9,000 small withdrawals, or two of the largest, and is accepted as members report its payouts. With `batch_interval_ms` at 25, steady load can reach 24 payouts
between two reports, and batches then stay open for some tenths of a second. Steady large requests can keep the very largest deferred, while the vault has small coins for them.

**What failed.** With only the bound on inputs, signers still did the work six or seven times over. Holding the batch for a flat 30 s failed `passed_payouts_of_a_frozen_committee_hold_up_no_others`,
and a flat second let two tests of the brake fill the queue.

**Review.** Reviews found the slow ledger node, and an older bug in which a last child overshot our share of a block. Both are mended. [The longer notes](notes.md#bug-30) have the runs.

**Still open.** Nothing within those conditions. Outside them, when members are short of processors, large payouts can still wait over two minutes. On ten shared cores the original case now waited 5.1, 10.3 and 13.5 s.
On four it waited from 74 s to over 163 s, where the control's withdrawals waited 0.4 s. Traces show two causes.

- A wave's 1 ms for each input is fixed. Once the lead needs more than a wave or two, each wave slows the coordinators before it, and so brings on the next. After 22 s, 26 members were coordinating the first two payouts.
  `known_bug_30_…` in `signer/tests/duties/payouts.rs` shows this in virtual time: twelve times the work, and 35 s where 5 s would do.
- The stand-in ledger shares those cores, and takes any transaction of over 64 inputs for a sweep, which it verifies at low priority. The two payouts were signed after 15 and 26 s, and taken after 35 and 70 s.

**The attempt that failed.** We let a payout's waves stand still while the member's own urgent jobs took longer than a slow, free processor would need, at 80 µs for a unit of weight. That passed the test above, in 5.4 s.
On four real cores it still waited 80 and 127 s, with over 20 coordinators, so we left it out. A stand-by sees only its own jobs, and we suspect that most of the time goes where it cannot see: in the coordinator's own jobs, and on the links.
Waves that are always longer, or that last while a coordinator looks busy, would give idle liars that time too, and the two minutes have little to spare. So the rest is given up. Give each member a processor of its own.
