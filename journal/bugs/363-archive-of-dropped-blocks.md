# 363. `log archive` kept blocks that a cut dropped

**Status:** fixed

**Found by:** an outside tester (O2), at `3033b191`.

**How it showed.** A segment ended after the signers had stopped, was archived, and lost its end to the cut. `log archive` called the archive whole, and its audit failed.

**Cause.** The command did not ask whether an end was confirmed. After the cut it checked the cut's file in place of the archive's.

**Fix.** It archives a segment only once a signed checkpoint, a cut or the members' answers cover its end. It checks both files, and shortens one that goes beyond a cut, keeping the longer beside it. By reading, a replica that had pruned beyond a cut would also have given up the new segments with those numbers, so taking a cut now lowers `first-volume`.

**Tests.** `a_volume_is_archived_only_once_its_end_is_confirmed`, `archiving_and_pruning_beyond_a_cut_are_undone`. Older tests that archived with no member now sign a checkpoint first.

**Cost.** The command fails for the newest segment while too few signers run. `log prune` still takes an archive's file for proof that its end is confirmed.
