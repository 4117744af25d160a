# 284. A fee can take a whole deposit

**Status:** fixed

**Found by:** making `no_deposit_that_is_credited_is_used_up_by_its_input` deposit something.

**How it showed.** With fees at `max_fee_rate`, a deposit of `min_deposit` (43,830 sat, at a cover of 150%) into a vault of 2 BTC was credited with nothing. The books balance, and the reserve gets the fee.

**Cause.** `least_min_deposit` covers the deposit's input and 330 sat. `deposit_fee` adds its share of a piece, up to a twentieth of the amount. By arithmetic, the recommended parameters have the same fault while pieces are below about 0.037 BTC.

**Fix.** The share of a piece never takes a deposit's last 330 sat. Its input is still paid in full, so the reserve forgoes at most 7.5% of a deposit near the minimum, and only near `max_fee_rate`. Raising the least `min_deposit` would also have worked, but would have held deposits that are credited today. Dust that a vote releases can still be used up.

**Test.** `no_deposit_that_is_credited_is_used_up_in_a_vault_of_small_pieces`.
