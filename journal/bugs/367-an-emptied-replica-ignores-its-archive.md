# 367. An emptied replica did not copy its own archive, and stayed unready

**Status:** fixed

**Found by:** an outside tester (H2), at `3033b191`.

**How it showed.** Emptied replicas read three segments from their archive, and then waited to copy them from a replica that was down.

**Cause.** A replica looked for a segment's file only on opening it, before it knew of the end. And older segments waited for ever behind one that nobody had.

**Fix.** It copies from a file whenever one appears, and a segment in its archive counts as held. While newer copies gain nothing for 10 s, the older ones take turns. `/readyz` names the segments that it waits for.

**Tests.** `a_new_disk_without_a_limit_copies_each_volume_that_it_learns_of_from_the_archive`, `a_volume_that_nobody_has_keeps_no_older_one_from_being_copied`.

**Cost.** Two old segments can be copied at once, if the stuck one finds a source again.
