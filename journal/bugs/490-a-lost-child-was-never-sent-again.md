# 490. A child that miners had lost was never sent again

**Status:** partly fixed.

**Found** by an outside tester (F3). Other mempools dropped a child, and the sponsor's node kept it. The payout was unmined after 24 blocks.

**Cause.** A step ended once the sponsor's own node held a child that paid enough. Core announces only what is submitted.

**Fix.** After each block, the sponsor submits each such child of its own again, with the parent, and its waiting upkeep.

**Test.** `a_child_that_a_block_passes_over_is_submitted_again_once_even_after_a_wipe`.

**Left.** A stranger's child that pays enough is still trusted to reach miners. A restart forgets the upkeep, which is then only replaced.

**Cost.** One submission for each waiting child and block.
