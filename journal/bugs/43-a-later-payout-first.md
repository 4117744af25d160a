# 43. One lying member has a later payout mined first

**Status:** fixed

**Under rules 3.** A member signs a payout only once the ledger has taken those before it, and batches stay open so that no queue forms. The tests are `one_lying_member_cannot_have_a_later_payout_broadcast_and_mined_first`, those of `turns.rs`, and the simulator's lie `ReorderedPayouts`. [Signing in turn](../49-signing-in-turn.md) has the waits. The rest of this page is about rules 2.

**Found by:** our own list of known weaknesses. An independent tester of the signer reproduced it at `d894cfd`.

**How it showed.** In virtual time, the lead of four members skipped one payout, had the next one signed, and submitted it. The later payout was mined a block before
the earlier one. The liar needed no help from the network. Both were paid, so only P4's order broke.

**Cause.** Members sign any payout in flight for any coordinator (`Mandate::find`). Only honest relayers keep the order, by submitting each payout after the one before.

**Fix.** None is in place. Whoever holds a payout's signatures can submit it, so a member must not sign before the ledger has the payout before.
Making each payout spend its predecessor would also do, but the rules for version 3 transactions and our children rule that out.

**Tests.** `known_bug_43_one_lying_member_cannot_have_a_later_payout_broadcast_and_mined_first`, with the control `an_honest_lead_keeps_the_order`.

**Cost.** None yet.

**What failed.** In a first trial, a member signed a payout only once its own ledger node had the one before. Waits in four regions went from 0.11 s to 3 s, or to 76 s with idle liars, and 11 of 34 tests of the signer failed.

A second trial also kept the batch open, for 30 s at most, while any payout was unrelayed, and let only 12 payouts wait. The liar of the test no longer got the later payout mined first.
But payouts are then signed one after another, and liars can stall each. With 21 of them, at half a second's round trip, a full queue took 153 s. With [bug 31's ranking](31-poisoned-sessions.md) it took 44 s.
So the two minutes held in that one case, whose payouts had few inputs. We did not keep it, because 12 of the federation's tests and 10 of the signer's failed as they are:

- `passed_payouts_of_a_frozen_committee_hold_up_no_others` allows a payout 12 ms, and none was planned in 4 s.
- `we_do_not_bid_against_our_own_backlog` allows the reserve no loss, and it lost 0.04 BTC.
- `a_handover_does_not_shred_batches` had 270 of its 300 requests in payouts after a second, and two handovers under traffic ended with more coins than they may.
- Most of the others stage several payouts in quick succession, or expect one within 200 ms. That can no longer happen, since members report their progress only every 1.2 s.

By arithmetic, that trial also pays no more than about 2,500 withdrawals a second, and makes each wait up to a second longer. It was not run on real processes.

**Review.** We only read the second trial. Its rule does keep the order, since every quorum has an honest member. But its 44 s need the honest members to outrank the liars, and one slow spell undoes that for two minutes.
Twelve payouts in turn, at 21 timeouts each, would then break the two minutes. The tests that allow a payout 200 ms have no replacement that is as strict. The lost 0.04 BTC may have been the overshoot in [bug 30](30-large-withdrawals.md).

**Still open.** One lying member can have a later payout broadcast and mined before an earlier one. Both are paid. We give this up after two failed attempts. Whoever holds a payout's signatures can have it mined, and a lying coordinator can keep the earlier one's to itself, so any cure within P1 signs payouts one after another.
A queue short enough for liars to stall each within the two minutes would keep that promise, but not the waits that the fault tests above allow, and those may not be eased.
`known_bug_43_one_lying_member_cannot_have_a_later_payout_broadcast_and_mined_first`
