# 439. Some rot goes unnoticed

**Status:** open.

**Found** by reading, while mending bugs 340 to 367. A tester then staged the first, once, as XD2: with 20 synced batches zeroed, `cut stop` named an earlier block and raised no doubt. The bytes alone cannot tell that from one torn batch, so the fix to try is a second record of the synced length.

- Rot that shortens a signer's open file, or zeroes sectors of its last batch, looks like a torn write. That signer then counts as one with an old disk.
- A lost sector hides the rest of a signer's file, up to 16 MB. The bytes are kept, but only replicas can bring those blocks back.
- A replica reports its own segment as held without reading it again, and never mends it. An archive's file is read again only every 30 days.
- Replicas that share one store count as several copies.

**Test.** `known_bug_439_zeros_in_the_place_of_many_synced_batches_raise_a_doubt`.

**Cost.** Nothing yet.
