# 536. One bad bit at each replica stopped all readers

**Status:** fixed.

**Found** by an outside tester (W8), at `3033b191`.

**How it showed.** Each replica had one bad bit, in blocks 10, 15, 20 and 25. Every block had three sound copies, but no emptied gateway or audit got past them.

**Cause.** A reader checks one certificate for each 128 kB, and dropped the sound blocks before a bad one. So no source got it any further.

**Fix.** After a rejection it checks every certificate, until it has gained a block.

**Tests.** `a_reader_pieces_the_log_together_from_copies_that_are_all_damaged`.

**Cost.** More signature checks for one batch after a bad block.
