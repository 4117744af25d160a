# 433. The log's timeouts go by counts of views, and not by how long those take

**Status:** fixed.

**Found** by an outside tester, as Y2. Another tester found the way down, as TC1.

**How it showed.** With syncs of 1.5 s at two of four replicas the log stood for about three minutes, and with 3 s for all of the 520 s watched. The other way round: one leader had a wrong clock, and a second replica was down for 100 s. Once that was back, the log had a gap of 29 s before each block, with the timing for regions, for all of the 240 s watched. Withdrawals took 19 to 40 s.

**Cause.** `SlowClock` doubles the timeouts after f + 3 failed views, stops at 32 times, and halves them after 32 final views. `MAX_PROPOSAL_AGE_MS` is a second fixed limit.

**Fix.** `SlowClock` takes the median of the failed views. What that lasts beyond the timeout is the disks' doing, and a leader gets twice as long, up to 512 times the timeout. Doubling alone still ends at 32, since views that fail for another reason would otherwise make the first views afterwards very long. The timeouts shrink to four times the median gap between nine final views. A proposal may be as old as a leader's timeout.

We first meant to take the least of several views, as `Pulse` does. But an engine on a slow disk sees certificates in bursts, so some views seem to take no time.

With the tester's script, on a very busy host, syncs of 1.5 s stopped the log for 59 s, where 174 s before. With 3 s it went on after 145 s, which is still over the script's two minutes. Each is one run. Its tester then healed such disks and killed a replica, which cost two stalls of 20 s before the timeouts shrank.

**Tests.** `timeouts_grow_until_very_slow_disks_can_meet_them` and `timeouts_shrink_once_views_are_quick_again`, which were expected failures, and `views_that_fail_by_their_timeouts_alone_…`.

**Cost.** While disks are that slow, a faulty leader's turn takes as long, and it can stamp its block that far back.
