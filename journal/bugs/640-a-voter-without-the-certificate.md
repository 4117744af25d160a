# 640. The last holder of a block can lack its certificate

**Status:** open.

**Found** by reading, while mending [bug 508](508-a-head-leaves-out-the-engines-blocks.md), and then staged. A block is confirmed. Every member and all replicas but one lose their disks. That one had voted to finalize the block and has it on disk, but stopped before the certificate reached it. The others go on from the block before.

**Cause.** A head names only a block with a finality certificate, and an unbroken log up to it. So it also leaves out a certificate whose block, or one before that, is missing from the disk.

The others may also run a view again for which that replica holds a notarization. Two branches can then become final, and the replicas halt. That seems to have happened [once in a test](445-two-fork-tests-failed-on-a-busy-host.md).

**Not tried.** A head would have to name the newest notarization too, and starting engines would have to build on it. That changes the protocol, and a liar could show a notarization and withhold its block. [Entry 110](../110-a-replica-speaks-for-its-whole-disk.md) has more.

**Test.** `known_bug_640_a_block_outlives_all_disks_but_that_of_a_voter_without_its_certificate`.

**Cost.** Nothing yet.
