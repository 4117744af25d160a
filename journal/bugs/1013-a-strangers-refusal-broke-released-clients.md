# 1013. A stranger's refusal broke the released client's proofs

**Status:** fixed before any release.

**Found** in [entry 290](../290-the-last-outside-check.md), by the first upgrade from rules 4 in which a bridge used order numbers beside the released `custody account`. [Entry 200](../200-an-account-that-a-bridge-can-trust.md) knew the cause, and had left it to the changelog.

**Seen.** Two of the released client's transfers were accepted, and it said for two minutes that "the proof is malformed", and gave up. It would have said so for ever. It never gave a wrong answer.

**Cause.** Their pages also held another account's `order_used`, and the client decodes a whole page. Refusals are free, so anyone could have put one on most pages.

**Fix.** A page writes each of the six new reasons as `not_available`, with the reason's number as the price. That reason has no price of its own.

**Cost.** If the released client's own account has a policy that refuses it, it rightly says "refused for good", but names the wrong reason.

**Test.** `a_client_of_rules_4_can_decode_a_page_with_a_refusal_that_it_does_not_know`, which fails without the fix.
