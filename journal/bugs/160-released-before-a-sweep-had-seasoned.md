# 160. A late deposit was released before a retired key's sweep had seasoned

**Status:** fixed

**Found by:** a second reader of `ReleaseLate`. The release did not wait even for the move.

**How it showed.** A move is slow, and the key that it pays retires meanwhile. That key's heirs sweep the money on, and a standing order credited the deposit in the very block in which the sweep settled.
A rewind would have put the coin back under the retired key, where t of its former members could spend it after the credit had been withdrawn.

**Cause.** Only the move made a release wait ([63](../63-dust-late-deposits-and-short-proofs.md#late-deposits)).

**Fix.** So does each transaction that carries the money on from a retired key.

**Tests.** `a_deposit_whose_move_reached_a_retired_key_waits_until_the_sweep_from_there_has_seasoned`, which failed before.
