# 80. Margins count a signer whose ledger node is on another network

**Status:** fixed

**Found by:** an independent tester.

**How it showed.** A signer's ledger node was on another network, with a longer chain, and came up after the signer. The signer ran on and was ready, and `may-leave --briefly` let another member go. Then nothing settled. That broke R10 and R11.

**Cause.** The network was checked only at the start, and that check passes while the node is down. The rule of [bug 60](60-margins-count-a-dead-ledger-node.md) saw a node that answered and was not behind.

**Fix.** A signer asks its node for the network after each tip, block and look in the mempool, and drops the answer if that is another. So it treats such a node as one that is down, also after a swap, and its log says why.
Besides, a ledger node keeps up only if its block at the agreed height is the agreed one. That covers another chain of the same name, a fork, and a node that is swapped while the signer runs.
A deep reorganisation replaces the agreed block on sound nodes too. So each report names the block that its author has in its place, and if most members name one, a node is compared with that.

**Tests.** `no_answer_is_taken_from_a_node_on_another_network` and `a_member_whose_ledger_node_has_another_chain_counts_toward_no_margin` each fail without their half. In the tester's case the margin is now 0, and `may-leave` says no.
`a_halt_does_not_count_again_a_member_on_another_chain` and `a_branch_that_is_too_short_for_a_halt_counts_no_sound_member_out` fail with the first version.
`a_restart_early_in_a_halt_does_not_count_a_member_on_another_chain` and `a_node_that_is_swapped_or_mended_just_after_a_deep_reorganisation_is_judged_rightly` fail with the second.

**Cost.** One more call after each of those answers. A report has the new field `replacement`, of one byte unless the agreed block has been replaced.

**What failed.** The first version of the second rule ignored depth, and was not asked in a halt (see Review). The second inferred the new branch from the blocks that reports vote for, and so could not tell until that branch was a block longer than a halt needs. The rule changes only margins: a node on another chain of the same name is still believed, as any member's own node is, since it looks like a deep reorganisation.

**Review.** A second tester reran the original case, and on real processes no sound signer was counted out for more than seconds by shallow reorganisations, a deep one onto a longer branch, halts, resumes, restarts, or a member on another chain. Two faults were found: a halt counts that member again, so that `may-leave` wrongly says yes; and a deep reorganisation onto a branch that is still too short to cause a halt counts every sound signer out, with `key_frozen`, until it grows.
Both were mended, and the tester's script then showed the right margins in both cases.
A third tester attacked that mend at c616a4d5, in one halt: restarts of the stray signer and of a sound one, a second reorganisation, the node mended and swapped again, and the resume. The margins and `may-leave` were right after each.
A fourth tester attacked the field `replacement` on real processes, with a branch too short for a halt, a swapped node, restarts of one and of all signers early in the halt, a second reorganisation, the mend and the resume. Margins and `may-leave` were right at all eight points, and at three of them wrong with the earlier code.
