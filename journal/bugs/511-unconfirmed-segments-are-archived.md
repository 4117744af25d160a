# 511. Unconfirmed segments were archived and pruned, and a restore could refuse the right cut

**Status:** fixed.

**Found** by a tester. Each repeated, and each control held.

| Id | How it showed | Cause |
|---|---|---|
| TO11 | The old committee stopped during a rotation, and replicas and `log archive` archived unconfirmed segments. After the cut, every node beside those archives exited at each start, until the files were moved away. | `signed_checkpoint` is taken for confirmation, but counts only the new committee. So bug 363's fix has a gap. |
| TO11b | With no cut, old signers that were killed in a ceremony found their segment pruned. Nothing was paid in 40 s, while `status` said that service resumes by itself. Segments were tiny. | The same. |
| TO12 | After one start with a fresh trusted snapshot and no `cut-1`, signers and replicas refused the right file at every start. It takes a rotation since the cut, or a pruned log. | The snapshot is saved as the node's own before cuts are checked. |
| TO14 | Without the cut's file, and with the old replicas running, `log archive` called an archive whole with one of three segments. | It reads the dropped branch. |

**Fix.** See [entry 105](../105-what-counts-as-confirmed.md).

- Archiving goes by `State::confirmed_on_the_log`: the reports of a quorum, or a signed checkpoint while only one committee confirms. Pruning follows the archive. Each node also keeps a snapshot from before that block.
- A start that lacks a cut's file fails before it keeps the bookmark, and leaves a new folder new. `cut install` takes a later bookmark's word for a cut that nothing leads to any more.
- `log archive` calls an archive whole only once the members confirm the present.

**Tests.** `a_new_committees_checkpoint_has_nothing_archived_until_the_old_one_is_relieved`, `a_start_without_a_cuts_file_keeps_no_node_from_taking_it`, `an_archive_is_not_called_whole_by_a_log_that_grows_without_its_members`.

**Left.** An empty node may still start from a snapshot that only the new committee has signed. If a cut drops it, a gateway must be emptied again.

**Cost.** `log archive` replays the log from the newest bookmark, and fails while too few signers run, although it saves what it can.
