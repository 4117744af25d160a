# 389. A key that a slow move had reached could not be forfeited

**Status:** fixed

**Found by:** a reader (K13).

**How it showed.** By reading: its money stayed frozen, and its bequest was tried for ever.

**Cause.** A forfeit allowed no ordinary coin under the key, and a move's outputs are ordinary.

**Fix.** It now also drops coins that hold whole held deposits and nothing else, cancels their unsigned sweeps, and marks those deposits lost.

**Left.** A key still cannot be forfeited if its holders swept only a part of a move's outputs.

**Tests.** `a_key_that_a_slow_move_has_reached_after_its_holders_left_can_be_forfeited`.

**Cost.** A new field in `forfeited`.
