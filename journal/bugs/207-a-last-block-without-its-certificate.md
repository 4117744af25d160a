# 207. A last block without its certificate kept a replica from voting

**Fixed where another replica has the certificate.** `after_each_power_cut_payouts_resume_without_one_replica` hung once in CI, and in 2 of about 50 runs on a busy host.

**Cause.** A power cut can leave a replica with its last block but not that block's certificate. It compared the members' anchors with its newest *certified* block, and so waited for them.
They saw that it had every block, and gave it nothing. With another replica missing, the log stood still for good.

**Fix.** The last block counts once anyone has shown its certificate, from which the engine then starts. In 66 runs none failed, and four took that path. No test stages it at will, and nobody else has read the fix.

**Left, by reading.** If every running replica lacks that certificate, none can serve the block to its own follower, so they still wait for the missing replica. Members should be able to hand over a certificate alone.
