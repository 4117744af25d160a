# 265. The log stood still while a replica asked lost peers for a block

**Status:** fixed

**Found by:** [runs that lose a provider](../70-a-lost-leader.md).

**How it showed.** In three of about 30 runs the log stopped for 4.7, 8.1 and 13.5 s. No answer was wrong.

**Cause.** With two of seven replicas lost, a quorum needs every other one, and one that lacks a notarized block cannot vote. The library asks one peer at a time for it, linked or not, and waits 1.85 s.
It draws the next peer by how well each has served before, so a lost one that was good is drawn again and again. The stops fit two, four and seven such waits, though no trace shows whom those runs asked.

**Fix.** A peer whose answer is overdue counts as not having the block or certificate, and is not asked again until it is heard from, or for 10 s. It has 1.25 leader timeouts, or twice what its own recent answers took.

**Test.** `a_replica_that_lacks_blocks_does_not_wait_for_a_lost_peer`.

**Cost.** A slow peer's first answer may come too late, and is then fetched again. A liar that answers slowly can still hold each request for 1.8 s.
