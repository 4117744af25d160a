# 329. A fuller copy of a cut broke the nodes that ran on the first

**Status:** fixed

**Found by:** reading, while fixing the rest of [bug 206](206-a-cut-takes-its-blocks-from-one-signer.md).

**How it showed.** `cut install` replaces a cut's file with a fuller one. A running node then read the new file at the old offsets, and found it damaged. The runbook said to restart.

**Fix.** A node keeps reading the file that it opened.

**Test.** `a_node_reads_on_in_the_cut_file_that_it_has_opened_when_another_takes_its_place`.

**Cost.** One open file for each cut. A node uses the added blocks only after its next start.
