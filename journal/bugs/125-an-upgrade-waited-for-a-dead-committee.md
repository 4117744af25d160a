# 125. An upgrade waited for a dead committee

**Status:** fixed

**Found by:** a second reader of the confirmation. No release had it.

**How it showed.** Under version 2 of the rules, custodians could vote out a committee that had lost its threshold. Its coins froze, so its epoch never retired, and the new committee carried on.
After the upgrade, every block needed t members of the dead committee too. Nothing would ever have been acknowledged, read or signed again.

**Cause.** A committee was relieved only by its own reports, or by retiring. The argument for older states had thought only of retired epochs.

**Fix.** A committee whose successor was activated under version 2 counts as relieved. That gives no fork a second quorum: no amendment carries while a ceremony runs, and an activation voids all earlier approvals,
so the t custodians who voted for the upgrade had that activation in their log.

**Tests.** `a_committee_that_was_replaced_before_members_confirmed_need_not_come_back`. It plays both volumes with this build, and not with the old binary.

**Cost.** None.
