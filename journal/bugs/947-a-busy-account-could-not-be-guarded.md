# 947. A busy account's approvers could sign nothing, and its owner could not see announcements

**Status:** fixed before any release.

**Found** by reading.

**Cause.** `custody account show`, and every command that needs a quorum, read the policy from an answer in which all gateways had to agree on the balance too. They may not while a bridge, or its thief, pays many times a second. Those commands then failed after 5 s.

**Fix.** They ask only for agreement on the policy, the freeze, the pause and the announcements. `show` no longer prints the balance.

**Test.** `gateways_that_differ_about_a_balance_still_give_the_policy_unless_one_hides_a_freeze`.
