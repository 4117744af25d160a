# 380. Reordered memos gave one depositor another's money

**Status:** fixed

**Found by:** an outside tester (W1).

**How it showed.** Of the 24 orders of two deposits and two memos, two credited each deposit to the other's account.

**Cause.** Owners were inferred from the order of outputs, which wallets shuffle.

**Fix.** Every transaction whose memos differ is held. An audit tags each block with the rules that it was reported under, and judges it by those alone. The upgrade drops blocks that are only agreed, and no vote counts whose report was made under other rules.

**Rejected.** The last upgrade only cleared the votes in the state. Anyone could then hand in reports from the old segment's void blocks, and have a block agreed by the old reading.

**Tests.** `different_memos_are_held_in_every_order`, `a_batch_is_judged_by_the_rules_that_it_was_reported_under` and `a_batch_that_has_settled_stays_credited_and_one_that_was_only_agreed_is_held`.

**Cost.** Batches need numbered addresses.
