# 951. A hung signer stayed ready, and a Bitcoin node's disk could hang it

**Status:** fixed.

**Found** beside bug 801, and by reading.

**Cause.** `/readyz` repeated the main loop's last word for ever. That loop also read the Bitcoin node's cookie file before every call.

**Fix.** A yes lapses after five seconds. The cookie is kept until it is refused, and read on another thread.

**Test.** `probes_follow_readiness_and_report_the_process`, and `a_cookie_is_read_again_only_once_refused_and_a_missing_one_is_an_outage`. [Entry 250](../250-why-it-is-slow.md) has a trial of each role.

**Cost.** After a Bitcoin node restarts, it refuses the first calls, which are then made again.
