# 712. A spare, or a gateway that has seen an upgrade, stays on a lost branch

**Status:** open.

**Found** by a tester of the operator's tools, as part of TO1. The signers were down, an amendment was carried unconfirmed, and all voting replicas lost their disks. A spare stayed in the lost segment, also after a restart. If the amendment was the upgrade, so did the gateways.

**Cause.** By reading, both have a snapshot at the lost segment's base, and start from it. A replica takes snapshots of unconfirmed blocks, and stays on its own log's side. A gateway stores that one for the next release, since only that can see it confirmed. So the fix of [710](710-a-lost-branch-across-a-segments-end.md) has no earlier block to go back to.

**Fix to try.** None has been built. The new release would have to see a rival block confirmed under the earlier rules, drop that snapshot, and hand back. A spare would have to give up stored blocks. Until then, empty the node's data folder, as for [444](444-a-cut-that-drops-an-upgrade.md).

**Tests.** None yet.

**Cost.** Nothing yet.
