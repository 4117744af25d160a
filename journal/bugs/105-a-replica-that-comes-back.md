# 105. `may-leave` freed a former replica that an open amendment adds again

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** A replica had been removed, and kept running. An amendment that put it in the place of another lacked one approval, and `may-leave` said "Yes, for good". Had it gone, the new volume would have opened with a dead replica.

**Cause.** The gateway looked at open motions for signers, and not for replicas.

**Fix.** A removed replica is `leaving`, and not `former`, while an open motion adds it, or another replica of its name (`newcomers` in `gateway/src/answers/replicas.rs`). Its operator's answer follows from that.

**Tests.** `a_former_replica_may_not_leave_while_an_open_amendment_adds_it_again` failed before.

**Cost.** One custodian's motion withholds the yes until it expires, as it does for a signer. A motion that is not on the log yet cannot be seen.

**What failed.** Nothing.
A tester of the fix got a yes for a former member whose new replica, which no volume had listed, an open amendment added. The answer for a member now counts proposed replicas too: `a_member_is_told_of_its_new_replica_that_an_open_amendment_adds`, which fails with that mend undone. It reads the reason that a serving member is given, and not a former member's verdict.

**Review.** On real processes, `may-leave` never said yes in 453 questions about a returning replica, across a gateway's restart and the carrying of the motion. At `d3fc73da` it still said "Yes, for good" to a former member whose new replica, which no volume had listed, an open amendment adds (2 of 2 runs).
A tester of that mend reran both cases on real processes, and they pass. A former member still gets its yes while an open amendment adds somebody else's replica.
Another reran the third case, below, on real processes, and it passes. A former member still gets its yes during a motion that does not concern it, and by identity once its name has passed on.

**A third case.** Another tester got a yes for a former member that an open rotation brought back with new signer keys. It would then have destroyed the custodian's key that the new card names. Asked by name, the gateway now withholds the yes while a motion or a ceremony has a card of that name or custodian.
Asked by identity, the old signer may still go. `a_former_member_keeps_its_custodians_key_while_a_motion_brings_it_back_with_new_keys` failed before.
