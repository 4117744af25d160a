# 01. Replicas with old or empty disks fork the log

**Status:** partly fixed

**How it showed.** Of four replicas, one lagged, one was paused, and two came back with old or empty disks. They went on from an older block, and a paid withdrawal read 404. Nobody lied.

**Cause.** Replicas that had forgotten vouched for one another.

**Fix.** A starting replica assumes that it has forgotten. It needs the testimony of `f + 1` replicas that have kept running, or of all the others, and never votes at or below a view that anyone has shown it.
Signers and gateways make their newest certificate durable before they act on it, and show it to the replicas, also after their own restart (`follower/src/certificates.rs`). One that returns too late halts before it signs or answers.
[The bulletin](../../docs/bulletin.md#old-and-empty-disks) states the promise.

**Tests.** `bulletin/tests/bulletin/witnesses.rs` and `follower/tests/follower/certificates.rs`. We switched off each part of the fix in turn, and a test failed each time.
A liar that withholds a block can force an override, but only where its silence would: the block's `f + 1` honest voters must have crashed together (`a_liar_that_withholds_a_block_stops_the_log_only_where_its_silence_would`).

**Cost.** At a founding, and once fewer than `f + 1` replicas have kept running, the log waits for the last one or for an override. A gateway syncs its disk once for each run of blocks with events, and a signer twice for each anchor, where it was once. We did not measure that.
Blocks that every replica has lost now stop the log even if all nodes restart.

**What failed.** A rule that went by heads alone lost the last block in 11 of 50 runs, because a head shows no votes. Three forks remain, in each of which a replica sees exactly what it sees when the log must go on:

- *Every voter has lost the block.* The disks are as after an earlier power cut.
- *A liar denies the block, and the honest witness lags.* The replica with the old disk sees one restart beside a dead replica.
- *A late vote.* Two voters are wiped in turn, and each sees one restart beside a dead replica. The third votes in between, having testified before the block reached it. If it withheld votes whenever a peer said that it had restarted, one liar could stop the log at will.

Only a reader can tell the difference. To wait for the signers would not do, since a gateway can confirm a block before any of them has it. Nor can replicas wait for every gateway, since anyone may run one.

**Review.** The first two arguments hold. Reviews found a fork through a disk that hung before a vote, and a late notarization that hid a newer one. Both are fixed and tested. Seven tests that assumed the old rule were replaced by ones as strict.

**Still open.** In those three cases a confirmed block is replaced if no signer or gateway that acted on it reaches the replicas before they vote. Each of the three tests `known_bug_01_…` first checks that a reader then halts.
