# 537. After a cut, an audit with `--progress` called the log forked

**Status:** fixed.

**Found** by an outside tester (O1), at `3033b191`.

**How it showed.** An audit ran between the signers' stops and the cut. Every later one with that file failed with "the bulletin has forked".

**Cause.** The file held only the state after blocks that were not confirmed, and that the cut dropped.

**Fix.** It also holds the last audit whose end has since been seen to be confirmed. If a cut has dropped the newer one, the audit goes back to that. If there is none, it sets the file aside and starts from genesis.

**Tests.** `an_audit_whose_end_a_cut_has_dropped_goes_on_from_a_confirmed_one_or_from_genesis`.

**Cost.** The file is twice as large.
