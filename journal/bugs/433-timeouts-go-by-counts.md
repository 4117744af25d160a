# 433. The log's timeouts go by counts of views, and not by how long those take

**Status:** open.

**Found** by an outside tester, as Y2. Another tester found the way down, as TC1.

**How it showed.** With syncs of 1.5 s at two of four replicas the log stood for about three minutes, and with 3 s for all of the 520 s watched. The other way round: one leader had a wrong clock, and a second replica was down for 100 s. Once that was back, the log had a gap of 29 s before each block, with the timing for regions, for all of the 240 s watched. Withdrawals took 19 to 40 s.

**Cause.** `SlowClock` doubles the timeouts after f + 3 failed views, stops at 32 times, and halves them after 32 final views. `MAX_PROPOSAL_AGE_MS` is a second fixed limit.

**Fix to try.** None has been built. Lifting the limit alone would make the second half unbounded. Both ways should follow the time that views really took. It must be the least of several views, as in `Pulse`, or one partition or one liar could set it.

**Tests.** The two `known_bug_433_…` in `slow_clock.rs`.

**Cost.** Nothing yet.
