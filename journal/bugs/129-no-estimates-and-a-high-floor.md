# 129. Without estimates, a refused payout gets no child

**Status:** open

**Found by:** a second reader of the signer. The release reported the mempool's floor in this case.

**How it shows.** No member's node has a fee estimate, and their mempools refuse the last known rate. An accepted withdrawal then waits beyond P4's two minutes, with those behind it, though a sponsor is funded. It goes in as soon as estimates come. An alarm says that the rate is unknown.

**Cause.** A node without an estimate reports nothing, since its floor once dragged the rate down ([49](../49-signing-in-turn.md#the-ledger-node)). So the log's rate stands still, and by that rate the payout pays enough.

**Why it stays.** It takes nodes that are too new to estimate and yet have full mempools, or a raised `minrelaytxfee`. The likely fix is for such a member to report its floor only while that is above the log's rate. It has not been tried.

**Tests.** `known_bug_129_a_refused_payout_gets_its_child_although_no_node_has_an_estimate`, which also shows the payout going in afterwards.
