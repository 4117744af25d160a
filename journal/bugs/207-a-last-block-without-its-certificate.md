# 207. A last block without its certificate kept a replica from voting

**Fixed.** `after_each_power_cut_payouts_resume_without_one_replica` hung once in CI, and in 2 of about 50 runs on a busy host.

**Cause.** A power cut can leave a replica with its last block but not that block's certificate. It compared the members' anchors with its newest *certified* block, and so waited for them.
They saw that it had every block, and gave it nothing. With another replica missing, the log stood still for good.

**First fix.** The last block counts once anyone has shown its certificate, from which the engine then starts. In 66 runs none failed, and four took that path.
A second reader found that sound, but not enough: if every running replica lacks the certificate, none can serve the block to its own follower.
That is no freak. The engine writes a block and its certificate to two files, all replicas do so at the same moment, and after a restart it delivers a block that it finds alone.

**Second fix.** A block of the engine's enters the log only once the engine has a certificate that covers it. Until then the replica plainly lacks the block, so members hand it over with their certificate. No new message is needed.

**Test.** `a_replica_that_has_kept_its_last_blocks_without_their_certificates_gets_them_from_a_signer` hangs with the first fix alone.

**Left, by reading.** A replica's own reader appends a block and then its certified child, and a flush can fall between the two. The first fix covers that, unless the power cut catches every running replica so.

We did not patch that a third time: to flush only up to a certified record can deadlock, once the engine or the log's memory is full. A start now [waits for the replica that has the certificate](../98-silence-is-no-answer.md). If that one is lost, the runbook has another emptied, which the signers fill again. That remedy is from reading, since nobody has shown the fault: an outside tester's search found nothing in 16 power cuts, and in 18 under the new rule.
