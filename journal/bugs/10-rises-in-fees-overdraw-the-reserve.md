# 10. Small rises in fees send depositors' money to miners

**Status:** partly fixed, and open for a thin reserve

**Found by:** our own list of known weaknesses. The independent check of promises and an independent tester of the money rules reproduced it at `d894cfd`.

**How it showed.** With the reserve that we then recommended, 30 pinned payouts and a rise from 1 to 10 sat/vB took it from 12,500,000 to −7,219,150 sat. Three small rises in a handover did the like.
After a first fix, five rises up to 500 sat/vB still took it from 50,000,000 to −20,185,450 sat (`market`, seed 109).

**Cause.** Nothing is replaced, so a transaction's last child must bid `max_fee_rate`. We reached that bid too easily. And nothing compared the reserve with the most that coins and flights could still cost.

**Fix.** Only the market can make us spend a bid: a payout's first child outbids any pin, and other transactions have three bids.

With prices on, `cover.rs` keeps one sum, the *exposure*: a last child for each flight, and an input at the maximum for each coin. One rule, `State::budget`, says how much of it each cost must leave, and none may take the reserve below zero.
A withdrawal or deposit that does not fit prepays the maximum, after an alarm. An earlier child is made only if the last stays paid for. The advance, by which withdrawals overlooked an overdraft, is gone.

**Tests.** `a_handover_after_a_rise_leaves_the_coins_to_pay_every_balance` was the expected failure. The tests in `cover.rs` are new. Every test of the state machine, with the random histories, now checks after each event that no cost overdraws the reserve,
and after each block that no payout has lost its cover. With the new recommended reserve, M12 and R8 held in `market` seed 200, at up to 500 sat/vB, and every checked promise in seed 201.

**Cost.** The recommended reserve on Bitcoin is 35 BTC, and not 10. With less than about 37,000 sat a coin, a deposit costs 36,250 sat. With less than 30,000, a withdrawal costs about 150,000, and is not batched. A thin reserve also stops splits. The reserve bounds the payouts in flight, so with 35 BTC a burst of 100,000 requests is deferred for up to 3.6 hours.
`sweep_cost` is now for the highest rate. The first fix made a lone withdrawal's first child two and a half times as dear. [The benchmark](../../docs/performance.md#the-reserve) has the rest.

**What failed.** Charging whenever the reserve was below 29,000 sat a coin took nine tenths of a small deposit at the recommended reserve. Counting a sweep's outputs beside its inputs doubled the sum in every handover. A batch that a request closed could spend that request's price on pieces, which history 633 with lasting fees found.
No rule can both end a handover that costs more than the reserve holds and leave the depositors whole. We chose the depositors: if custodians rotate although the check has failed, the largest coins go first, and the rest may wait for a top-up.
So may a child, after a rewind or a higher `max_fee_rate` that the reserve does not cover. The rules cannot refuse such a vote, since nodes follow the votes without the books.

**Review.** Testers found six more holes, each now mended with a test: coins that piled up unmerged, a sweep for each deposit in the grace window, a child that took the open batch's fee, gifts and uninsured deposits that did not bring their share of a sweep, and a short reserve that was spent on lesser coins before the largest.
The fix forced the easing of several tests. [The longer notes](notes.md#bug-10) have those, and each hole. Flat fees, which only regtest allows, can still overdraw the reserve.

**Given up.** A handover that costs more than the reserve holds waits for a top-up, against B11, since its fees could only come from depositors' money. The check of promises met that with a seventh of the recommended reserve and fees at 500 sat/vB (`market`, seed 276), before these mends and after them.
`known_bug_10_a_handover_that_costs_more_than_the_reserve_holds_ends_unaided` shows it.

**A fix that was undone.** [The patch](10-underpaid-sweeps.patch) has a thin reserve pay what rate it can after the patience, for sponsors to raise, and holds back what that takes. It ended such handovers where a sponsor ran. But what it held back kept even valuable coins under the old key for the whole patience. With no sponsor, its sweeps stuck at a rate that no top-up raises, and kept 55% of the vault from withdrawals. And coins too small to underpay still stalled it. That was worse than a wait which a top-up ends. [Bug 630](630-underpaid-sweeps-stalled-handovers.md) has the cases, and the tests that another try must pass.
