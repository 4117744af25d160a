# 107. Raising `max_fee_rate` does nothing for what has made its last bid

**Status:** fixed

**Under rules 3.** There is no last bid: a sponsor replaces its child at the new maximum. The tests are `a_payout_that_has_bid_the_maximum_is_mined_once_the_maximum_is_raised` and its twin for a sweep. The rest of this page is about rules 2.

**Found by:** an independent tester of the money rules, on real processes.

**How it showed.** Fees went from 1 to 20, 100 and 700 sat/vB. A payout of 150 withdrawals used up its two children, the last at the bound of 500, so that it paid 588 with that child. The custodians raised the bound to 1,000, and new payouts settled.
The old one was still unmined 101 blocks later, against M13. A sweep could hold up its key's retirement likewise. Nothing is lost, and each is mined once fees fall to what it pays.

**Cause.** A transaction has one bid for each change output, and the last is the `max_fee_rate` of its day.

**Fix.** A sweep, merge, split or move is of version 2, so its last child can have a child. If it is in the mempools with no output left, and pays less than a lasting market, that *grandchild* bids today's maximum for the whole line (`with_its_last_bid` in `planner/child.rs`).
It is planned only if it can bid all of that, so only a further raise calls for another. The rule also serves a last child that was too poor for the maximum, once other coins can be added.

**Tests.** `a_sweep_that_has_made_its_last_bid_is_mined_once_the_maximum_is_raised` runs signers against the stand-in ledger's mempool. The tester's payout is `known_bug_107_a_payout_that_has_made_its_last_bid_is_mined_once_the_maximum_is_raised`. The tester's control, which raises the bound before the last child, is mined.

**Cost.** The reserve pays for the grandchild, which can tie up free coins as any child can.

**Still open, and given up.** Take a payout whose change outputs have all gone to children. A miner takes it only for its own fee and its descendants'. Any new transaction of ours is one of these:

1. **It spends a change output again, or an input of the payout.** That is a second signed spend of a coin, against P1.
2. **It spends a recipient's output.** We cannot sign that.
3. **It spends a child's output.** It then has two unmined ancestors, which version 3 forbids at any fee.
4. **It does none of these.** Then it changes nothing for the payout. Paying the withdrawals again from other coins pays twice when fees fall.

That leaves how the payout was made. With version 2, any recipient could fill its cluster and keep every child out. One more output, kept for a raise, would cost every payout about 100 vB to make and spend, and survive one raise: k outputs make k bids, and votes have no such bound. A last bid above the maximum is what the parameter forbids.
By reading, if the ledger has never taken such a payout, those that are accepted after the raise wait behind it, since P4 keeps their order.

A transaction of version 2 is not helped while full mempools refuse it even with its last child, since the ledger takes no package of three. Nor is it if a rewind has undone it ([bug 17](17-a-stranded-withdrawal-is-never-paid.md)), if it holds only dust, or while its last child's output and the coins that may be added cannot pay the new maximum. A move's child may add none.

**What ends it.** Fees fall to what it pays, or a miner is paid outside the mempool. Custodians avoid it by raising the bound before last children are due: see [the runbook](../../docs/runbook.md#stuck-fees). The mempool's rules here come from our reading of BIP 431 and Bitcoin Core, and have not run against it.

**Review.** On real processes a sweep and a move each got a grandchild and settled three blocks later; the sweep also after a second raise, a rotation, an eviction, a mempool floor, a kill of every node and a deep reorganisation, with clean audits and no invalid transaction, and a reserve that could not pay bought none. No older test was eased.
One more case is not helped: a move whose children a retired key signs gets no grandchild, and no report says whether those children were signed.
By reading, a line within a few hundred vB of the cluster's limit, which takes over a dozen raises, would have overflowed the size of its next child and stopped every node. A line now gets none beyond 100,000 vB. `every_line_that_may_grow_has_room_for_its_largest_child` tries that limit at every size, and fails with the older one, but no test plays such a history.
After that change a sweep, with two raises, and a move still got their grandchildren and settled on real processes, with clean audits.
