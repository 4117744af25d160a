# 188. A restore in place kept a signer's seal intact

**Status:** fixed

**Found by:** a second reading of [the plain restart](../57-the-plain-restart.md).

**How it shows.** The seal named only the folder's inode and birth time. `rsync -a` or `cp` over the old folder keeps both, and so can a fresh copy on a file system that reuses inodes and records no births. The signer then passed for one that had only restarted, as in [bug 136](136-old-images-of-many-disks.md).

**Fix.** The seal also goes by times of change, which no program can set. It is checked before the first write, and removed if it is broken. It still misses records that have rotted or were deleted by hand, and a restore that skips equal files and leaves the folders' times new.

**Test.** `old_disks_wait_for_the_last_replica_if_the_members_disks_are_old_too`.

**Since then.** The seals are gone, and with them all that they missed: [a start takes no silence for a no](../98-silence-is-no-answer.md).
