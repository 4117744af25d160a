# 305. A move that is undone after its signers have left never settles

**Status:** partly fixed

**Found by:** `simulate --profile hostile-ledger --leavers --seed 18`, on `f3caaa3a` with [entry 90's changes](../90-a-third-turn.md).

**How it showed.** Epoch 0 retired in the block that settled its last move, and its operators left. 70 ms later three blocks were replaced, at a confirmation depth of one. The move was never mined again, and the run ended with "a planned transaction has not settled".

**Cause.** A retirement does not wait for a move's seasoning, and only the key's holders can send the move again. In this profile they leave at the retirement, before `may-leave` says yes. So the script asks for more than the manual promises, and passes only while no reorganisation falls just there. [Bug 48](48-checkers-that-excuse-bugs.md) met the same.

**How often.** We played seeds 0 to 1,199, and the 1,592 of the next 5,000 that `--deep` selects. With those changes 18 and 636 failed, and we examined only the first closely. At `a412f7b8` none did. The changes touch neither moves nor retirement, so we expect that any change of timing can bring it into CI's 50 seeds, but have not shown that.

**Fix.** The log takes every move's signatures, so any member can send it again. Making the retirement wait would let any stranger put it off.

**Left.** Members post about ten moves a second. One that settles before its turn has no signatures on the log, which takes a flood or blocks within seconds. Holders who wait for `may-leave` avoid that too.

**Test.** `a_move_that_is_undone_after_its_signers_have_left_keeps_its_signatures`.
