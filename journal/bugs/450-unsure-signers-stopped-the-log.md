# 450. Signers that were unsure stopped the log

**Status:** fixed

**Found by:** the testers of the rule for a start and of the fixes for rot (XD1). It was part of [bug 437](437-running-signers-count-as-silent.md).

**How it showed.** All nodes were killed, and one bit flipped in the last batch at two signers of four. The log never grew again, and no waiver helped. A signer that had stopped for a cut had to be waived after a restart of all nodes, though it ran.

**Cause.** Both kinds were silent, so as not to deny or vouch for a block wrongly. Replicas need the answers of t signers to start.

**Fix.** They [answer as unsure](../104-an-unsure-answer.md).

**Tests.** `members_whose_last_records_have_rotted_count_once_every_node_has_answered`, the two `a_member_that_has_stopped_for_a_cut_…`, and the two `unsure_members_…`.

**Review.** A second reader found that the rewritten test of bug 325 could pass with that bug back, if the blocks arrived before the vote. `a_quorum_that_has_stopped_for_a_cut_lets_no_emptied_replica_vote` does not depend on that race.

**Cost.** A new state in polls. If t signers are unsure, it takes a waiver.
