# 234. Coins burnt at an aborted ceremony's key failed every audit

**Status:** fixed

**Found by:** a second reader of bequests. No release had it.

**How it showed.** A key is watched from its proving on. If its ceremony aborted, deposits to it stayed debts that nothing covered, and no vote could forfeit it. A stranger who paid it more than the reserve made every audit fail.

**Fix.** Nothing can activate such a key, so the abort forfeits it. Its deposits are listed as held and `lost`.

Dust there that is only counted has no record of its key. A gateway works that out from when it was paid and from the keys' totals, marks it `lost`, and does not call it `releasable`.

**Left.** If such dust settles during a later ceremony for the same epoch, and both keys have counted dust, the gateway cannot tell which was paid, and does not mark it.

**Tests.** `counted_dust_under_a_new_key_is_covered_while_that_is_proven_and_lost_once_it_has_aborted`, and `what_is_paid_to_a_new_key_is_owed_while_that_is_being_proven_and_lost_once_it_has_aborted`.
