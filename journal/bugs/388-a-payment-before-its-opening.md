# 388. A payment to an unopened address was unseen, or went to a stranger

**Status:** partly fixed

**Found by:** an outside tester (W14).

**How it showed.** 1 BTC to address 1 was listed nowhere. 1 BTC to address 2 went to a stranger who opened it a block later.

**Cause.** No address was watched before the first opening, and the owner was looked up at settlement.

**Fix.** Members watch at least `address_step` numbers ahead. A payment is held if its block is below the members' tip at the opening, or is at that height and [stamped no later](550-a-replaced-block-held-a-deposit.md).

**Left.** A stranger who opens the number before most members have reported the block still gets the money. While the payment is in the mempool, the log and the chain show exactly what they would for an owner who opens and then pays, so no rule can help. After an outage of the log, that can be a payment with many confirmations, since the opening may come before the first new reports (a tester's TG24). A payment far ahead is never seen. The stranger also gets a payment that a reorganisation mines again after the opening (a tester's XM2).

**Tests.** `a_payment_that_was_mined_before_its_opening_is_held`, and `known_bug_388_a_payment_that_waits_in_the_mempool_goes_to_no_stranger`.

**Cost.** Every federation scans for numbered addresses.
