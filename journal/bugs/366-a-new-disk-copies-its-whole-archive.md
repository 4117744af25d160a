# 366. A rebuilt replica filled its disk from its own archive

**Status:** fixed

**Found by:** an outside tester (C4), at `3033b191`.

**How it showed.** A replica with a limit lost its folder, copied every archived segment back, and exited on a full disk at each start.

**Cause.** `first-volume` went with the folder, and every listed segment was copied from its file at once.

**Fix.** With a limit it takes back only the last two segments that it knows at its start, and one that a cut has just ended. A segment in its archive counts as held, so it is ready without the rest.

**Tests.** `a_new_disk_with_a_limit_takes_back_only_the_archives_last_volume`.

**Cost.** Such a replica does not serve older segments, as if it had pruned them.
