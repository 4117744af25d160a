# 771. One 503 from its node cost a member two seconds

**Status:** fixed.

**Found** with a mempool for each node, and a tenth of all calls refused.

**Cause.** Members other than leads took a busy node for one that had rejected the payout, and signed no later one meanwhile.

**Fix.** A payout in line that has no verdict is tried again at once. [Entry 142](../142-slow-bitcoin-nodes-and-long-queues.md) has the figures.

**Test.** `a_busy_node_is_asked_again_at_once`.

**Cost.** Up to three calls in a row to a busy node.
