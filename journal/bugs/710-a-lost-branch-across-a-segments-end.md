# 710. A gateway stayed on a lost branch that had crossed a segment's end

**Status:** fixed for gateways and sponsors. [712](712-a-spare-or-an-upgrade-on-a-lost-branch.md) has what is left.

**Found** by two testers, as TC1 and TO1. The signers were down, a segment ended unconfirmed, and all replicas lost their disks. Gateways and sponsors that ran on answered 503 for ever, and blamed pruning.

**Cause.** A follower left a branch only once its reader had seen a fork and its poller had heard the members. Both spoke only of the newest segment, which nobody had.

**Fix.** While the log stands still in a later segment than the last block shown, a scout reads again from that block, and polls the members where that leads. The follower goes back only once the scout has seen a rival of one of its blocks *confirmed*, so no liar can move it. It drops only blocks that it has not shown. Its writer and the gateway's watch on the replicas now leave a dropped segment too.

We did not let it go back whenever replicas disown the segment. They do so too for one that they have pruned, or have yet to reach. Polling in the last confirmed segment would miss members who have gone on to a rival segment.

**Test.** `a_gateway_leaves_a_lost_branch_that_has_crossed_the_end_of_a_volume`, which fails without the fix.

**Cost.** During such a stall, the unconfirmed blocks before the newest segment are replayed again and again, with pauses of five seconds. Until the members confirm a rival block, the node may still blame pruning.
