# 10. Small rises in fees send depositors' money to miners

**Status:** open

**How it showed.** With the recommended reserve, 30 pinned payouts and a rise from 1 to 10 sat/vB took the reserve from 12,500,000 to −7,219,150 sat. A partition of the
signers did the same with no pin. Rises to 5, 13 and 29 sat/vB in a handover took 87,500,000 to −180,000. Withdrawals were then refused.

**Cause.** A last child bids `max_fee_rate` however low the market is. And nothing compares the reserve with the most that coins and transactions in flight can still cost.

**Fix.** Let bids follow the market. Then keep one sum of that worst cost, and take on nothing that the reserve cannot bear unless its user prepays it.

**Still open.** Rises in fees can overdraw the reserve, so that depositors are not wholly covered:
`known_bug_10_a_recipient_who_pins_payouts_spends_no_depositors_money_and_stops_no_withdrawals` and `known_bug_10_a_handover_after_a_rise_leaves_the_coins_to_pay_every_balance`.
