# 129. Without estimates, a refused payout gets no child

**Status:** fixed

**Found by:** a second reader of the signer. The release reported the mempool's floor in this case.

**How it shows.** No member's node has a fee estimate, and their mempools refuse the last known rate. An accepted withdrawal then waits beyond P4's two minutes, with those behind it, though a sponsor is funded. It goes in as soon as estimates come. An alarm says that the rate is unknown.

**Cause.** A node without an estimate reports nothing, since its floor once dragged the rate down ([49](../49-signing-in-turn.md#the-ledger-node)). So the log's rate stands still, and by that rate the payout pays enough.

**Fix.** A member without an estimate reports its mempool's floor, but only while that is above the log's rate. So a floor can raise the rate and never lower it.

**Tests.** `a_refused_payout_gets_its_child_although_no_node_has_an_estimate`, which failed before.
