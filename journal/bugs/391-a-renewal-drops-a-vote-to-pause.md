# 391. A key renewal drops a vote to pause

**Status:** open

**Found by:** an outside tester (TO1).

**How it shows.** One member votes to pause, and renews its key. A second vote then pauses nothing, and withdrawals go on. The command does say "Not paused", and who has voted.

**Cause.** `hand_over_pause` keeps votes by identity key, and makes up for lost ones only if the pause was on. No event tells of a dropped vote.

**Untried fix.** Give the vote to the new card with the same name or custodian. The harness and the outside checker must learn that too.

**Test.** `known_bug_391_a_vote_to_pause_outlasts_the_renewal_of_its_key`.
