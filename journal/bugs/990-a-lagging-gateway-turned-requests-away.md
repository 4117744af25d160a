# 990. A gateway that lagged by half a second turned requests away

**Status:** fixed.

**Found** by reading, after [runs on real machines](../220-the-run-measured.md) had many answers of `catching_up`.

**Cause.** A request needed a ready gateway. With replicas lost or limping, readiness lapsed once confirmations took 526 to 751 ms.

**Fix.** A gateway passes requests on while the log decides them, and readers ask more often when replicas are missing. See [entry 275](../275-a-gateway-that-only-lags.md).

**Tests.** `a_gateway_that_is_not_ready_passes_requests_on_while_the_log_decides_them` and `a_caller_that_lags_stays_caught_up_while_replicas_are_lost_or_limp`.

**Cost.** A gateway that has lost the log holds calls for 3 s longer before it turns them away.
