# 511. Unconfirmed segments can be archived and pruned, and a restore can refuse the right cut

**Status:** open.

**Found** by a tester. Each repeated, and each control held. The causes were only read.

| Id | How it showed | Cause |
|---|---|---|
| TO11 | The old committee stopped during a rotation, and replicas and `log archive` archived unconfirmed segments. After the cut, every node beside those archives exited at each start, until the files were moved away. | `signed_checkpoint` is taken for confirmation, but counts only the new committee. So bug 363's fix has a gap. |
| TO11b | With no cut, old signers that were killed in a ceremony found their segment pruned. Nothing was paid in 40 s, while `status` said that service resumes by itself. Segments were tiny. | The same. |
| TO12 | After one start with a fresh trusted snapshot and no `cut-1`, signers and replicas refused the right file at every start. It takes a rotation since the cut, or a pruned log. | The snapshot is saved as the node's own before cuts are checked. |
| TO14 | Without the cut's file, and with the old replicas running, `log archive` called an archive whole with one of three segments. | It reads the dropped branch. |

**Tests.** None yet.

**Cost.** Nothing yet.
