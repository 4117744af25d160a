# 08. `log export --out` overwrote a key file

**Status:** fixed

**Found by:** an independent tester of disks and operating, at `d894cfd`.

**How it showed.** `log export --out custodian.key` destroyed the key. By reading, it could also replace a file of the archive, and it wrote over `OUT.draft`, `OUT.part` and `OUT.part.partial`, as `audit --progress` did over `FILE.tmp`.

**Cause.** The export was renamed on to its path unseen, and drafts had fixed names beside it.

**Fix.** An export replaces only a plain file that is an export whose every block the new one holds too, and nothing in the archive. Drafts lie in a new folder with a random name (`follower/src/drafts.rs`).
We read every other write in `crates/`. Keys, cards, motions, approvals, configurations, genesis files and saved requests never replace a file. `--progress` refuses a file that is not an audit's, and a bookmark's name is its checksum.

**Tests.** `an_export_and_an_audit_replace_no_file_but_their_own_kind`.
It failed with the check switched off. The original case now keeps its key.

**Cost.** To replace an export, the command verifies both. A command that is killed leaves its folder of drafts behind.

**What failed.** To refuse every existing file would stop an operator from saving the evidence again under the same name, as the runbook does.

**Review.** The first fix still destroyed data: any export of the same log was replaced, also by a shorter one or by the other branch of a fork. That is the very evidence that the runbook saves twice under one name.
The two are now compared block by block. `an_export_replaces_no_export_that_holds_more` and `an_export_does_not_replace_the_other_branch_of_a_fork` fail without that.
A second reader found that a cut file is kept with a clear error, which the first test now checks, and by reading that after a pruning an export without the archive fails before it touches the file.

**Two runs at once.** The check and the renaming were two steps, so a shorter export could replace a longer one that had just appeared. Both now happen under a lock on the folder, as they do in `cut install` and where a cut's file is filled. The test is `an_export_does_not_replace_a_longer_one_that_another_run_is_just_saving`. On network storage the lock may hold only among one machine's commands.
