# 535. A damaged or hanging archive stopped nodes that did not need it

**Status:** fixed.

**Found** by outside testers (F1, F11 and TO2), at `3033b191`.

**How it showed.** A node exited on a file that it could not read, although the replicas had the segment. While the archive's storage hung, a signer, a replica, a gateway and a sponsor all stopped at the next end of a segment.

**Cause.** A file that existed was the only source. And readers, the replica's list of segments and a signer's duties looked for files on threads that had other work.

**Fix.** A bad file is named in the log, and the replicas are asked. It is read again when it changes, and every 30 s. Only threads with no other work touch the archive. A replica lists the files that its inventory has seen in the last 20 s, and gives up copying from one that drops off that list. A signer waits 15 s for its archive before it writes on and raises `disk_unbounded`.

**Tests.** `the_replicas_serve_what_a_damaged_or_hanging_archive_does_not`, `a_reader_names_a_damaged_last_copy_and_goes_on_once_that_is_replaced`. They hang the opening of a file. Only the tester's script hangs a look at the folder too.

**Cost.** While storage hangs, each segment costs half a second and a few idle threads. A replica finds its archive's files a second after its start.
