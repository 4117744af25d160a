# 305. A move that is undone after its signers have left never settles

**Status:** open

**Found by:** `simulate --profile hostile-ledger --leavers --seed 18`, on `f3caaa3a` with [entry 90's changes](../90-a-third-turn.md).

**How it showed.** Epoch 0 retired in the block that settled its last move, and its operators left. 70 ms later three blocks were replaced, at a confirmation depth of one. The move was never mined again, and the run ended with "a planned transaction has not settled".

**Cause.** A retirement does not wait for a move's seasoning, and only the key's holders can send the move again. In this profile they leave at the retirement, before `may-leave` says yes. So the script asks for more than the manual promises, and passes only while no reorganisation falls just there. [Bug 48](48-checkers-that-excuse-bugs.md) met the same.

**How often.** We played seeds 0 to 1,199, and the 1,592 of the next 5,000 that `--deep` selects. With those changes 18 and 636 failed, and we examined only the first closely. At `a412f7b8` none did. The changes touch neither moves nor retirement, so we expect that any change of timing can bring it into CI's 50 seeds, but have not shown that.

**Untried fixes.** Put a move's signatures on the log, or let the retirement wait until it has seasoned. Having these leavers ask `may-leave` would ease the test.

**Test.** None, since we know no seed that fails without those changes.
