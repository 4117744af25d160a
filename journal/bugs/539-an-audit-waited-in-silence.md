# 539. An audit waited without a word, and crashed under `head`

**Status:** fixed.

**Found** by outside testers, at `3033b191`.

**How it showed.** An audit waited over 45 s for a busy Bitcoin node, and printed nothing. With its output piped to `head`, it panicked.

**Cause.** Commands repeat a call for minutes, and have no log. The report was written with `println!`.

**Fix.** Every command that waits for a Bitcoin node says so on the standard error after a second. The report is written as other commands' are.

**Tests.** `an_audit_says_that_it_waits_for_a_busy_node_and_outlasts_a_reader_that_has_left`.

**Cost.** Nothing.
