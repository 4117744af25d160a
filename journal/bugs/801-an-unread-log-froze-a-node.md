# 801. A log that nobody read froze a node

**Status:** fixed.

**Found** by an outside tester (F13), at `3cf1f59e`.

**How it showed.** Two of four signers wrote to full pipes, as when a log collector hangs. A handover made them log, and no later request was paid. Both said `ready`.

**Cause.** The thread that logged wrote the line itself, and waited for room.

**Fix.** One thread writes, from a queue of 4,096 lines. Beyond that, lines are lost and counted in `process_lost_log_lines_total`, and the log says how many once it is read again. A caller waits up to 100 ms for its line, so that an exit or a kill just afterwards loses nothing, and nobody waits again until the queue has emptied. A queue without that wait would need a flush at every exit and every change of release. Polling the pipe first would still block when another process takes the room.

A final error and the line before a node changes release are written by a thread of their own, for which the node waits 3 s at most. A panic ends the process after 3 s, whether or not its message is out. Readiness lapses when a main loop hangs ([951](951-a-hung-node-stayed-ready.md)).

**Test.** `a_log_that_nobody_reads_stops_no_work_and_says_what_it_has_lost` and `a_process_ends_although_nobody_reads_its_last_words`.

**Cost.** A thread, and a switch to it for each line.
