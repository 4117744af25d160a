# 435. When members' Bitcoin nodes split, every member counts as sound

**Status:** open.

**Found** by a tester, as TC2.

**How it showed.** At 3-of-4, two members' nodes followed another branch from the tip on. Nothing settled, yet all signers were ready, and `status` said that one more may fail. The only alarm was `settlement_behind`, which named nobody.

**Cause.** `is_on_another_chain` compares only the agreed block. Agreement stops at the fork, so both branches have that block.

**Fix to try.** None has been built. The reports hold the differing summaries of the next height. Name the camps in the alarm, and count only the largest toward the margin.

**Test.** `known_bug_435_two_camps_of_ledger_nodes_do_not_both_count_toward_the_margin`.

**Cost.** Nothing yet.
