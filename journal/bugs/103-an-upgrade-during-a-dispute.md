# 103. An upgrade during a dispute failed every later audit

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** Two of five signers had bad memory, so the state was disputed, and the custodians carried an upgrade meanwhile. The two were mended, and payouts went on.
Every audit then failed at the amendment's block with "attest another state", and never handed over to the next release.

**Cause.** At a change of rules the audit made the checks for the end of the log, one of which is that no dispute stands.

**Fix.** There it only recounts the books. Who differs is part of the state that it hands over, so the release that reaches the end of the log judges the dispute. A threshold that attests another state still fails the audit at once.

**Tests.** `an_audit_leaves_a_dispute_at_a_change_of_rules_to_the_next_release` failed before. It also shows that the same dispute fails an audit at the end of the log.

**Cost.** Nothing.

**What failed.** Nothing.

**Review.** On real processes, two live audits that reached an upgrade during a dispute both went on to hand over, and the one with `--progress` saved it; before the upgrade, the same kind of dispute failed the audit. We had no next release of this commit, so its half was only read.
The test needed a committee of two, so the helper in `follower/tests/follower/member.rs` changed. A second reader found it as strict: a lone member makes the same statements in the same order, no check is gone, and no other test changed its use of it.
