# 07. One failed write made a gateway delete its index

**Status:** fixed

**How it showed.** One `fsync` failed with ENOSPC as a gateway started. It deleted its sound index and began again at the newest bookmark, so a withdrawal that it had confirmed was now `archived`.

**Cause.** `Index::open` took every error for damage. Every node did the same with its snapshots: one that could not be read counted as empty, and was deleted.

**Fix.** Only a listed kind of damage rebuilds the index: a hole, a wrong checksum or format, or a file that is missing or cut short. After any other error the gateway names the folder, and exits. A snapshot that cannot be read is an error too, and stays.
We read every other place where a node deletes or truncates a file. Each acts on what it has read or proven, and none on an error.

**Tests.** `an_index_that_cannot_be_opened_just_now_is_kept` and `a_snapshot_that_cannot_be_read_is_kept`. `an_index_that_has_lost_any_one_file_or_its_contents_is_still_opened` guards the other side. The original case, with one `fsync` failed by `strace`, now keeps its index and its withdrawal. We did not run the first two tests on the old code.

**Cost.** A lasting I/O error now stops the node until its operator mends the disk or empties the folder.

**What failed.** The trial listed the errors that may pass, and took all others for damage. We list the damage instead, so that an error that nobody thought of deletes nothing.
