# 435. When members' Bitcoin nodes split, every member counts as sound

**Status:** fixed.

**Found** by a tester, as TC2.

**How it showed.** At 3-of-4, two members' nodes followed another branch from the tip on. Nothing settled, yet all signers were ready, and `status` said that one more may fail. The only alarm was `settlement_behind`, which named nobody.

**Cause.** `is_on_another_chain` compares only the agreed block. Agreement stops at the fork, so both branches have that block.

**Fix.** A signer's node is on another chain if more than n − t present members report another block than its own at the next height, since its branch then cannot settle. So liars alone cannot bring that about. The alarm names the camps. Counting only the largest camp was dropped: a tie has none, and the larger need not be right.

**Test.** `two_camps_of_ledger_nodes_do_not_both_count_toward_the_margin`. The alarm's sentence has none.

**Cost.** In an even split, the sound camp counts as unable too.
