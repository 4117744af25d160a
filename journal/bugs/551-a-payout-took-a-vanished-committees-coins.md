# 551. A payout took a vanished committee's coins, and each such payout needed a vote

**Status:** fixed

**Found by:** an outside tester (Y5).

**How it showed.** An old key had only immature deposits, and its whole committee stopped while the federation was idle. A withdrawal was later accepted on those coins, and held up the ones behind it.

**Cause.** Members' silence was excused unless an old key had a free coin. And `pass` named one payout, of up to 13.

**Fix.** Immature and arriving coins count too. A vote to pass a payout whose key cannot pay passes that key's other unrelayed payouts. Further votes on them still carry, as the last runbook expects.

**Tests.** `an_old_committee_that_vanishes_whole_is_missed_before_its_coins_mature` and `one_vote_passes_all_waiting_payouts_of_a_committee_that_has_vanished`.

**Cost.** An idle log is longer until an old key's last deposit is swept.
