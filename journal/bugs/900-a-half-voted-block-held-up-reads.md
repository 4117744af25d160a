# 900. A block that half of the replicas had missed held up reads

**Status:** fixed by [the standing leader](../135-one-standing-leader.md).

**Found** by CI, where `reads_go_on_between_blocks_that_are_twenty_seconds_apart` failed once: its first read took over 10 s.

**Cause.** A read needs n − f replicas to have voted for nothing beyond the reader's last block. We repeated that test's start on the rotating log, on a busy host, and 5 of 325 failed. We asked the replicas in four of those, and each time two had voted for a second block and two had not. We take it that the others missed the proposal while their links came up. Nothing ended that view but its timeout, which that test sets to 22 s. No answer was wrong, and at the usual timeouts the wait was about a second.

**Fix.** Open votes are repeated to a peer whose echoes resume. With that log, 550 such starts all read within a second. The test is unchanged.

**A wrong guess.** We first suspected the fourth member, which often has not caught up when the test stops the first. That delays no read.
