# 425. A restored gateway lists held deposits out of order

**Status:** open

**Found by:** a tester (TG7), in the release of rules 3.

**How it showed.** Six deposits were held, and a gateway then started from a trusted snapshot. `list held` promises the oldest first, but gave the heights 22, 10, 16, 13, 7, 19. None was missing.

**Cause.** `Index::begin_after` numbers the snapshot's held deposits in the order of their outpoints.

**Fix to try.** Sort them by height. Those numbers are in cursors, which must work at any gateway with the same beginning. So the index must also record its order, and a cursor must name it, or a client that moves between an old index and a new one would skip deposits. We have had no time for that.

**Test.** None yet.
