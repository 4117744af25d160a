# 84. On very slow disks the log grows, but no node can use it

**Status:** open

**Found by:** two independent testers of the log.

**How it showed.** One replica of four was dead, and each sync of another took 300 ms longer. A block came every 2 to 3 s, but for the 150 s that were watched no withdrawal was accepted, no signer was ready and nothing settled.
The alarms said that too few replicas were left for the log to grow. It is the same if every running replica's syncs take 160 ms longer. One slow disk among four running replicas does no harm.
No data was lost, and all healed by itself once the disks were fast.

**Cause.** A replica's head is `live` only if its newest block is under two seconds old, and its engine has seen one become final within two seconds. A block takes about 17 syncs from its timestamp to finality, so on such disks it is too old when it becomes final.
A reader is caught up only on the word of `f + 1` live replicas. The engine's timeouts grow on a slow cluster, but these limits do not (`LIVE_WITHIN_MS` and `ENGINE_SILENCE` in `bulletin/src/replica`).
The fix of [bug 70](70-a-notarized-block-that-nobody-had.md) added about a tenth to that age, which moved the edge from about 150 to about 130 ms a sync.

**Fix.** None yet. An operator brings the dead replica back, or replaces the slow disk.

**Left to try.** Let both limits follow the time that the replica's last few blocks took to become final, up to a cap, so that they stay at two seconds on a healthy cluster. The stretch of `slow_clock.rs` is no measure of that: it grows only when views fail, so it stays at 1 if the timeouts are long.
The change must be checked against a leader that backdates or delays its blocks to raise the limits, and against all that takes "caught up" to mean two seconds: see bugs [18](18-the-past-as-the-present.md), [47](47-former-replicas-keys.md) and [56](56-commands-took-the-past-for-the-present.md).

**Tests.** `known_bug_84_a_reader_catches_up_with_a_log_that_grows_on_slow_disks` adds 300 ms to every sync of four replicas. Its blocks are about 4 s old when they are read.

**Cost.** Nothing so far.

**What failed.** With both limits at a fixed 16 s the test's reader catches up, which confirms the cause. We did not keep that: a replica that is cut off from its peers would count toward the margin for 16 s, and its readers would call themselves caught up for as long.
