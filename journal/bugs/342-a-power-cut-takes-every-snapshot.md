# 342. A power cut takes all of a node's snapshots

**Status:** fixed

**Found by:** an outside tester (C7).

**How it showed.** After a real power cut, each signer had three empty snapshots. The log's start was pruned, so service never came back. A gateway also fell back to position 0.

**Cause.** Snapshots were never synced, yet older ones, records and replicas' segments were deleted on the strength of them. The gateway's index was not synced either, and could fall behind every snapshot that was kept.

**Fix.** A snapshot and its pages are durable before it has its name, and are read back before blocks go. A gateway syncs its index at each snapshot, and keeps one that the synced index has reached. [Entry 99](../99-one-module-touches-the-disk.md) lists every other deletion.

**Test.** `lab/outside/power.py`, `restart::a_node_with_an_index_keeps_a_snapshot_that_the_durable_index_has_reached` and `archive::a_replica_prunes_only_what_the_archive_holds_whole`. The tester's script holds, unchanged.

**Cost.** A sync for each new page and a few for each snapshot. A node reads a snapshot for each segment that it drops.
