# 07. One failed write made a gateway delete its index

**Status:** fixed

**Found by:** an independent tester of disks and operating, at `d894cfd`.

**How it showed.** One `fsync` failed with ENOSPC as a gateway started. It deleted its sound index and began again at the newest bookmark, so a withdrawal that it had confirmed was now `archived`.

**Cause.** `Index::open` took every error for damage. Every node did the same with its snapshots: one that could not be read counted as empty, and was deleted.

**Fix.** Only a listed kind of damage rebuilds the index: a hole, a wrong checksum or format, or a file that is missing or cut short. After any other error the gateway names the folder, and exits. A snapshot that cannot be read is an error too, and stays.
We read every other place where a node deletes or truncates a file. None acts on an error, but see the review.

**Tests.** `an_index_that_cannot_be_opened_just_now_is_kept` and `a_snapshot_that_cannot_be_read_is_kept`. `an_index_that_has_lost_any_one_file_or_its_contents_is_still_opened` guards the other side. The original case, with one `fsync` failed by `strace`, now keeps its index and its withdrawal. The first two fail with the fix taken out.

**Cost.** A lasting I/O error now stops the node until its operator mends the disk or empties the folder. A replica with a torn write needs room for a copy of it before it can start.

**What failed.** The trial listed the errors that may pass, and took all others for damage. We list the damage instead, so that an error that nobody thought of deletes nothing.

**Review.** Two more ways destroyed good data. A replica that had lost its `index` file emptied `blocks`. It now indexes again whatever an unbroken chain and valid certificates prove, and cuts off only the rest
(`a_replica_that_has_lost_its_index_keeps_every_block_that_is_proven`). That checks every certificate before the replica answers, which is unmeasured for a long log. And one stray file among the gateway's tables made the store call itself unrecoverable, so a sound index was deleted.
No list of errors can be sure, so an index is now only set aside, and takes up its space until its operator deletes it (`an_index_that_is_taken_for_damaged_is_set_aside_and_never_deleted`). Both tests fail without their fixes.
A second reader, by reading only, found no panic, and nothing unproven that gets indexed. But if the index is lost and one record is damaged, all the sound blocks after that record were still cut off.
They are now moved to a file of their own (`sound_blocks_behind_a_damaged_one_outlive_a_lost_index`), so a crash can leave a small such file. A third reader found, by reading only, that this loses nothing and does not disturb pruning.
It has a cost: the end is copied before it is cut off, so a replica with a torn write does not start while its disk is full, and one with early damage and no index needs room for its log twice.
