# 324. Stops from restored folders cut confirmed blocks away

**Status:** fixed, as far as a program can tell

**Found by:** an outside tester (W12, K1).

**How it showed.** At 3-of-4, all replicas were lost, two signers were put back from backups, and the third holder of a withdrawal stayed away. No command of the cut said a word. The withdrawal read 404, and a coin was signed for twice.

**Cause.** `cut stop` signed for whatever anchor the folder had, and no step compared a cut with what a signer knew.

**Fix.** `cut stop` refuses a folder that began empty and has not caught up, or whose records end before its snapshot. Otherwise its operator must say that it was not restored. A refusal freezes nothing.
With a signer's configuration, `stop --join`, `new`, `check`, `finish` and `install` refuse a cut below a block that the reports in that signer's records, snapshots or bookmarks confirm.

**Tests.** `restored_folders_give_no_stop_unasked_and_a_signer_that_knows_better_refuses_their_cut`, `an_emptied_signer_gives_no_stop_until_it_has_caught_up` and `a_signer_whose_records_end_before_its_snapshot_gives_no_stop`.

**Cost.** Scripts must add `--not-restored`. Each step replays from the signer's newest snapshot once more.

**Left.** A whole old folder shows nothing. If 2t − n operators give their word wrongly, and no holder runs a step before the others go on, the blocks are lost. Reports lag, so a holder cannot prove its very last blocks confirmed. [330](330-a-cut-deleted-a-holders-blocks.md) extends the check to branches, and to the signer itself.
