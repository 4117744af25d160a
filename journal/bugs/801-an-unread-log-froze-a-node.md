# 801. A log that nobody read froze a node

**Status:** partly fixed.

**Found** by an outside tester (F13), at `3cf1f59e`.

**How it showed.** Two of four signers wrote to full pipes, as when a log collector hangs. A handover made them log, and no later request was paid. Both said `ready`.

**Cause.** The thread that logged wrote the line itself, and waited for room.

**Fix.** One thread writes, from a queue of 4,096 lines. Beyond that, lines are lost and counted in `process_lost_log_lines_total`, and the log says how many once it is read again. A caller waits up to 100 ms for its line, so that an exit or a kill just afterwards loses nothing, and nobody waits again until the queue has emptied. A queue without that wait would need a flush at every exit and every change of release. Polling the pipe first would still block when another process takes the room.

**Left,** by reading. A panic's message, a final error and the line before a node changes release are still written directly, so with a full pipe such a node hangs where it should end. A signer's readiness does not lapse if its core hangs for another reason.

**Test.** `a_log_that_nobody_reads_stops_no_work_and_says_what_it_has_lost`.

**Cost.** A thread, and a switch to it for each line.
