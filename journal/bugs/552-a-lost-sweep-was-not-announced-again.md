# 552. A sweep that miners had lost was not announced again

**Status:** fixed

**Found by:** our own list of known weaknesses (K10).

**How it showed.** By reading: members' nodes hold a sweep that miners lack, while an earlier one is mined and unsettled.

**Cause.** Only stuck transactions were announced again, and such a sweep is not called stuck.

**Fix.** After each block, a member also submits up to four reshapes that more than three blocks have passed over: those that it made, or any that it holds when it is its turn. The alarm still waits for the earlier sweep to settle.

**Tests.** `so_is_a_sweep_that_is_not_stuck_since_an_earlier_one_has_yet_to_settle`.

**Cost.** Up to four more submissions a block for each member, when it has nothing else to submit.
