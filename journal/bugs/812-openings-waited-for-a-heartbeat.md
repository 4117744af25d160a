# 812. After a short outage, an idle federation deferred openings for a minute

**Status:** fixed before any release

**Found by:** a tester.

**How it showed.** After the replicas had paused for 18 s, every opening got 503 `awaiting_block` for 57 s, in two runs of two. Rules 4 accepted one in 0.6 s.

**Cause.** Openings waited for reports, which idle members send seldom. Gateways kept the deferred opening off the log, so nothing woke them.

**Fix.** Such an opening reaches the log, and its deferral ends idleness. See [entry 120](../120-naming-early-payments.md#fresh-reports).

**Test.** `an_opening_that_awaits_reports_reaches_the_log_once_and_wakes_the_members`.

**Cost.** A funded account can keep an idle log awake for free, as it could with refused requests.
