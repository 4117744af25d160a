# 79. A gateway whose index had lost its journal called paid withdrawals expired

**Status:** fixed

**Found by:** an independent tester of the clients and connectors.

**How it showed.** After 50,000 requests a gateway was killed, and its index's journal file was deleted. It started without a word, answered 422 `expired` to nine of ten settled withdrawals, and left out most of a list. Whoever believes that 422 signs again, and pays twice.
With rot in a table instead, the first read of that place ended the gateway, and did so again after every start.

**Cause.** Without a journal the store counts its writes from zero again, and a snapshot shows only what lies below that count. Our checks at the start read the store directly, and answers read it through snapshots, so we checked one thing and served another.
The test that removes each file in turn used an index too small to have a table. A failed read left no trace for the next start.

**Fix.** A start demands that a snapshot show the same head as the store. Otherwise the index is set aside and rebuilt.
A read that finds damage leaves a file named `condemned` in the index's folder, and the next start does the same. An error that proves nothing against the files, such as a full disk, leaves none.

**Tests.** `an_index_that_has_tables_and_has_lost_its_journal_hides_nothing` and `rot_that_a_read_finds_in_a_table_is_mended_by_the_next_start`.

**Cost.** Nothing for a sound index. Rot in a table still ends the gateway once.

**What failed.** Nothing. Reading every table at each start would find rot sooner, but would take minutes on a large index.
The tester also flipped 133 single bits in the store's list of tables, and five made the start fail with no rebuild. None gave a wrong answer. We have not looked into those five, and an operator then deletes the index.

**Review.** Another tester reran both original cases, and stopped a sound gateway 168 times under load, through flushes and compactions: its index was never set aside, and its list of transfers stayed equal to that of another gateway.
The fix missed rot that a compaction meets before any read does. The gateway then ended after every start with `Poisoned`, and rebuilt nothing, in both of two runs.
