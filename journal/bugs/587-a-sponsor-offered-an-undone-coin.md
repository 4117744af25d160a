# 587. A sponsor kept offering a coin that a reorganisation had undone

**Status:** fixed.

**Found** by a tester, as TG21.

**How it showed.** A child spent a coin with one confirmation. That block was replaced and fees rose. Every new child was refused as a `TRUC-violation`, beside 200 free coins.

**Cause.** A new child preferred the coins of the one that it replaced, whether or not the wallet still had them.

**Fix.** Children and reclaims reuse only coins that the wallet still holds.

**Test.** `a_child_whose_coin_is_undone_is_replaced_by_one_with_a_confirmed_coin`, which failed before.

**Cost.** None known.
