# 773. A queue of payouts called up every stand-by

**Status:** fixed.

**Found** under overload, where sessions for each payout grew from 4 to over 20.

**Cause.** The stand-bys' clock ran for as long as a payout queued, though the leads never faltered.

**Fix.** Each turn that another member signs sets it back by a wave. [Entry 142](../142-slow-bitcoin-nodes-and-long-queues.md) has the figures.

**Test.** `a_queue_calls_up_no_stand_by`.

**Cost.** A lying lead can take nearly a wave over each payout of a queue.
