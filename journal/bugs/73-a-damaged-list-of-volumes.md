# 73. A damaged list of volumes was believed

**Status:** fixed

**Found by:** the independent check of promises.

**How it showed.** After one flipped bit in a stopped replica's `volumes.json`, the replica was never ready again, and never named the file. Depending on the field, it hung, called its sound log damaged, or set a sound volume aside and said that keys had leaked.
By reading, a flip in `first-volume` made the next `log prune` delete volumes that no archive held.

**Cause.** Neither file had a checksum. What a replica recalled was never replaced by what its follower learnt, and was saved again. Pruning deleted every volume before the one that it had checked.

**Fix.** Each volume in the list has a checksum, and so has the number that `log prune` writes (`follower/src/replica/volumes.rs`). A damaged file is named in a warning and counts as missing, so the replica learns the volumes again, or forgets its pruning, as on a new disk.
Pruning now deletes a volume's blocks only if it has just checked them in the archive, whatever `first-volume` says.

We read the code for other small files that a node writes and trusts. The anchor, `certificates`, snapshots, bookmarks and an audit's progress have checksums or hashes, and the marker files are empty. The log's `index` has none, but readers verify all that it leads to.

**Tests.** `a_replica_mends_a_damaged_list_of_volumes`, `a_false_first_volume_makes_pruning_delete_nothing_that_is_not_archived`, and `no_flipped_bit_changes_the_first_volume_to_keep`.

**Cost.** Both formats change. An earlier release that takes over can still read the list, but takes the new `first-volume` for missing. Files with no checksum are still believed, since earlier releases wrote them and the runbook has operators write a bare number. The list gets its checksums at the next start, and the number at the next pruning.
Until then a flip in the number can make one replica say that it has pruned a volume, but deletes nothing. A volume that an operator gives up by hand stays on the disk until the operator deletes it.

**What failed.** Nothing. A checksum after the JSON would have been simpler, but a node that hands back to an earlier release would then not start.

**Review.** A second tester reran the original case, and flipped random bits in these files on one replica and on all four, before and after pruning and an upgrade. Each time all became ready, and a withdrawal was accepted. With a false `first-volume`, pruning kept the two volumes that no archive held.
