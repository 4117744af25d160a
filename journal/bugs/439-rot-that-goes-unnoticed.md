# 439. Some rot goes unnoticed

**Status:** partly fixed.

**Found** by reading, while mending bugs 340 to 367. A tester then staged the first case, once, as XD2: with 20 synced batches zeroed, `cut stop` named an earlier block and raised no doubt.

**Cause.** The bytes alone cannot tell a shortened or blanked end of a signer's records from a torn write.

**Fix.** After each sync a signer notes its anchor in `records/synced`. Records that end before the note count as rotted. See [entry 105](../105-what-counts-as-confirmed.md).

**Test.** `synced_batches_that_are_zeroed_or_cut_off_raise_a_doubt`. It replaces the expected failure, whose planted bytes had no note.

**Since rules 5,** a replica rereads its blocks and mends them, does not count a rotten segment as held, and replaces a bad file of the archive that it keeps. See [entry 156](../156-rereading-and-serving-history.md), `a_rotten_copy_does_not_count_until_the_replica_has_mended_it_from_another` and `a_replica_with_a_limit_replaces_a_rotten_file_of_its_archive`.

**Left,** with no test:

- The note is not synced, so rot in the last seconds before a power cut can still pass for a torn write.
- A lost sector hides the rest of a signer's file, up to 16 MB. The bytes are kept, but only replicas can bring those blocks back.
- A copy counts until it is next read: up to 6 hours later on a replica's disk, or as long as a pass takes, and 30 days in an archive. A read may come from the system's cache.
- A rotten certificate is mended only from a replica that keeps one of the same length for that block.
- Replicas that share one store count as several copies.

**Cost.** One small write for each sync, not measured.
