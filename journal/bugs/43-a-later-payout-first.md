# 43. One lying member has a later payout mined first

**Status:** open

**How it showed.** In virtual time, the lead of four members skipped one payout, had the next one signed, and submitted it. The later payout was mined a block before
the earlier one. The liar needed no help from the network. Both were paid, so only P4's order broke.

**Cause.** Members sign any payout in flight for any coordinator (`Mandate::find`). Only honest relayers keep the order, by submitting each payout after the one before.

**Fix.** What is left to try: a member signs a payout only once its own ledger node has the one before, and the planner keeps the batch open until the last payout has been relayed.
Making each payout spend its predecessor would also do, but the rules for version 3 transactions and our children rule that out.

**Tests.** `known_bug_43_one_lying_member_cannot_have_a_later_payout_broadcast_and_mined_first`, with the control `an_honest_lead_keeps_the_order`.

**Cost.** None yet.

**What failed.** A trial had only the first half of that fix. The order held, but waits in four regions went from 0.11 s to 3 s, or to 76 s with idle liars, and 11 of 34 tests of the signer failed.

**Still open.** One lying member can have a later payout broadcast and mined before an earlier one. Both are paid. `known_bug_43_one_lying_member_cannot_have_a_later_payout_broadcast_and_mined_first`
