# 772. A Bitcoin node's delay counts three times in a withdrawal's wait

**Status:** fixed, by closing batches by measured turns ([entry 143](../143-one-hop-a-turn.md)). It now counts twice, and the rest of this page is the first step.

**Found** with nodes that take half a second over each submission. It then counted four times.

**Cause.** Two closed batches queued before the open one.

**Fix.** Signatures go on the log after the node has answered, so one does. Two delays are the least, while payouts keep their order. [Entry 142](../142-slow-bitcoin-nodes-and-long-queues.md) has the figures.

**Test.** `a_slow_nodes_delay_counts_twice`.

**Cost.** Signatures reach the log later, by the node's answer.
