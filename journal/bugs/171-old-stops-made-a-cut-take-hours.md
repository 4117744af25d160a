# 171. Old stops could make a cut take hours

**Status:** fixed

**Found by:** a second reading of the cut.

**How it showed.** For each stop that was over 4,096 blocks old, each check verified every certificate from there to the end of its volume. `cut install` made two such checks, and a running node makes four. With 100,000 blocks and one replica, the check before an install took 4.4 s of processor time, and 32.7 s with three old stops. While the replicas go on, most stops are old.

**Cause.** Each stop had a pass of its own, and a draft carried every stop that it was given.

**Fix.** One pass proves all the stops in a volume, and that case takes 9.5 s. A draft carries an old stop only if the quorum needs it. The file's blocks are verified on all cores; the host was too busy to show what that gains.

**Test.** `a_draft_carries_a_forgotten_stop_only_if_the_quorum_needs_it` and `stops_that_the_state_has_forgotten_count_only_if_they_lie_on_the_log`. Neither asserts a speed.

**Cost.** None.
