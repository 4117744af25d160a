# 200. In an idle federation, a vanished committee looked present for five minutes

**Status:** fixed

**Found by:** a reading of the fees, which left it. No release had it.

**How it showed.** Silence counted for a twentieth while the federation was idle, and only a fellow member could end that. So if a whole old committee went while its small coins waited for cheap fees,
a withdrawal was still given those coins after `presence_ms`. Nobody could sign its payout, which would hold up all later ones until it was passed.

**Fix.** Members report at the usual pace while an earlier key that is unretired has free coins. Blocks still rest.

| Set aside, on paper | Why |
|---|---|
| Count all silence when coins are chosen | A live committee would look absent too, and the first request after a rest could be refused for good |
| Defer the first request until the old members have reported | It slows a payout in every quiet handover |

**Cost.** While such coins wait, reports take as much of the log as before [entry 62](../62-bounded-disks.md): about 260 MB a day for each 100 members.

**Tests.** `an_old_committee_that_vanishes_whole_gets_no_payout_after_the_usual_time`, which failed before.
