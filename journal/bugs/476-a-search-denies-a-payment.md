# 476. A search denies a payment to the reserve

**Status:** fixed, but for events that rules 3 indexed

**Found by:** a tester of the clients, at `3033b191`.

**How it showed.** `custody search` said "None." of a settled payment of 5 BTC.

**Cause.** `reserve_funded` was not filed.

**Fix.** It is filed under its txid and address. Events that are filed already are not filed again. Our first form made a search for that txid panic, since it took each event there for one of our own transactions.

**Test.** `a_search_finds_a_payment_to_the_reserve`.

**Cost.** Two keys in the index for each payment.
