# 491. Under Core 28 to 30, a small child kept the sponsor's out

**Status:** partly fixed.

**Found** by an outside tester (F2), with a proxy that imitates those versions. A recipient's spend of 99 vB paid just under the market, and the sponsor's child was refused for good.

**Cause.** Those versions want a replacement's own rate above that of what it replaces. The sponsor beat only the fee, and the stand-in lacked the rule.

**Fix.** The bid beats the rate too, within the cap. The stand-in has the rule.

**Test.** `a_recipients_small_child_is_outbid_in_its_own_rate_too`.

**Left,** by arithmetic and reading. The cap is too low against such a child if the parent has over about 4,800 vB, or about 1,800 vB at `max_fee_rate`. Upkeep that takes coins back from a reshape's child beats only its fee, so it can be refused if it is the larger.

**Cost.** Such an eviction costs up to about 1.5 times the evicted fee.
