# 55. A request that an outage has held up is refused if coins are in flight

**Status:** open

**How it showed.** By reading which refusals chaos could meet, and then in the state machine. A small vault's signers were away for 31 s, and a request was deferred as `overloaded`. When they were back, it was refused for good as `insufficient_liquidity`, although the vault paid the same amount one settlement later. That breaks M14. No money is lost: the depositor has to sign a new request.

**Cause.** A request waits for coins in flight only until it is `liquidity_patience_ms` old. That time runs from its id, also while a pause, the outflow limit, a backlog or a stopped log keeps it out. [Bug 30](30-large-withdrawals.md) made exceptions only for sweeps and for `awaiting_signatures`.

**Fix.** Not tried yet: always defer when the coins may still come (`Unfunded::ForNow`). The request's expiry already bounds that wait. `fedimint_233_unsettled_change_funds_nothing_but_is_worth_a_short_wait` expects the refusal, and would change. `Excuse::OutOfPatience` in chaos would go.

**Still open.** `known_bug_55_an_outage_does_not_use_up_a_requests_patience`.
