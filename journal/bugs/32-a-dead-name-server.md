# 32. One replica's dead name server stopped all entries

**Status:** fixed

**Found by:** an independent tester of the log, at `d894cfd`.

**How it showed.** One replica of four was down, and lookups of its name timed out. Withdrawals waited 9 s, then 55 s, and then for good. Votes pass through the same admission, so that replica could not be voted out.

**Cause.** A call gives up after 2 s, but its lookup cannot be cancelled, and kept a blocking thread of the runtime for 30 s. The retries soon held all twelve, and those threads also admit entries and write the log.

**Fix.** `service::look_up` gives each name one lookup at a time, on a thread of its own, and all who ask meanwhile share it. Every call to a name that another party has chosen goes through it:
the log's readers and writers, the links between replicas and between signers, and `motion check`. HTTP clients still use their runtime's pool, but they call only what the operator has configured.

**Tests.** `names_whose_lookups_never_end_hold_up_no_entry` makes lookups hang inside the C library. It fails without the fix.
In the original case, with real name servers that stay silent, every withdrawal of 200 s was accepted at once.

**Cost.** Each lookup starts a thread. A node holds one thread for each dead name.

**What failed.** A trial took the cap off the pool. That moves the limit to 512 threads, which enough dead names still reach, and lets strangers' reads of history use them all.

**Review.** We searched the crates for connections that bypass `look_up`, and read it for a lost or a shared failure and for threads that a stranger could start. We found nothing. The test passed twice on two busy cores.
