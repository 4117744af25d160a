# 421. Approvals of a motion that never carried chose a committee in a proof

**Status:** fixed for rotations, open for amendments

**Found by:** a tester, by reading (a lead under TG1). A test of the rules reproduced it.

**How it showed.** Under 7-of-10, three founders' custodians approved a rotation, which fell short. A proof with those approvals passed, since three were a threshold of the founders. The committee in that motion could then prove anything, if a threshold of it lied.

**Cause.** As in [bug 420](420-a-former-threshold-proved-a-decision.md): a vote needed a threshold of any earlier committee.

**Fix.** A vote needs the threshold of a committee that can have been active (`check_votes`). A rotation names its parent's epoch, and the votes before it show which committee has that. No vote may be left out, or an aborted committee could stand in for the one that got its epoch.

**Test.** `approvals_that_did_not_carry_a_rotation_choose_no_committee` failed before.

**Cost.** None. Every true chain of votes passes.

**Still open.** An amendment may name a committee too, but names no epoch. After a vote from A to B, approvals by a threshold of A are a true vote if B's ceremony was aborted, and a minority's if it was not. Their basis differs, but only by a hash that a client cannot check. So no check of these bytes can refuse the one and take the other (`known_bug_421_approvals_that_did_not_carry_an_amendment_choose_no_committee`). The same doubt can cover a rotation, if only amendments lie between it and a remembered committee, whose epoch the client does not know.

It takes all of these: a former threshold of custodians approves a committee of which t members lie, the client has not seen that former committee replaced, and no honest gateway answers.

New rules could have an amendment name its parent, and a remembered committee its epoch. That changes the encoding of votes, which old clients read, and would not cover approvals that were given before. We have not tried it.

**A second reader** found that rotations are not wholly fixed. If a vote for a committee is aborted, and an amendment then chooses a larger one, the first stays a candidate. A rotation that only its threshold approved then passes. That was read, and not run.
