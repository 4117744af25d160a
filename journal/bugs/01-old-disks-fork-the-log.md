# 01. Replicas with old or empty disks fork the log

**Status:** partly fixed

**Found by:** an independent tester of the log, and the independent check of promises, at `d894cfd`.

**How it showed.** Of four replicas, one lagged, one was paused, and two came back with old or empty disks. They went on from an older block, and a paid withdrawal read 404. Nobody lied.

**Cause.** Replicas that had forgotten vouched for one another.

**Fix.** A starting replica assumes that it has forgotten. It needs the testimony of `f + 1` replicas that have kept running, or of all the others, and never votes at or below a view that anyone has shown it.
Signers and gateways make their newest certificate durable before they act on it, and show it to the replicas, also after a restart. One that returns too late halts.
[The bulletin](../../docs/bulletin.md#old-and-empty-disks) states the promise.

**Tests.** `bulletin/tests/bulletin/witnesses.rs`, `lost_votes.rs` and `follower/tests/follower/certificates.rs`. We switched off each part of the fix in turn, and a test failed each time.

**Cost.** At a founding, and once fewer than `f + 1` replicas have kept running, the log waits for the last one or for an override. A gateway syncs its disk for each run of blocks with events, and a signer twice for each anchor. We did not measure that.
Blocks that every replica has lost now stop the log, and no override lifts that.

**What failed.** A rule that went by heads alone lost the last block in 11 of 50 runs. Three forks remain:

- *Every voter has lost the block.* The disks are as after an earlier power cut. Only a reader can tell, and replicas cannot wait for every gateway, since anyone may run one.
- *A liar denies the block, and the honest witness lags.* The replica with the old disk sees one restart beside a dead replica.
- *A late vote.* Two voters are wiped in turn, and each sees one restart beside a dead replica. The third testifies, and only then gets the block and votes.

**Review.** Earlier reviews found a fork through a hung disk, and a late notarization that hid a newer one. This one found three faults, each now fixed with a test that failed before.
Former replicas could plant a false certificate on a node that read the archive, which then halted at its next start. Another federation's file halted a node. And a node never called a silent replica again, as after that host's power cut.
Sixteen real power cuts under load, of up to all ten nodes, lost none of 1,151 withdrawals.

The first fork has no fix. The other two have fixes that nobody has tried. Against the late vote, a witness could hold back its testimony until it has voted to skip or to finalize every view in which any of the `f + 1` has voted to notarize. That gives a liar no say over votes.
To wait for `2f + 1` witnesses should end both, but any restart beside a dead replica would then need an override. The changed tests only add cases.

**Still open.** In those three cases a confirmed block is replaced if no signer or gateway that acted on it reaches the replicas before they vote. Each test `known_bug_01_…` first checks that a reader then halts.
