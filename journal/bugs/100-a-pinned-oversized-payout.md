# 100. With flat fees, a recipient can pin an oversized payout

**Status:** fixed

**Under rules 3.** No payout is oversized. A large withdrawal is paid in parts of version 3, which take one small child that a sponsor outbids. The test is `a_pin_does_not_hold_up_a_withdrawal_in_parts`. The rest of this page is about rules 2.

**Found by:** taking out the excuses X7 and X13 ([bug 48](48-checkers-that-excuse-bugs.md)). SECURITY.md had the weakness, but no test played it.

**How it showed.** A payout of about 180 coins is too large for version 3. Its recipient fills its cluster with 63 cheap spends, and fees rise. The payout is not mined within `fee_patience_blocks`, against M13. Its epoch's retirement waits for it.

**Cause.** The ledger takes no child into a full cluster, and P1 forbids a replacement. So only the payout's own fee can help, and with flat fees that is the usual rate.

**Why it stays.** Such a payout is safe only if it pays `max_fee_rate` at once. With flat fees its account cannot be charged for that (M2). The reserve did pay it once, and a depositor drained the reserve (M12).
To refuse the request breaks M14, and to defer it for merges lets its owner have us merge for nothing. [The journal](../08-raising-a-fee.md#a-payment-too-large-for-version-3) has those attempts. Prices are the fix, and neither a genesis file nor an amendment can turn them off with real coins.

**Tests.** `known_bug_100_with_flat_fees_a_pin_does_not_hold_up_an_oversized_payout`. The same attack fails in `with_prices_on_a_pin_does_not_hold_up_an_oversized_payout`, where the payout is in the next block.

**Cost.** None.
