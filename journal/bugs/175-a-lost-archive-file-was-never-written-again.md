# 175. A replica never wrote a lost file of its archive again

**Status:** fixed

**Found by:** a second reader of [entry 62](../62-bounded-disks.md).

**How it showed.** A file rotted after it was archived. The replica refused to prune, and its operator moved the file away, as the runbook says. Until its next start the replica then pruned nothing, so its disk would fill.
It also went on telling signers and gateways that the volume was archived, which lets them drop their copies.

**Cause.** Its count of archived volumes only rose.

**Fix.** The count falls back to the first volume that the replica still holds and whose file is gone.

**Test.** `a_replica_archives_a_volume_again_once_its_bad_file_is_moved_away`.
