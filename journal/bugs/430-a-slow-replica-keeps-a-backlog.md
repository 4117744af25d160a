# 430. A replica with a slow disk kept a backlog, and the log stood once it was needed

**Status:** fixed.

**Found** by an outside tester, as Y1.

**How it showed.** Each sync of one replica took 50 ms for a minute, and then another replica was killed. The log stood for 137 to 153 s, and an accepted withdrawal with it.

**Cause.** The engine's mailboxes held 1,024 messages. Its library drops what a later finalization has made needless only among the messages that do not fit. So the slow replica synced for a thousand messages about views that were long final.

**Fix.** The mailboxes hold 8. Nothing that is still needed is lost by that, since the library keeps the rest in its overflow. Only a peer's request for a certificate is dropped when the mailbox is full, and the peer asks again. We did not try to start the engine anew from the log's newest certificate: that would be a second way to start, and the library's own rule does the same job. The tester's case now stands for 6 s, on a busy host with an unoptimised build.

Very slow disks at f + 1 replicas (Y2) have another cause, the timeouts, and are still open.

**Test.** `the_log_goes_on_once_it_needs_a_replica_whose_disk_has_long_been_slow`, in the log's suite. With 1,024 it fails after two minutes without a block.

**Cost.** Not measured. A burst of messages now takes the overflow's lock.
