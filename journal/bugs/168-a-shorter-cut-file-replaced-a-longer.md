# 168. Installing a cut again could delete the last copy of blocks

**Status:** fixed

**Found by:** a second reading of the cut.

**How it showed.** Two operators who stop at one block draft the same cut, each with the blocks of its own signer. `cut install` replaced the longer file with the shorter. Signers and replicas take an installed file for an archive, and drop their own copies.

**Cause.** It compared only the cuts.

**Fix.** A sound file stays, unless the new one has all its blocks.

**Test.** `a_file_with_fewer_blocks_replaces_only_a_damaged_one`.

**Cost.** None.
