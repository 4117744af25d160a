# 524. Once anything was archived, step 5 of a cut failed on new replicas

**Status:** fixed.

**Found** by an outside tester (O9). `cut install` failed on each new machine until `bookmarks` was copied there.

**Cause.** The cut's file lacks what signers have dropped, and the steps did not name the snapshot that stands in for it.

**Fix.** Step 5, "Lost disk" and the message of `cut install` name the folder. `cut stop --join` on a lost disk says to start the signer first. Carrying the snapshot in the file would change a released format.

**Test.** None is new, since only words changed. `a_cut_can_be_made_when_the_start_of_the_log_is_nowhere_to_be_had` shows that the bookmark suffices. The tester's script still fails, since it copies only the file.

**Cost.** Nothing.
