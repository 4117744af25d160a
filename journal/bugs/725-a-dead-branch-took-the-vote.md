# 725. A certificate of a dead branch took the vote from every replica that restarted

**Status:** fixed.

**Found** by a tester, as TO4, in four runs of four. The log had grown while the signers were down. All replicas lost their disks while a spare was down, and service resumed on a new branch. The spare returned. From then on no replica that restarted voted again, so two restarts stopped the log.

**Cause.** A starting replica voted only beyond the certificate with the latest *view* that anyone had shown it. The dead branch had later views than the new one.

**Fix.** The newest certificate is that of the block with the latest *stamp*, and one that is older than the replica's own last block does not count. On one branch both orders agree. A bare certificate has no stamp, so clients now show the block's header too, in request `12`. Request `07` is still taken, and its block counts as the oldest.

We also thought of letting the spare keep quiet when a replica's head is later than its own. But then anyone who had kept such a certificate could do the same harm.

**Test.** `a_spare_that_returns_with_a_dead_branch_takes_no_restarted_replicas_vote`, which stands still without the fix. Its first form passed without it, since the replicas voted before the spare showed anything.

**Left,** by reading and without a test:

- A replica that starts before the new branch has its first block can still take the dead one's certificate. So can any, if the dead branch is stamped in the future.
- The spare itself stays on its dead branch until it is emptied.

**Cost.** 80 bytes for each certificate that is shown.
