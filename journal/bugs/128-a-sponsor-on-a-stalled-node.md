# 128. A sponsor on a stalled ledger node said that it was ready

**Status:** fixed

**Found by:** a second reader of the sponsor, by reading. No release had it.

**How it showed.** A node that has stopped getting blocks still answers, and is not "downloading". It lacks the inputs of newer payouts, which the sponsor takes to mean that they are mined. So it raised no fee, counted nothing as unhelped, and none of its alerts fired.

**Fix.** While its node lacks a block that the federation has settled, the sponsor is not ready, and says why. The same goes for a node that has another block at the settled height, unless most members report its branch, as after a deep reorganisation. It still helps what it can.

**Tests.** `a_sponsor_whose_node_lacks_settled_blocks_says_so` and `a_sponsor_whose_node_is_on_another_branch_says_so` check the step's report. No test reads `/readyz` in that state.

**Cost.** One more call to the node in each step.
