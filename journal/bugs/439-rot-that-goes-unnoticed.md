# 439. Some rot goes unnoticed

**Status:** partly fixed.

**Found** by reading, while mending bugs 340 to 367. A tester then staged the first case, once, as XD2: with 20 synced batches zeroed, `cut stop` named an earlier block and raised no doubt.

**Cause.** The bytes alone cannot tell a shortened or blanked end of a signer's records from a torn write.

**Fix.** After each sync a signer notes its anchor in `records/synced`. Records that end before the note count as rotted. See [entry 105](../105-what-counts-as-confirmed.md).

**Test.** `synced_batches_that_are_zeroed_or_cut_off_raise_a_doubt`. It replaces the expected failure, whose planted bytes had no note.

**Left,** with no test:

- The note is not synced, so rot in the last seconds before a power cut can still pass for a torn write.
- A lost sector hides the rest of a signer's file, up to 16 MB. The bytes are kept, but only replicas can bring those blocks back.
- A replica reports its own segment as held without reading it again, and never mends it. An archive's file is read again only every 30 days.
- Replicas that share one store count as several copies.

**Cost.** One small write for each sync, not measured.
