# 671. A gateway's position went back after a start

**Status:** fixed

**Found by:** a reader of the promises (K7, gap G15).

**How it showed.** `overview`, `replicas`, `alarms?allow_old=true` and every 503 named a position below one that the gateway had given before its restart.

**Cause.** They answer while the gateway replays from a snapshot, so that an operator can see why the log stands still ([106](106-no-status-after-a-power-cut.md)).

**Fix.** Until it has caught up they name no position, and give 0, as a gateway without any state already did. The old state in `overview`'s `known` keeps its own position, with `caught_up: false`. See [entry 113](../113-what-a-gateway-does-not-know.md).

**Test.** `a_gateway_that_has_just_started_names_no_position`.

CI then failed `a_gateway_that_has_not_caught_up_since_its_start_does_not_judge_by_an_old_backlog`, which waited for the position in a 503. It now waits for the same position in `known`, with the same faults and demand.

**Cost.** Those answers do not show how far a replay has come.
