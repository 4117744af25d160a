# 388. A payment to an unopened address was unseen, or went to a stranger

**Status:** fixed for payments that members have reported as mined

**Found by:** an outside tester (W14).

**How it showed.** 1 BTC to address 1 was listed nowhere. 1 BTC to address 2 went to a stranger who opened it a block later.

**Cause.** No address was watched before the first opening, and the owner was looked up at settlement.

**Fix.** Members watch at least `address_step` numbers ahead. They name each mined transaction that pays an unopened number, and no opening claims a named one. After an outage nothing is opened until they have reported. See [entry 120](../120-naming-early-payments.md).

**Left.** A stranger still gets the money if it opens the number:

- while the payment is in the mempool, or before more than n − t members' reports of its block have reached the log. That takes about a second, and `presence_ms` at most while their Bitcoin nodes keep up. The log and the chain then show what they would for an owner who opens and then pays, so no rule can help;
- after the payment has lost its block, if the payer then replaces it by another transaction, or it stays unmined for 2,016 blocks.

A payment far ahead is never seen.

**Tests.** `a_payment_that_was_mined_before_its_opening_is_held`, `a_payment_that_is_mined_again_after_an_opening_goes_to_no_stranger`, `after_an_outage_of_the_log_or_the_members_nothing_is_opened_until_they_report`, and `known_bug_388_a_payment_that_waits_in_the_mempool_goes_to_no_stranger`.

**Cost.** Every federation scans for numbered addresses.
