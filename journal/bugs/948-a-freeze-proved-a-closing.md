# 948. The proof of one request could pass for the closing of an order

**Status:** fixed before any release.

**Found** by reading.

**Cause.** A request with terms and no `max_fee` is malformed, and never on the log. But it had a message, in which its terms stood where others have their bound. `custody account order` takes a request from a gateway, and checks only that members vouch for its message.

So a thief with any key of the account could freeze it with a `max_fee` of `0x01030505`, whose bytes also read as "close orders 5 to 5". A lying gateway could then prove that closing, and no honest one would contradict it while order 5 was unused. The bridge would give the burn back, and the gateway could still send a request for it that it had kept, once the freeze had ended. A stolen spender needs no freeze for that.

**Fix.** The message of a request with terms always has a bound, so each message has one reading.

**Test.** `a_bound_that_spells_other_terms_gives_no_second_request_the_same_message`.
