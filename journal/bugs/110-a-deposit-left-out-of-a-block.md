# 110. The audit passed books that lacked a deposit

**Status:** fixed

**Found by:** an independent tester of the fix of [bug 65](65-an-old-export-proves-the-reserves.md), by reading.

**How it showed.** A threshold of members reported that a block paid the federation nothing, although it held a deposit of 1 BTC. The block settled, nobody was credited, and the audit with `--ledger` passed.
It also passed when they gave the deposit to the reserve, or named a block that does not exist.

**Cause.** The audit looked up the coins that the books name. It never asked the ledger what else had been paid to the federation's keys, or for whom.

**Fix.** The audit notes what was agreed of each block: its hash, its chunks' digests, and how many keys were watched (`follower/src/audit/testimony.rs`). With `--ledger` it fetches that block, scans it as a member does, and compares (`operator/src/completeness.rs`).
An honest report is exactly that scan, so dust, memos, grace windows and retired keys need no rule here. Blocks are fetched by hash, and each must be the parent of the next, up to one on the node's best chain.
A rewound block is compared too, because what it classified stands. The progress file keeps what has not been found true, so neither an audit without a ledger nor a second try gets past a lie.

A block that the node has pruned, or a rewound one that it never saw, is `not_compared`. So is every block before progress that the first release has left. The audit warns of those and passes, since an honest log must.
So a threshold of custodians and members can still hide a lie in an invented block that they rewind, and the auditor then sees that warning and not a failure.
A pass therefore ends with a line `Not checked: …` for each thing that it has left open (`the_last_words_of_an_audit_that_passes_say_what_it_has_not_checked`), and [operating.md](../../docs/operating.md#the-audit) says what each kind of pass shows.
That limit is no bug, and nothing of this one is open. The audit gives no wrong answer there: it counts the blocks, says that deposits in them may be invented, and says so again in every later audit until it has compared them.
No audit could say more, since a node cannot tell an invented block from a true one of a branch that it never saw.

**Tests.** The three tests `an_audit_finds_…_that_liars_have_…` in `lab/custody/tests/gateway/reserves.rs` failed before. `an_audit_says_which_blocks_it_cannot_compare_and_reads_no_true_one_twice` has a pruned node, and the test of a deep reorganisation now covers rewound blocks.
In a trial that we did not keep, the simulator made the same comparison after 462 runs with handovers (`priced` and `amendments`). All 9,812 blocks matched, 99 rewound ones among them.

**Cost.** An audit with `--ledger` reads every block since `start_height`, or with `--progress` each block once. On a devnet with 2,022 nearly empty blocks, three audits of an export took 0.63, 0.66 and 0.71 s, against 0.21, 0.13 and 0.20 s without the comparison.
A year of Bitcoin's blocks is some 80 GB, which we have not timed. The progress file grows by 33 bytes a block, and by twice that until the block is compared. No rule has changed.

**What we did not do.** Comparing the ledger's outputs with the log's events would name the very deposit. But it would repeat the rules of crediting and of rewinds, and the progress file would have to hold every output.

**Review.** At 466e039c another tester found no test weakened, and ran 299 audits of honest logs on real processes, with and without `--progress`, beside odd deposits to every key, rotations, deep reorganisations, wrong votes to resume and an upgrade. No block was `misreported` or `not_compared`, and the 53 audits that did not pass met a deep reorganisation, its halt or a restart of the ledger.
A further tester saw the lines `Not checked` without a ledger and for coins spent since, and corrected recovery.md: no such line says that the log goes on after an export, and the JSON has none.
