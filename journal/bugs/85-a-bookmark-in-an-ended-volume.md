# 85. `log bookmark` saved a snapshot of a volume that had ended

**Status:** fixed

**Found by:** an independent tester of the operator's tools, by reading. Another reproduced it.

**How it showed.** An operator followed the runbook's "Disks fill up". The source listed only its older snapshots, or two of four signers were paused, so the amendment's snapshot was not signed yet. `log bookmark` exited with 0. After the prune, `motion new` with that folder and no archive said of a healthy log that it stood still.

**Cause.** The command fell back to any older snapshot that was signed, and never asked whether its volume had ended.

**Fix.** Once the snapshot is proven, the command follows the log from it up to the highest block that any replica of its volume proves. If an amendment ends the volume there, it saves nothing, and fails with the reason. It still needs no quorum and no growing log.

**Tests.** `a_snapshot_of_a_volume_that_has_ended_makes_no_bookmark` fails without the fix. With both of the tester's triggers, the command now exits with 1.

**Cost.** The command reads the blocks since the snapshot once more. From an amendment until a threshold has signed a later snapshot, it makes no bookmark, so a node that starts then needs an earlier bookmark, the unpruned log or the archive.

**What failed.** Nothing. The command cannot see an end that none of the replicas that answer it has or shows.

**Review.** On real processes, another tester got the refusal with two signers paused, and got bookmarks in plain use, with a replica dead, with two paused, just after an amendment and after a prune.
