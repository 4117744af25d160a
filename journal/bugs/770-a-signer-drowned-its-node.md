# 770. A signer drowned a Bitcoin node that was slow to take payouts

**Status:** fixed.

**Found** behind an imitation of Core's threads and queue. The node refused hundreds of calls, and the signer counted toward no margin.

**Cause.** Every payout in line was submitted at once, and again after each timeout, while the node still worked on it.

**Fix.** A signer has 12 calls at a node at most, and those that have timed out count. [Entry 142](../142-slow-bitcoin-nodes-and-long-queues.md) has the figures.

**Test.** `a_call_that_has_timed_out_keeps_its_seat_until_the_node_answers`.

**Cost.** After connections are lost in silence, calls can wait 15 s for a seat.
