# 189. A late member did not end the wait for a dead replica

**Status:** fixed

**Found by:** a second reading of [the plain restart](../57-the-plain-restart.md).

**How it shows.** If too few of the first t members to answer had intact seals, a replica waited for all the others, and asked the members no more. Beside a dead replica the log stood still, although enough members had come a few seconds later.

**Fix.** It goes on polling while it waits.

**Test.** `a_late_member_is_awaited_beside_a_dead_replica`.

**Since then.** The seals are gone, and with them all that they missed: [a start takes no silence for a no](../98-silence-is-no-answer.md).
