# 14. An epoch never retires

**Status:** partly fixed

**How it showed.** With fees that stay up at the end, 20 of 1,500 random histories never retired an epoch, one of them at 4 sat/vB. An abandoned deposit that returned after
its epoch had retired kept the next epoch from retiring too.

**Cause.** A sweep of small coins had one or two outputs, so as many children. The last bid less than `max_fee_rate` if the reserve or its key's coins were short, and the next
rise outran it for good. The returning deposit makes its sweep awaited again, although nobody who still runs has its signatures.

**Fix.** Since [bug 10](10-rises-in-fees-overdraw-the-reserve.md) a sweep has three bids. The last pays the maximum at the priority of a handover, or else all that its outputs hold. An old key keeps a few coins
while a small transaction that pays it is in flight, since a child can add only coins of that key. Left to try: wait for no transaction of dust whose key has no such coins, and for nothing that only a retired key could sign or send again.

**Tests.** `two_lasting_rises_do_not_keep_an_epoch_from_retiring`, `a_thin_reserve_does_not_waste_the_last_child_of_a_sweep` and `a_rise_that_a_small_sweep_cannot_pay_for_keeps_no_epoch_from_retiring`
were all expected failures before. Of the 1,500 histories, 5 still do not retire, at 30 to 480 sat/vB.

**Cost.** Up to three coins for each small transaction stay under an old key until that has settled. A sweep's last child may now overdraw the reserve, as its others could. Three outputs make a small sweep larger, so one that must pay for its child alone can bear a lower rate than before:
a lone deposit of 60,000 sat about 140 sat/vB, and not 270.

**Review.** Offering all that its outputs hold brought a new freeze. Fees rose to 40 sat/vB as a handover began, a sweep of small coins spent all three outputs while the new key was still empty, and a rise to 60 held up the epoch for good, beside 20 BTC.
Such a sweep now waits while another transaction is bringing its key a coin that funds any bid, which can delay it by one settlement. `a_small_sweep_keeps_a_bid_for_when_the_new_key_has_coins` fails without that.
A coin that comes only after the sweep has offered everything still does not help it.
A second reader, by reading only, found no two sweeps that wait for each other. The wait has no bound, though: it lasts as long as the other transaction is unsettled, which can be more than one settlement.

**Still open.** An epoch does not retire while fees stay above what a small sweep can pay by itself, if the key that it pays has no larger coin, nor after an abandoned deposit returns:
`known_bug_14_a_vault_of_one_small_coin_is_handed_over_whatever_fees_do` and `known_bug_14_an_abandoned_deposit_that_returns_after_its_epoch_has_retired_holds_up_no_later_retirement`.
