# 520. Damage in a cut's file, or in an archive beside it, was handled wrongly

**Status:** fixed.

**Found** by a tester, by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A rotten `cut-N` stopped readers beside a sound archive, and `log archive` said to move it away. | Only the first file that claimed a segment was read. | Readers go on in the archive's file, and pruning counts that one. `log archive` says to install another copy. |
| `cut install` replaced a fuller file that had one bad bit with a thinner one. | It chose between whole files. | It takes the longest sound export of each segment, and keeps a copy of a damaged file that may hold more. |
| An empty file in the archive made `cut check` drop `LACKS`. | It asked only whether the file existed. | Each file's header must fit, and the newest two are verified. |

**Tests.** `a_volume_that_only_a_cuts_file_holds_is_archived_too`, `installing_a_cut_over_a_damaged_file_loses_none_of_that_ones_blocks`, `a_cut_lacks_the_blocks_of_an_archives_file_that_is_empty_or_cut_short`.

**Left.** Only `log archive` finds damage behind the header of an older file, so the runbook asks for it before `before-cut-N` is deleted.

**Cost.** A cut's steps read up to two more segments.
