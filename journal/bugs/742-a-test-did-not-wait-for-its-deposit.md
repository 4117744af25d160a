# 742. The checker's test did not wait for its deposit

**Status:** fixed. Only the test was wrong.

**How it showed.** `with_prices_parts_and_a_sponsor_each_lie_is_caught_too` failed two runs of five, since its history had no credit to falsify. In the failed run that we kept, the deposit was in the ledger's record and not in its chain. In the three that passed it was in both.

**Cause.** The test waited for the account to have a balance, which it has from the genesis. If no block came before the test raised the fees, the deposit was never mined.

**Fix.** It waits for the balance to grow. What it asserts is unchanged.

**Cost.** About a second.
