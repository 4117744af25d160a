# 965. A lying member showed as a broken path

**Status:** fixed before any release.

**Found** once by [an outside check](../265-an-outside-check-of-accounts-and-prices.md), in `guarded.py 9208 70 --liars --seven --market`. Member s2 told the lies `bad_partials`, `bad_shares` and `reused_nonces`.

**Seen.** Long after the last fault, `members_absent` said "s2 has no link from s1, s3, s5, s6, s7, s8", and advised "Mend the paths between the signers". No path was cut. The alarm names the right member, and payouts went on.

**Cause.** The gateway took a member's word that it lacks links, and named their other ends. Why that liar said so was not traced.

**Fix.** A member that has for 5 s lacked links from over two thirds of the others counts as not reached, and only it is named. With fewer, one member's word raises no alarm.

**Test.** `a_member_that_denies_its_links_gets_no_other_named`. The outside check was not played again.
