# 09. The grace window ended before the new key was active

**Status:** fixed

**Found by:** independent testers of the money rules and of the signer, and the independent check of promises, at `d894cfd`.

**How it showed.** The log paused while a key was being proven, or the signers' ledger nodes were cut off or behind. A deposit to the only published address was mined meanwhile. The key then activated with a last grace height below that block, and the deposit was held as late. That broke P3 with nobody lying.

**Cause.** The window was counted from the tips in the share proofs, which can be of any age.

**Fix.** The activation now only announces a height, and two rules can raise it (`federation/src/grace.rs`).

1. Each member gives the first tip that it asked for after seeing the activation. The window starts at the highest that more than n − t members have reached.
2. A node that lags cannot know it, so votes on a block now carry its timestamp. Until a block that is stamped later than the activation settles, each block that settles moves the window's start up to itself. Bitcoin takes a timestamp that is two hours ahead, so "later" means by three hours. Miners thus cannot shorten a window, and one true timestamp starts it.

On regtest the margin is 0, since blocks may come only on request.

**Tests.** `grace.rs` in the state machine's tests, and the signer's `a_tip_that_was_asked_for_before_an_activation_does_not_start_its_grace_window`. `the_window_starts_at_the_activation_even_if_nearly_all_nodes_lag` was the expected failure, and now lets a second pass before the activation. Others cover windows of 0, 1 and 8 blocks, a second activation, and false timestamps on Bitcoin. Lagging nodes were not staged on real processes.

**Cost.** A report has one more number, and five more bytes for each block. `last_grace_height` can rise while an epoch's state is `grace`. On a public network every window, and so every handover, is about three hours longer, with a `grace_extended` event for each block of those. A window of no blocks needs one later block to end.

**What failed.** Two trials estimated the missed blocks from the clock, and made windows of thousands of blocks. The first rule alone left the window short when t nodes lagged.

**Review.** In 40 random histories with jumping timestamps, lagging tips and quick rotations, no window grew once a block above it had settled, and one true timestamp ended each. `lab/outside` passed in three profiles. It and `lab/harness` check each rise against the reports or the block's timestamp.
By reading: more than n − t liars can make a window endless, and so can miners who let no true timestamp stand. A ledger whose clock lags the log's lengthens it by that much. Another reader found the changed tests stricter, as are those of bugs 36, 39 and 50 beside them.
After the change for an outage, deposits were still credited on real processes with the log paused, and with the signers cut off from the ledger (three runs in all, on regtest). The rule for other networks was only read: no way round it was found, the protocol states it, and no test was eased.

**An outage.** The three hours were counted from the activating block's timestamp, so an outage between that block's proposal and its becoming final used them up. They are now counted from the log's block by which t members have given their tips.
One of those is honest, and had seen the activation as final before that block was proposed. A lying leader can hold its timestamp back by 11 s at most. `on_bitcoin_an_outage_before_the_activation_is_final_uses_up_none_of_the_window` fails without this.
It costs the time until those reports, and one more number in the state for each such window.

**Given up at first.** On regtest, if t members' nodes lag, blocks that are stamped at or after the activating block's second still use up the window, even if they were mined before anyone knew of it (`known_bug_09_on_regtest_…`, the original staging).
The log is the same, entry for entry, if those blocks were mined just after the activation and no node lagged. So a rule can extend both windows or neither. To be safe against blocks that a burst of mining has stamped ahead, it needs Bitcoin's margin,
and then no handover on regtest ends within three hours, however many blocks are mined. We tried the least step, which counts the activation's own second as earlier. It mended that one staging, but blocks that were mined on request no longer ended a window,
and eight tests of its exact length failed. Regtest holds no money, so it keeps the exact window.

**Fixed in rules 3.** The special case was the fault: regtest counted from the activating block, and every other network from the members' reports. Now all count from the reports, and the margin is the parameter `grace_margin_s`.
Only regtest may set it below 10,800. At 0, a devnet's default, every test of a window's exact length passes. At 1 the original staging passes (`it_does_so_even_if_the_missed_blocks_are_of_the_activations_own_second`).
A devnet at 0 can still count a block of the reports' own second. That is now a setting, and no rule.
The history checker and `lab/outside` both dated a window by the activating block. They now date it by the t-th fresh report, which they work out from the log's entries. Nothing else in them was changed.
