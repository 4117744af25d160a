# 640. The last holder of a block can lack its certificate

**Status:** fixed.

**Found** by reading, while mending [bug 508](508-a-head-leaves-out-the-engines-blocks.md), and then staged. A block is confirmed. Every member and all replicas but one lose their disks. That one had voted to finalize the block and has it on disk, but stopped before the certificate reached it. The others go on from the block before.

**Cause.** A head names only a block with a finality certificate, and an unbroken log up to it. So it also leaves out a certificate whose block, or one before that, is missing from the disk.

The others may also run a view again for which that replica holds a notarization. Two branches can then become final, and the replicas halt. That seems to have happened [once in a test](445-two-fork-tests-failed-on-a-busy-host.md).

With a standing leader, up to 13 blocks could be lost so.

**Fix.** A witness also hands over the blocks that it has voted to finalize, each with its notarization and its body, and a starting engine goes on from the last. See [entry 176](../176-notarized-blocks-at-a-start.md).

**Tests.** `a_block_outlives_all_disks_but_that_of_a_voter_without_its_certificate`, and in virtual time `final_blocks_outlive_all_disks_but_that_of_a_voter_without_their_certificates`, with 13 blocks.

**Cost.** One more request to each replica at a start, and a notarization in the journal for each block, which needs no sync of its own.
