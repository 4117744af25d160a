# 74. A replica on a full or failing disk named no file

**Status:** fixed

**Found by:** the independent check of promises.

**How it showed.** When a write to `bulletin/log/blocks` failed, the replica exited with "the replica's data: No space left on device", and that reason once more. docs/recovery.md promises the file's name.

**Cause.** The log's archive returned the system's errors bare. `ReplicaError::Disk` printed its error, and also gave it as its source.

**Fix.** The archive's two files put their paths in front of every error (`bulletin/src/replica/archive.rs`). Errors of its folder, and "the log is damaged", name the folder. The reason is given once.

**Tests.** `a_replica_names_the_file_that_fails_and_gives_the_reason_once`, which fails each file as it is opened. The original case fails a write of a running replica.

**Cost.** None.

**What failed.** Nothing.

**Review.** A second tester read the change and reran the original case: with a full disk and with a failing one, the replica names `blocks` and gives the reason once. Nothing else was tried.
