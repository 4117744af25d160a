# 491. Under Core 28 to 30, a small child kept the sponsor's out

**Status:** fixed.

**Found** by an outside tester (F2), with a proxy that imitates those versions. A recipient's spend of 99 vB paid just under the market, and the sponsor's child was refused for good.

**Cause.** Those versions want a replacement's own rate above that of what it replaces. The sponsor beat only the fee, and the stand-in lacked the rule.

**Fix.** The bid beats the rate too, and the stand-in has the rule. At first it did so only within the cap, which was too low for a large parent. Coins were also taken back from a reshape's child by a transaction that could be larger than that, and so be refused. [Entry 161](../161-a-sponsor-out-of-its-own-way.md) has the rule that ends both.

**Tests.** `a_recipients_small_child_is_outbid_in_its_own_rate_too` and `a_small_pin_on_a_large_payout_is_evicted_within_the_patience`.

**Cost.** Such an eviction costs up to 2.4 times the evicted fee.
