# 05. `log archive` and `log export` reported a success that was false

**Status:** fixed

**Found by:** independent testers of the log and of disks and operating, at `d894cfd`.

**How it showed.** `log archive` said "The archive has every finished volume" with a file cut in half, with no replica answering, and after an upgrade. `log export` copied the cut file into an export that no audit accepts.
`prune` deleted a volume on the strength of a file that was only in the page cache, and a power cut then left nothing. One pruned volume that was missing kept all later ones from being saved.

**Cause.** `archive` looked only at the names of files, did not ask whether it had seen the log's end, and stopped at its first failure. Nothing synced a file that an operator had copied.

**Fix.** `archive` and `prune` rely on a file only through `secure`, which syncs it with its folders and verifies it up to the block that the next volume names. `archive` saves what it can, newest first, and then fails with all
that it could not check. `--from` leaves out volumes that others keep. `export` verifies each finished volume that it copies, and fails if no replica can say where the log ends.

**Tests.** `archive_and_export_fail_on_a_file_that_is_cut_short_and_later_volumes_are_still_saved`, `a_volume_that_is_pruned_and_missing_keeps_no_later_one_from_the_archive` and
`archive_and_export_fail_when_no_replica_can_say_where_the_log_ends`. The sync has no test in CI, since a power cut needs root.
Each failed with its check switched off. The four original cases pass, the power cut and the upgrade among them.

**Cost.** Each run of `archive` reads the whole archive from `--from` on, and waits 20 s for each volume that is nowhere to be had. It exits with 1 while the log stands still. After an upgrade it needs a bookmark, so the runbook makes that first.

**What failed.** Nothing. No test was replaced.

**Review.** By reading, every file that `archive` or `prune` relies on is synced and tied to the next volume. A part of a volume, the current one or one that `--until` cuts, is believed on its certificates alone. For the current volume that is all there is,
and for a finished one it is part of [bug 47](47-former-replicas-keys.md). An export could replace a longer one, which is mended under [bug 8](08-export-overwrites-a-key.md).
