# 344. Under the units, other nodes cannot read the archive

**Status:** fixed

**Found by:** an outside tester (F1).

**How it showed.** With `UMask=0077`, a replica's archive files had mode 600. A signer, a gateway and a sponsor exited with "Permission denied".

**Cause.** Public files took their writer's umask. So did trusted snapshots.

**Fix.** `service::disk` sets the modes of public files and folders. Those that the last release wrote need the changelog's `chmod`.

**Test.** `public_files_and_folders_can_be_read_whatever_the_umask`, in `service/tests/disk.rs`. The tester's script holds, unchanged.

**Cost.** Exports and audits' progress can be read by all whom their folder lets in.
