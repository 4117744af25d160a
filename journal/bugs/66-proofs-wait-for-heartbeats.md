# 66. On a quiet ledger, a proof waited for heartbeats

**Status:** fixed

**Found by:** an independent tester of the clients and connectors.

**How it showed.** With `presence_ms=60000` and no block on the ledger, which is Bitcoin's usual state, the proof of a decision took 20 s, and that of an expiry up to 39 s. A16 promises 10 s. At the default of 15,000 the worst was 9.6 s.

**Cause.** A new sheet was no reason to report. Members named it only with their next heartbeat, which comes every third of `presence_ms`. The sheets that closed meanwhile had to wait for the heartbeat after that.

**Fix.** A sheet that a member has not named yet is news, which waits at most 1.2 s for another report to ride with (`has_lazy_news` in `signer/src/duties/watcher/mod.rs`).

**Tests.** `each_sheet_is_vouched_for_at_once_though_the_ledger_is_quiet_and_heartbeats_are_rare` fails without the fix. In the tester's case the worst of 74 proofs now took 5.2 s, and at the default 6.5 s, in one run each.

**Cost.** A member reports at least once for each sheet, so about every 5 s, however long `presence_ms` is. At the default, an idle member posted 14.6 reports a minute instead of 12, in one run of two minutes each.

**What failed.** Nothing. As before, a member that lists a stuck transaction holds its news back until it has read its node's newest block, or until its heartbeat.

**Review.** Another tester reran the original case, and asked for 16 more proofs on a quiet ledger with `presence_ms=60000`: with a signer dead, a replica too, after a restart, and across a handover. None of the 16 took over 5 s.
