# 442. A motion was called void on unconfirmed blocks, so a debt was paid twice

**Status:** fixed.

**Found** by the tester of bugs 381 and 382, as XR2 and XR4.

**How it showed.** `motion submit` said "stale. Make a new one" after a rotation that was never confirmed. The replicas lost that block, and both motions were carried. A machine without a cut's file said the same from the dropped branch.

**Cause.** Only what a command printed was marked as unconfirmed, and not what it failed with.

**Fix.** `Log::mark_failure` marks those too, and says to make no second motion.

**Test.** `nobody_is_told_to_make_a_motion_anew_on_the_word_of_unconfirmed_blocks`. It has not been run without the fix. The tester's first case now gets the new words, and its second pays once.

**Missed at first.** `vote` and `motion check` still gave the old advice, and a tester had 0.6 BTC credited twice by it (TO13). They now mark it too, and the test asks `motion check` as well.

**Cost.** A refusal waits a moment for the members.
