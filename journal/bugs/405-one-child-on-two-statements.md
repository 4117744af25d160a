# 405. One child was on two statements

**Status:** fixed

**Found by:** an outside tester (F7).

**How it showed.** A statement's last block was replaced, and its child was mined one block later. The next statement asked for the same 79,857 sat.

**Cause.** Statements ran up to the tip.

**Fix.** They end at the newest block whose deposits have matured. `confirmation_depth` alone would not do, since the federation also outlives deeper reorganisations. `--until` repeats an earlier statement, and refuses a block that is not yet so deep.

**Test.** `a_fee_that_a_reorganisation_moves_to_a_later_block_is_on_one_statement`. The tests that compared a statement with the whole chain now bury its last block first, or wait. The storm's check F4 works out the last block by itself.

**Cost.** A fee can be claimed only after 70 confirmations.
