# 55. A request that an outage has held up is refused if coins are in flight

**Status:** fixed

**Found by:** a reading of the refusals that chaos could meet. Who read them is not recorded.

**How it showed.** By reading which refusals chaos could meet, and then in the state machine. A small vault's signers were away for 31 s, and a request was deferred as `overloaded`. When they were back, it was refused for good as `insufficient_liquidity`, although the vault paid the same amount one settlement later. That breaks M14. No money is lost: the depositor has to sign a new request.

**Cause.** A request waited for coins in flight only until it was `liquidity_patience_ms` old. That time ran from its id, also while a pause, the outflow limit, a backlog or a stopped log kept it out. [Bug 30](30-large-withdrawals.md) made exceptions only for sweeps and for `awaiting_signatures`.

**Fix.** A request is always deferred while the coins for it may still come. Its expiry bounds that wait. Bug 30's two exceptions are gone, and so is their field in the state. `liquidity_patience_ms` now bounds only the wait of a request that offers less than its price.

**Tests.** `an_outage_does_not_use_up_a_requests_patience` was the expected failure. `fedimint_233_unsettled_change_funds_nothing_but_is_worth_a_wait` expected the refusal; it now demands that the old request is not accepted against unsettled change, and is accepted once that has settled. `a_request_waits_for_coins_until_it_expires` has the new boundary. Chaos no longer excuses any refusal for lack of coins.

**Cost.** A request for nearly the whole of a busy vault can get 503 until it expires, where it was refused after `liquidity_patience_ms`.

**What failed.** Nothing.

**Review.** By reading only: the rule gives an attacker no new power, since it could always sign a young request. But anyone can now replay a deferred request until it expires. An outage still uses up the patience of a request that offers less than its price, which is then refused as `fee_too_low`.
