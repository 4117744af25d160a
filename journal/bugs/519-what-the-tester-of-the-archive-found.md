# 519. `may-leave` can say yes too soon, and a damaged cut file is misjudged

**Status:** partly fixed.

**Found** by the tester of the fixes for archives and for `may-leave`. Each showed twice. The causes come from reading.

| Id | How it showed | Cause | State |
|---|---|---|---|
| XA2 | A restarted gateway let a signer leave beside one that had stopped for a cut. | An unsure answer counted as running. | Fixed for a signer that has restarted since its stop. One that has not still counts for some seconds, until it is seen to lag. |
| XA2 | For about 4 s after a replica was paused, another could leave. | Replicas get no fresh poll. | Open |
| XA1 | With one bad bit in `cut-1`, an emptied node exits beside a sound archive, unless it has a trusted snapshot. | It does not know the segment's end yet, so it does not try the archive's file. | Open |
| XA4 | Damage in the head of `cut-1` is blamed on the archive, or called a fork. `cut install` can then refuse the right file. | Not traced | Open |
| XA5 | `config check signer` exits with 0 although `cut-1` is damaged or missing. | The error becomes a warning about `key_file`. | Open |

**Test.** `a_member_that_is_unsure_does_not_run`. The open cases have none.

**Cost.** Nothing.
