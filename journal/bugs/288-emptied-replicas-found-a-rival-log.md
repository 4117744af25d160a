# 288. Replicas that had all lost their disks founded a rival log

**Status:** fixed

**Found by:** a review. An outside tester showed what the first fix left.

**How it showed.** To lose every disk looks like a founding, which went ahead after 10 s unless someone showed a block of the first volume. Nothing of the rival log was confirmed, and there was no service until the replicas were emptied again.

**First fix.** A replica founded no log alone once a client had asked for a volume that it did not know. That did nothing if the replicas started 10 s before all other nodes.

**Fix.** A founding is [a start like any other](../98-silence-is-no-answer.md), and waits for its signers. We had kept the exception so that the log could show who is missing, but the replicas say that themselves.

**Test.** `replicas_that_have_all_lost_their_disks_wait_though_no_other_node_runs`, which was an expected failure.

**Cost.** A founding that lacks a signer takes a waiver.
