# 09. The grace window ended before the new key was active

**Status:** fixed

**How it showed.** The log paused while a key was being proven, or the signers' ledger nodes were cut off or behind. A deposit to the only published address was mined meanwhile. The key then activated with a last grace height below that block, and the deposit was held as late. That broke P3 with nobody lying.

**Cause.** The window was counted from the tips in the share proofs, which can be of any age.

**Fix.** The activation now only announces a height, and two rules can raise it (`federation/src/grace.rs`).

1. Each member gives the first tip that it asked for after seeing the activation. The window starts at the highest that more than n − t members have reached.
2. A node that lags cannot know it, so votes on a block now carry its timestamp. Until a block that is stamped later than the activation settles, each block that settles moves the window's start up to itself. Bitcoin takes a timestamp that is two hours ahead, so "later" means by three hours. Miners thus cannot shorten a window, and one true timestamp starts it.

On regtest the margin is 0, since blocks may come only on request. There the second rule misses blocks of the activation's own second, and those that a burst of mining has stamped ahead. The first rule still covers them unless the nodes lag.

**Tests.** `grace.rs` in the state machine's tests, and the signer's `a_tip_that_was_asked_for_before_an_activation_does_not_start_its_grace_window`. `the_window_starts_at_the_activation_even_if_nearly_all_nodes_lag` was the expected failure, and now lets a second pass before the activation. Three new tests cover windows of 0, 1 and 8 blocks, a second activation, and false timestamps on Bitcoin. Lagging nodes were not staged on real processes.

**Cost.** A report has one more number, and five more bytes for each block. `last_grace_height` can rise while an epoch's state is `grace`. On a public network every window, and so every handover, is about three hours longer, with a `grace_extended` event for each block of those. A window of no blocks needs one later block to end.

**What failed.** Two trials estimated the missed blocks from the clock, and made windows of thousands of blocks. The first rule alone left the window short when t nodes lagged.

**Review.** The first rule was attacked by reading, and held. More than n − t liars can make a window endless. So could a majority of miners who let no true timestamp stand, and a log whose clock has jumped ahead puts the start off by that much. The checks of "one last grace height" require one height at each position, which only rises. `lab/harness` and `lab/outside` check each rise against the reports or the block's timestamp.
