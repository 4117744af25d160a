# 10. Small rises in fees send depositors' money to miners

**Status:** partly fixed

**How it showed.** With the recommended reserve, 30 pinned payouts and a rise from 1 to 10 sat/vB took the reserve from 12,500,000 to −7,219,150 sat. A partition of the
signers did the same with no pin. Rises to 5, 13 and 29 sat/vB in a handover took 87,500,000 to −180,000. Withdrawals were then refused.

**Cause.** Nothing is replaced, so a transaction has one bid for each change output, and the last must be `max_fee_rate`. We reached that bid far too easily: a pin or an
unsigned child used up a payout's first, and a sweep of small coins had only one or two. And nothing compares the reserve with the most that coins and flights can still cost.

**Fix.** Only the market can now make us spend a bid. A payout's first child pays the market for its padding too, so it evicts any pin. Members report a child that nobody
has signed, and a block that passes such a child over is no sign of a pin. Sweeps, merges, splits and moves have three outputs, however small their coins are, and bid the
market, then halfway to the maximum as a factor, and only then the maximum. Left to try: keep one sum of the worst cost, and take on nothing that the reserve cannot bear unless its user prepays it.

**Tests.** `a_recipient_who_pins_payouts_spends_no_depositors_money_and_stops_no_withdrawals`, `small_rises_do_not_make_a_sweep_of_any_coins_pay_the_maximum`, and the signer's
`a_first_child_that_is_not_signed_for_a_while_is_not_followed_by_the_last`. Each was seen to fail without its part of the fix. On real processes the pins, and the partition, now leave 12,166,280 sat of 12,500,000. The three rises leave 70,192,000 of 87,500,000; their script had to look for a sweep with three outputs.
The check of promises still shows the open part. In `market`, seed 109, five rises up to 500 sat/vB took the reserve from 50,000,000 to −20,185,450 sat. Payouts' children took 47 million, most of it in last bids at the maximum while the market was at 201. Sweeps and their children took 33 million.

**Cost.** A lone withdrawal's first child costs about two and a half times what it did, pinned or not; from about 1,200 vB on a payout's costs no more. With `custody bench vault`, seed 1,
`year` gains 43.5 BTC where it gained 70.6, and its payouts pay 1.73 times the market and not 1.44. In `fee-market` they pay 1.31 to 1.56 times, and not 1.31 to 1.42. A handover of 40,000 coins takes
up to 8,000 vB more, of 2.4 million, and as many blocks. Prices are unchanged. The state has one more field for each flight.

**What failed.** Chains of children follow the market exactly, but version 3 forbids them, and no chain gets back into a full mempool. Four outputs for each sweep left too many coins. Padding the first
child at three quarters above the market made a ripple between 1 and 4 sat/vB drain the reserve. A third output for every payout would spare the padding, but costs 101 vB each time; we did not build it.
Two tests asserted the old bids and now assert the new ones exactly: `the_first_child_outbids_any_pin…`, and `one_rise_costs_the_new_market_with_padding`, whose predecessor allowed 35,520 sat where we now pay 77,760.
The bound on a handover's overhead in the vault benchmark's tests grew by those 200 outputs, from 30,000 to 38,600 vB. The outside check has a second pin, with two rises, so that it still sees a last child.

**Review.** A reader followed the bids through for an underflow, a second spend, the limits of version 3, and reports that lie about unsigned children, and found none. The fix did bring a new way to freeze a sweep, which is mended under
[bug 14](14-an-epoch-never-retires.md). A pin is outbid only at the members' estimate: if that stays below what miners take, no last child follows any more. The two replaced tests are exact.
The benchmark's bound was raised by just the third outputs, which is a cost and no fault test's limit. The test of the pins models a pin as blocks that take nothing, so only real processes show the eviction.
A second reader agrees, by reading: the bound grew by 43 vB for each of 200 sweeps, and the seeds and the workload are the same.

**Still open.** Nothing stops rises in fees from overdrawing the reserve, so that depositors are not wholly covered: `known_bug_10_a_handover_after_a_rise_leaves_the_coins_to_pay_every_balance`.
A payout still pays the maximum after two rises, if its recipient pins it ahead of the second or that outruns its first child.
