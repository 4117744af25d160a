# 100. Proof of a copy

**The problem.** Outside testers lost history in plain use ([360](bugs/360-may-leave-lets-the-last-archive-go.md)), by following the runbook ([361](bugs/361-giving-up-deletes-signers-copies.md)), and at a cut ([362](bugs/362-a-cut-deletes-the-last-records.md)). Each time a node deleted on a fact about the past, or on the lack of a fact: somebody had pruned, somebody had given up, or nothing showed that a block was kept.

**The rule.** Only a copy that exists now counts. Each replica signs which segments its disk and its own archive hold. To stop copying a segment and to delete it are separate decisions, and only the second needs proof.

| Decision | It takes | f liars can |
|---|---|---|
| a replica deletes a whole segment | its own archive's file, synced and read | do nothing |
| a signer or gateway deletes one, or a replica a part | the same, or f + 1 archives | bring that about while only one honest archive has it |
| `may-leave` says yes | n − f holders, or f + 1 archives. For segments after the leaver's last, f + 1 holders. | the same. By denying their copies they can demand f + 1 honest archives. |
| a replica is ready without a segment | f + 1 archives, or every other's word that its disk has none | keep it unready while too few archives have it |
| a replica near its limit stops copying one | f + 1 archives, or at most f that may serve it | hasten that, which deletes nothing |
| `history_at_risk` | at most f holders, counting the silent | hide it while one honest replica has a copy |

**Options.** These were argued, and not measured.

- *Count only archives, and demand n − f.* That leaves f + 1 honest copies, but makes nearly every operator store everything for ever, and lets f + 1 without an archive fill all signers' disks.
- *Challenge a holder for random blocks.* A liar can fetch them from an honest one, or delete them afterwards.
- *Verify the archive at each start.* It grows by up to 2 GB a day, so an upgrade would raise the alarm for hours. A note keeps each verdict, with the file's inode, size and time of change, and the hash that it must end with. Files are looked at twice a second, and read again every 30 days, so silent rot can count as a copy for that long.
- *Ask the leaver whether it has the segment.* That would need no setting for a lost segment. But an archive that is not mounted looks just like one that is empty. No node can know that a copy is nowhere, so operators say it, in `lost_volumes`. It is a gateway's setting, so that no node deletes anything on it.
- *Let a newcomer note what the others had pruned while it was a spare.* That hands the old claim on once more.

**What is left.** A copy on a replica's own disk is not read again, so it counts even if it has rotted. A node that is catching up asks the replicas of the newest segment that it knows. Replicas that share one store count as several copies. Signers' and spares' copies are not counted, which errs on the safe side. A node of the last release still takes `first_kept` for archived, until the upgrade reaches it.
