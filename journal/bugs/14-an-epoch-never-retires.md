# 14. An epoch never retires

**Status:** fixed

**Found by:** our own list of known weaknesses. An independent tester of the money rules reproduced it at `d894cfd`.

**How it showed.** With fees that stay up at the end, 20 of 1,500 random histories never retired an epoch, one of them at 4 sat/vB. An abandoned deposit that returned after
its epoch had retired kept the next epoch from retiring too.

**Cause.** A sweep is sure to be mined only if there are coins for a last child at `max_fee_rate`, under the key that it pays. Nothing saw to that: earlier children spent them, dust made the sweep too large for them, or the key never had any.
The returning deposit made its sweep awaited again, although nobody who still ran had its signatures.

**Fix.** `federation/src/planner/last_bid.rs` holds the rules, and the protocol, at `e6a74625`, their figures.

- A sweep's first output holds the last bid, and dust is swept apart from the coins that it would drag down.
- A sweep that is too poor for that waits until the active key has, or is being sent, coins that can pay for it. A vault's last coins pay the maximum at once, if the reserve may.
- An old key's child bids the maximum rather than use up those coins for less.
- If the key that a stuck sweep pays has been replaced and has too little, the active key sends it a coin, of no more than the reserve holds.
- A poor sweep has a **stub** of 330 sat that only its last bid may spend, so that money which comes later can always be added.
- With flat fees, `sweep_cost` counts each sweep's header. Without it a last coin could wait for a reserve that raised no alarm: `what_the_alarm_asks_for_sweeps_a_vault_of_one_coin`.
- No epoch waits for a **forsaken** transaction: dust that lasting fees have outrun and that the reserve covers, or what a retired key signed from an abandoned deposit that then returned. It stays in flight, counts as frozen, and `may-leave` names it. No credited deposit is small enough to be dust, unless `max_fee_rate` has been raised since.

**Tests.** `a_vault_of_one_small_coin_is_handed_over_whatever_fees_do` and `an_abandoned_deposit_that_returns_after_its_epoch_has_retired_holds_up_no_later_retirement` were expected failures. New are `a_vault_of_small_coins_keeps_the_last_bid_of_its_sweep` and `dust_that_fees_have_outrun_holds_up_neither_better_coins_nor_their_epoch`.
The histories are now in the project, as `random_histories_end_well_although_fees_stay_up`, and CI runs 48. `a_small_sweep_to_a_key_that_has_been_replaced_is_mined_whatever_fees_do` was an expected failure too, and `a_payment_to_the_reserve_ends_a_handover_whose_children_have_offered_everything` tests the stub. In one history a payout overdrew the reserve, which is mended under [bug 10](10-rises-in-fees-overdraw-the-reserve.md).

**Cost.** Handing over a vault of under 0.006 BTC can cost the maximum rate on a quiet day: 55,500 sat for one coin. A poor sweep can wait one settlement more. An old key keeps up to three coins for each small transaction that pays it. Sending it one costs 55,500 sat, and a stub leaves a crumb.

**What failed.** Letting dust join a sweep until that could only just pay its last bid would have made a small rise cost the maximum. Good coins in the children of dust that nothing could save were stuck with it.
A stub only for sweeps that nothing backed left history 30186 stuck, in which other children used up the backing.

**Review.** Reviews found a sweep that spent its bids while a large coin was on its way, and a `sweep_cost` that was short for write-offs with flat fees. Both are mended. The fix eased one clause of `lab/outside`. [The longer notes](notes.md#bug-14) have the details.

**Given up.** A coin that is worth less than its own transaction can move only with other money. A payment to the reserve supplies that: `a_payment_to_the_reserve_ends_a_handover_that_the_vault_cannot_pay_for`.
With flat fees its write-off also waits for an overdrawn reserve, as in histories 1007476 and, with seasoning, 40448: `with_flat_fees_a_coin_that_cannot_be_swept_alone_holds_up_no_retirement`.
The key can retire only if that coin is left, which costs its value, or is moved with another, which costs a fee. An overdrawn reserve has nothing, so depositors would pay either, for a coin that any stranger can send. That is [bug 11](11-a-gift-of-dust-drains-the-reserve.md).
We tried allowing the write-off once the reserve is overdrawn anyway, and that same test then failed at the check that no cost of dust overdraws it. So the retirement waits, with an alarm, for a top-up.

**Fixed in rules 3.** A sponsor can raise any sweep, whatever its coins hold, and no sweep overdraws the reserve, so a write-off no longer waits behind one. What is left is [bug 10](10-rises-in-fees-overdraw-the-reserve.md): a reserve below `sweep_cost` may wait for a top-up.
The known case began with an empty reserve, which is now that bug. It begins with exactly `sweep_cost` instead, and pays the tiny coin both early and late. The random histories in which fees stay up now end at `max_fee_rate`. [The design](../48-reshaping.md) has the rest.
