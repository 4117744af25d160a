# 188. A restore in place kept a signer's seal intact

**Status:** fixed

**Found by:** a second reading of [the plain restart](../57-the-plain-restart.md).

**How it shows.** The seal named only the folder's inode and birth time. `rsync -a` or `cp` over the old folder keeps both, and so can a fresh copy on a file system that reuses inodes and records no births. The signer then passed for one that had only restarted, as in [bug 136](136-old-images-of-many-disks.md).

**Fix.** The seal also goes by times of change, which no program can set. It is checked before the first write, and removed if it is broken. It still misses records that have rotted or were deleted by hand, and a restore that skips equal files and leaves the folders' times new.

**Test.** `a_backup_that_is_written_over_the_folder_breaks_the_seal`.
