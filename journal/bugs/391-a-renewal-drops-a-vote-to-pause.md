# 391. A key renewal drops a vote to pause

**Status:** fixed

**Found by:** an outside tester (TO1).

**How it shows.** One member votes to pause, and renews its key. A second vote then pauses nothing, and withdrawals go on. The command does say "Not paused", and who has voted.

**Cause.** `hand_over_pause` keeps votes by identity key, and makes up for lost ones only if the pause was on. No event tells of a dropped vote.

**Fix.** A vote passes to the new card with the same identity or the same name. We did not go by the custodian, whose key can be renewed too. Both checkers know the rule.

**Test.** `a_vote_to_pause_outlasts_the_renewal_of_its_key`, which failed before.

**Cost.** A member whose stolen key has voted must withdraw that vote with its new key.
