# 09. The grace window ended before the new key was active

**Status:** partly fixed

**How it showed.** The log paused while a key was being proven, or the signers were cut off from their ledger nodes. A deposit to the only published address was mined meanwhile. The key then activated with a last grace height below that block, and the deposit was held as late. That broke P3 with nobody lying.

**Cause.** The window was counted from the tips in the share proofs, which can be of any age. A signer also kept reporting its last tip after its node had fallen silent.

**Fix.** The activation now only announces a height (`federation/src/grace.rs`). Each report says how many epochs its author had seen when it *asked* for its tip, so neither a report nor an answer from before the activation passes for a later one. Each member's first such tip counts, and the window is raised to start at the highest that more than n − t members have reached. Liars alone cannot raise that, and cannot hold it down while that many others see the ledger. Only such reports vote on blocks, so nothing above the window settles before t members have spoken, and the height is final once it has settled. The activation waits for no report, so `Succession` is as it was.

**Tests.** `grace.rs` in the state machine's tests, and the signer's `a_tip_that_was_asked_for_before_an_activation_does_not_start_its_grace_window`. With the raise switched off, all seven of the former fail. The three original cases were run again on real processes. In each the announced height was still below the tip at the activation (41 at 58, for example), and the deposit was credited.

**Cost.** A report has one more number, and there is a new event, `grace_extended`. `last_grace_height` can rise while an epoch's state is `grace`. After an activation, settlement waits for each signer's open question about the tip to end, which takes until the next block or 3 s at most. That was not measured. Where blocks come faster than that, most windows are therefore extended by one block. A member that returns during the window gives a late tip, and with n − t others that are late or lie it lengthens the window, once for each such member.

**What failed.** Two trials estimated the missed blocks from the clock, and made windows of thousands of blocks where `block_interval_ms` was small. The median of the first t reports would let one liar and one lagging node of four shorten the window. The checks of "one last grace height" in `lab/harness`, `lab/outside` and `lab/promises` now require one height at each position, which only rises, and only before a block above it has settled. The first two also check each rise against the reports on the log. Three tests mined blocks straight after an activation and expected the announced height to stand; they now let the members report first.

**Review.** Liars, late members, halts, rewinds across an activation, two quick rotations, snapshots and `Succession` were attacked by reading, and the window held. More than n − t liars can now make a window endless, where that took half of the share proofs before. One deposit inside the window was still held: see [bug 12](12-retirement-before-seasoning.md). The changed tests and B12 are as strict as the new rule allows. `lab/outside` accepted a rise to any one member's tip, and now requires exactly the tip that the rule gives.

**Still open.** If a threshold of members' ledger nodes answer at the activation but are behind, the grace window is shorter by their lag. Liars and absent members count toward that threshold. The fix left to try is to count a tip only once its block's timestamp is later than the activation. `known_bug_09_the_window_starts_at_the_activation_even_if_nearly_all_nodes_lag`.
