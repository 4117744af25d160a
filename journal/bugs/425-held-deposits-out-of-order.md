# 425. A restored gateway lists held deposits out of order

**Status:** fixed, for an index that begins with this release

**Found by:** a tester (TG7), in the release of rules 3.

**How it showed.** Six deposits were held, and a gateway then started from a trusted snapshot. `list held` promises the oldest first, but gave the heights 22, 10, 16, 13, 7, 19. None was missing.

**Cause.** `Index::begin_after` numbered the snapshot's held deposits in the order of their outpoints.

**Fix.** They are sorted by height. Their numbers are in cursors, so the index records its order, and a cursor names it, with a 0 before its beginning. An index with the other order, under any release, then says `archived` and skips nothing.

**Test.** `a_restored_gateway_lists_held_deposits_oldest_first`.

**Cost.** A cursor among those deposits does not work at a gateway that an earlier release restored.
