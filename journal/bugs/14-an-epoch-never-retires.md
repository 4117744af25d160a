# 14. An epoch never retires

**Status:** open

**How it showed.** With fees that stay up at the end, 20 of 1,500 random histories never retired an epoch, one of them at 4 sat/vB. An abandoned deposit that returned after
its epoch had retired kept the next epoch from retiring too.

**Cause.** A sweep of small coins has one or two outputs, so as many children. The last bids less than `max_fee_rate` if the reserve or its key's coins are short, and the next
rise outruns it for good. The returning deposit makes its sweep awaited again, although nobody who still runs has its signatures.

**Fix.** Never spend a transaction's last output on a bid that the market can outrun. Wait for nothing that only a retired key could sign or send again.

**Still open.** Lasting rises in fees, or an abandoned deposit that returns, can keep an epoch from retiring: `known_bug_14_two_lasting_rises_do_not_keep_an_epoch_from_retiring`,
`known_bug_14_a_thin_reserve_does_not_waste_the_last_child_of_a_sweep` and `known_bug_14_an_abandoned_deposit_that_returns_after_its_epoch_has_retired_holds_up_no_later_retirement`.
