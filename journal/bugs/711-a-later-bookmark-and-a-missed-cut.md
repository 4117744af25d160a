# 711. A node that had missed a cut exited at every start once it had a fresh trusted snapshot

**Status:** fixed, but for a cut of earlier rules ([516](516-a-missed-cut-and-upgrade.md)).

**Found** by a tester of the operator's tools, as TO2 and TO3c. Segments were archived and the log was cut while a signer and a sponsor were down. `cut install` and `config check` passed, and the nodes said that the cut's file was missing or refused.

**Cause.** A node took a cut only if it could replay the log up to it. `cut install` also takes the word of a trusted snapshot that has passed that very cut.

**Fix.** A node now takes that word too, by the same function. It keeps only what it can show to lead to the cut. A signer still sets the rest aside, and still refuses a cut that drops a block which it can prove confirmed. A gateway needs every block for its index, so it keeps its snapshots and waits for the blocks, as before.

**Tests.** `a_node_that_has_missed_a_cut_takes_it_on_the_word_of_a_later_bookmark` fails without the fix. `a_later_bookmark_does_not_make_a_signer_give_up_a_block_which_it_can_prove_confirmed` guards the refusal.

**Cost.** A much later snapshot has forgotten the names of the blocks before the cut. So if the files lack those too, a signer may not see that its own are of another branch, and only sets them aside ([330](330-a-cut-deleted-a-holders-blocks.md)).
