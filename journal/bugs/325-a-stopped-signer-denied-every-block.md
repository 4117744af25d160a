# 325. A signer that had stopped for a cut denied every block

**Status:** fixed

**Found by:** an outside tester, by reading (K20).

**How it showed.** After a restart it answered polls with position 0, so starting replicas counted it as one that has nothing beyond their logs.

**Cause.** Its last record may lie beyond its stop, so it named no anchor, and none meant 0.

**Fix.** It gives no answer until it has taken the cut. To answer with its anchor could vouch for a block that the cut drops.

**Test.** `a_member_that_has_stopped_for_a_cut_denies_no_block_after_a_restart`.

**Cost.** Replicas that need every node had to waive it, until [bug 450](450-unsure-signers-stopped-the-log.md) let it answer as unsure.
