# 741. Funding a large devnet overflowed the stand-in's mempool

**Status:** fixed. Only the lab was wrong.

**Found** by arithmetic, for 4 million coins. With 14,000 coins and a mempool of 1 MB, `devnet up` failed with `mempool full`.

**Cause.** The funding submitted all its transactions before it mined any.

**Fix.** [It pays in instalments](../127-the-stand-in-at-four-million-coins.md), and each settles before the next.

**Test.** `more_coins_than_the_mempool_holds_are_all_paid_in`.

**Cost.** Above 580,000 coins, a few more blocks for each instalment.
