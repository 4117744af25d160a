# 519. `may-leave` could say yes too soon, and a damaged cut file was misjudged

**Status:** fixed.

**Found** by the tester of the fixes for archives and for `may-leave`. Each showed twice.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| XA2 | A signer could leave beside one that had stopped for a cut. | A stopped signer goes on answering polls, and one that had restarted counted although it was unsure. | A signer counts only if it is sure, and takes a block after the question. |
| XA2 | For about 4 s after a replica was paused, another could leave. | Replicas got no fresh poll. | Only answers to questions that were put after the call count. |
| XA1 | With one bad bit in `cut-1`, an emptied node exited beside a sound archive. | It did not know the segment's end yet, so it did not try the archive's file. | It tries that file unless it is known to end elsewhere. |
| XA4 | Damage in the head of `cut-1` was blamed on the archive, or called a fork. `cut install` then refused the right file. | The damaged head parsed as another cut. Readers went by it before any state could check it, and a new folder noted it for good. | A file counts only if an approval in it fits its cut, which takes no state. `cut install` sets any other aside. |
| XA5 | `config check signer` exited with 0 although `cut-1` was damaged or missing. | The error became a warning about `key_file`. | Every role has the check `cuts`, which reads all of the files, and compares them with the data folder, the newest snapshot and the replicas' word. |

[Entry 112](../112-answers-after-the-question.md) has the options.

**Tests.** `a_member_that_is_unsure_does_not_run`, `nobody_may_leave_beside_a_replica_that_has_just_hung_or_a_signer_that_has_just_stopped`, `an_emptied_node_reads_from_the_archive_what_has_rotted_in_a_cuts_file`, `a_cut_whose_head_is_damaged_is_called_that_and_gives_way_to_the_right_file`, and `assert_checks_the_cuts_file` in `custodians_go_on_once_more_than_f_replicas_are_lost`.

**Cost.** `/v1/members/{name}` waits for a block, and up to 3.5 s beside a node that has just hung. `/v1/replicas` waits for a round of answers, up to 3 s. `config check` reads all of the cuts' files.

**Left.** A folder that an earlier release began beside a damaged head has noted the wrong cut, and must be emptied. A reader cannot tell a damaged header of a segment in the file from a file that lacks the segment, so it names both. `config check` can, once a state has passed the cut.
