# 343. A signer fills its disk while it catches up

**Status:** fixed

**Found by:** an outside tester (C3).

**How it showed.** A signer was down for 50 small segments, all archived. It kept all that it read, and exited on a full disk at every start.

**Cause.** It dropped old records only once it had caught up.

**Fix.** It drops an archived segment once it has records two segments on and a sound later snapshot. While it catches up with more than four segments, it waits for that, unless the last try failed.

**Test.** `records::archived_records_are_dropped_without_catching_up_but_only_beside_a_sound_snapshot`. Only the tester's script shows the wait. The tester's script holds, unchanged.

**Cost.** Catching up waits for a census of the replicas for each segment.
