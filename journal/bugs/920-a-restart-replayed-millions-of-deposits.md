# 920. A restart replayed millions of deposits

**Status:** fixed

**Found by** [the first run at full size](../205-the-run-at-full-size.md).

**How it showed.** A signer with four million coins took 31 s to restart. It replayed the log from position 0.

**Cause.** Snapshots were due by blocks and entries, and a chunk of 250 outputs counted as one entry. So 25 million deposits could lie between two snapshots.

**Fix.** A block counts at least one entry for each 256 bytes. [Entry 221](../221-restarts-and-snapshots.md) has the rest.

**Tests.** `a_flood_of_deposits_brings_a_snapshot_nearer_than_its_few_entries_would`.

**Cost.** It changes the rules.
