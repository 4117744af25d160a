# 385. A withdrawal's last part was held as dust

**Status:** fixed

**Found by:** an outside tester (Y7).

**How it showed.** A large withdrawal to a numbered address arrived with 1,431 sat held.

**Cause.** A part only had to reach Bitcoin's dust limit.

**Fix.** Each part pays at least `min_deposit`.

**Tests.** `the_parts_pay_the_amount_exactly_and_none_is_too_small_to_be_a_deposit`.

**Cost.** Nothing.
