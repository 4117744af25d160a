# 71. A lost payment that nobody was credited stopped all withdrawals

**Status:** fixed

**Found by:** an independent tester of the log and the signers.

**How it showed.** Someone paid 10 BTC without a memo, so it was held. A reorganisation deeper than `confirmation_depth` dropped it. The ledger had 99.999 BTC of ours against 96 BTC of balances, but the books showed a shortfall of 6 BTC.
Every request got 503 `short`, and the audit failed. An orphaned coinbase did the same.

**Cause.** `missing` counted the lost coin, and nothing took off the debt that had come with it. Nobody could claim that debt, since a deposit that is off the ledger cannot be released.

**Fix.** What is owed for a held deposit that is itself lost is taken off `missing`, as `frozen` already leaves held money out. Its fee, and all that it strands, still count. Nothing is written off, so all is as before if it returns.

**Tests.** `a_lost_deposit_that_was_held_is_owed_to_nobody_and_stops_no_withdrawal` fails without the fix. It replaces a test that demanded the wrong figure, and the tests' own reckoning from the ledger no longer counts such a debt. In the original case, only the deposit's fee is now missing, a withdrawal is accepted, and the audit passes.

**Cost.** A change of the rules. With such a deposit, `assets` less `missing` is more than the ledger has, by as much as `held` is more than is owed.

**What failed.** Nothing.

**Review.** A second tester lost held payments, dust, a coinbase and a credited deposit together, on real processes. The shortfall matched the ledger to the satoshi, before and after all but the coinbase returned, and a lost deposit could not be released; with a stranded sweep it erred on the safe side.
The replaced test and the tests' reckoning are changes that the fix forces, and still demand exact figures. The test of seasoning is as strict as before.
