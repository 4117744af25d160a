# 751. A replica that waits for a block gives no reason

**Status:** fixed

**Found** on real machines, by [a mistake in driving them](../131-the-first-redesigns-at-full-size.md#what-went-wrong-in-the-measuring), with a trial build of the new log. By reading, today's does the same.

**How it showed.** Starting replicas were shown a certificate whose block nobody then had. They waited for it, as they must. But for five minutes `/readyz` said only "not ready".

**Fix.** Once its log has stood still for 2 s short of a certificate that it was shown, a replica names that block and who showed it, in its log and in `/readyz`. It does so before and after it begins to vote.

**Test.** `a_replica_that_was_shown_a_block_which_nobody_has_says_so`.
