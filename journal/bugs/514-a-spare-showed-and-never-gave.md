# 514. A spare showed a certificate whose block nobody gave

**Status:** fixed.

**Found** by an outside tester, as C2. All replicas lost their disks, and a spare was ahead of the signers. The log stood still for good.

**Cause.** Starting replicas vote only beyond every certificate that they are shown. They read from no spare, and spares offered nothing.

**Fix.** A spare offers its blocks whenever its log has stood still for two seconds. A replica takes them only once it votes, and so has all that the members hold. At first any replica did, and a tester (XL1) had a spare give emptied replicas a dead branch before the signers were back. To ignore its certificate would bring bug 136 back.

**Tests.** `a_spare_gives_back_the_blocks_that_it_alone_has`, which fails without the offers, and `a_spare_gives_no_block_to_a_replica_that_has_yet_to_hear_the_members`.

**Left.** If the one node that showed a certificate dies before it has handed the block over, the replicas wait for it, or for a cut.

**Cost.** A spare asks the replicas for their heads four times a second while the log stands still or rests.
