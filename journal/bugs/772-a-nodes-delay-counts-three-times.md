# 772. A Bitcoin node's delay counts three times in a withdrawal's wait

**Status:** partly fixed.

**Found** with nodes that take half a second over each submission. It then counted four times.

**Cause.** Two closed batches queued before the open one.

**Fix.** Signatures go on the log after the node has answered, so one does. Two delays are the least, while payouts keep their order. [Entry 142](../142-slow-bitcoin-nodes-and-long-queues.md) has the figures.

**Test.** `a_slow_nodes_delay_counts_three_times`.

**Cost.** Signatures reach the log later, by the node's answer.
