# 79. A gateway whose index had lost its journal called paid withdrawals expired

**Status:** fixed

**Found by:** an independent tester of the clients and connectors.

**How it showed.** After 50,000 requests a gateway was killed, and its index's journal file was deleted. It started without a word, answered 422 `expired` to nine of ten settled withdrawals, and left out most of a list. Whoever believes that 422 signs again, and pays twice.
With rot in a table instead, the first read of that place ended the gateway, and did so again after every start. Of 133 single bits that were flipped in the store's list of tables and the file that names it, five made every start fail with no rebuild.

**Cause.** Without a journal the store counts its writes from zero again, and a snapshot shows only what lies below that count. Our checks at the start read the store directly, and answers read it through snapshots, so we checked one thing and served another.
The test that removes each file in turn used an index too small to have a table. A failed read left no trace for the next start. The store writes a checksum of each list of tables, and never checks it.

**Fix.** A start demands that a snapshot show the same head as the store. Otherwise the index is set aside and rebuilt.
A read that finds damage leaves a file named `condemned` in the index's folder, and the next start does the same. Any other failure leaves one named `suspect`, since the store reports a full disk and a compaction that met rot alike. The next start then reads every table, and keeps the index if they are sound.
A start also checks each list of tables against its checksum, before the store reads it (`index/versions.rs`). Only a mismatch counts as damage.

**Tests.** `an_index_that_has_tables_and_has_lost_its_journal_hides_nothing` and `rot_that_a_read_finds_in_a_table_is_mended_by_the_next_start`. `rot_in_a_list_of_tables_rebuilds_the_index` flips those five bits, and `a_flip_in_any_byte_of_a_list_of_tables_is_noticed_and_a_sound_index_is_kept` guards both sides.
`rot_that_a_compaction_finds_is_mended_by_the_next_start` was an expected failure, and `a_sound_index_is_kept_after_a_failure_that_proves_nothing` is its control.

**Cost.** We depend on the format of the store's file `current`. A flip in a list that the store would have survived now rebuilds the index too. The start after a failed write can take minutes.

**What failed.** Nothing. Reading every table at each start would find rot sooner, but would take minutes on a large index.

**Review.** Another tester reran both original cases, and stopped a sound gateway 168 times under load, through flushes and compactions: its index was never set aside, and its list of transfers stayed equal to that of another gateway.
The fix missed rot that a compaction meets before any read does. The gateway then ended after every start with `Poisoned`, and rebuilt nothing, in both of two runs. Hence the mark `suspect`.
A second tester flipped a bit in each keyspace's list of tables under a real gateway, which rebuilt its index and listed the same withdrawals as another; 12 quick restarts of a small sound index set nothing aside.
A third tester flipped a bit in a table of a real gateway under load, until a compaction ended it with `Poisoned`. The next start rebuilt the index, which then listed the same 244,422 transfers as another gateway's; a sound index that was marked `suspect` was kept.

**The rest.** Rot that a read or a compaction met still ended the gateway once, and one without a supervisor stayed down. It now executes itself anew, as at an upgrade, and that start rebuilds the index.
It exits only if the index fails again within a minute, as on a full disk. Rebuilding inside the running process was not tried: release builds abort at a panic, so every read of the index would have had to carry an error.
`rot_in_a_table_does_not_end_the_gateway` flips a bit under a real gateway, and replaces the expected failure, which looked only at the index.
