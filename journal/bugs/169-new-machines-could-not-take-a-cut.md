# 169. A new replica could not take a cut

**Status:** fixed

**Found by:** a second reading of the cut.

**How it showed.** Once the first volumes had left the signers' records, `cut install` failed on a new machine, for want of a state to start from. Nearly every cut needs new replicas. `bookmark add` needs a live log, and no document said what to do.

**Cause.** `cut install` left a bookmark only if its own machine lacked a volume, so an operator with a whole archive got none to pass on. And where the file had all of a long log, a new replica replayed that twice while the federation waited.

**Fix.** It leaves one unless the cuts' files alone hold the whole log, and that has at most 100,000 blocks. The error and the runbook say to copy it.

**Test.** `a_new_machine_needs_only_what_install_has_left_on_one_with_the_archive`, and on real processes `new_machines_need_only_the_cut_and_a_bookmark_once_the_first_volumes_are_archived`.

**Cost.** As beside any bookmark, a gateway's new index begins there.
