# 330. A signer took a cut that dropped its confirmed blocks, and deleted them

**Status:** fixed, as far as a signer can tell

**Found by:** an outside tester (XS1, XS2).

**How it showed.** At 3-of-4, two signers went back to images, so only a third held a paid withdrawal. The others cut the log. If their branch had grown higher, the holder's `cut check` passed (XS1). If a gateway that shared its genesis file installed the cut, the holder checked nothing (XS2). It deleted the last copy, and a coin was signed for twice.

**Cause.** The check of [324](324-a-stop-from-a-restored-folder.md) compared only positions, and only commands ran it. [362](362-a-cut-deletes-the-last-records.md) set aside only records that the cut might keep.

**Fix.** Every file of records that a cut shortens is first copied durably to `before-cut-N`. The signer and its commands run one check, also when the file is installed already: the cut's branch must have the very block that the signer's reports confirm. A report names its block, so a branch of fewer than t members proves nothing, and they leave it as before.

**Tests.** `a_signer_and_its_commands_refuse_a_cut_that_lacks_a_block_which_it_can_prove_confirmed` and `a_signer_without_such_proof_takes_the_cut_and_sets_aside_all_that_it_drops`.
The half of the first that starts a signer also passes without the fix, and we do not know why, so it must be made again. The tester's own case for XS2 does show the signer's refusal, in one run.

**Cost.** A signer that refuses is out until it gets an empty folder, and new replicas wait for that or a waiver. A cut needs room for the dropped records and up to about 16 MiB more, and further replays from the newest snapshot.

**Left.** A signer takes the cut, and only sets the blocks aside, if no reports prove them yet. So it does if the fork is in the segment of the confirmed block, that block is over 4,096 before the cut, and the file and the archive lack the way from there. `stop --join` compares only positions, since a stop shows no branch; the later steps do. One refusal does not stop t others who waive that signer.
