# 283. A storm skipped a rotation, and then mistook the committee

**Status:** fixed in the checker. A second reader found the change sound, by reading.

**How it showed.** In a run of `storm`, seed 1, the ceremony that the script spoils activated after all, and an amendment then rotated again. The script took epoch 2 for its third committee, skipped that rotation, and asked non-members to vote for 90 s. No promise broke, but the run tested less.

**Fix.** That rotation now follows whichever epoch is active. Other runs are as they were. The race was not staged again.
