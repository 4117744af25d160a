# 56. The cut in a node

## The problem

[Entry 55](55-the-cut.md) says when a cut is valid. Here it must reach every node when all replicas may be gone, and each node may be on any branch, with snapshots, records, votes and an index of that branch.

## Choices

**The cut block is in no replica's log.** The plan was a second kind of certificate, which replicas would store and serve. But no node may take a cut from the network, since a retired committee can forge one. So every node has the file anyway, and a served copy could only be ignored.
Each reader now makes the block from the file, and the bulletin's formats and wire are unchanged. An export carries the cut, so that an outside parser can follow it, and an audit without the file can say what it lacks.

**Polls carry no term.** The plan had one in each answer. But an answer counts only if its hash is in the asker's own log, and that fixes its term. The tally forgets all before a cut, in five lines.

**The file carries the blocks.** Members could have pushed the old volume to the new replicas. But replicas rightly take a finished volume only from named addresses, and a new replica needs a state before it can know a member. Blocks in the file are read by the archive's code.
The price is a file as large as a signer's records.

**A node executes itself anew.** To rewind in place means undoing the signer's sessions, the relay, the replica's engine, and each writer. A start already does all that, so the cut is taken only at a start, where it is needed anyway for a node that was down.
The running node checks the file first, so a false one costs no restart.

**The freeze takes no lock.** With a lock around each sync, a hung signer would hang `cut stop`. Now each side writes, and then reads what the other writes. It costs a signer two `stat` calls for each run of blocks.
A record may land on disk beyond the stated anchor, so a frozen signer vouches for nothing after a restart.

**A signer stores no anchor for the cut block.** Its note of the cut and the file are that anchor. All earlier blocks then lie before the anchor, so the guard needed no change, and the signer never vouches for the winning branch in the old term.

**Rot is mended beside the damage.** To delete a rotten segment and fetch it whole was less code, but gives up 16 MiB of sound blocks just when the replicas may be gone. Segments may now overlap ([bug 133](bugs/133-rotten-records.md)).

## What failed

- By reading: a signer that was ahead of the cut dropped its records back to its last snapshot. With a file that starts later than that, it would have deleted its only way to the cut.
- By reading: one replica's word of a cut outranked a fork among the alarms, so a liar could hide the fork.
- The test of rival cuts failed once, by its own fault: it wrote the second cut from a signer that had taken the first. The product refused, rightly.

Four planted errors were each caught by one test: a tally that ignores the term, no check of the relief, no deletion of the dropped branch, and no fetch of rot.
The outside parser read the exports of all seven tests on real processes, with every block sound. That was done by hand, and no test repeats it.

## What is left

- Only small logs were cut. A file holds every volume of its term that the signer has, and each check of it verifies every certificate, while the federation waits. For volumes of gigabytes that will take many minutes.
- No test has a block that really panics, since we know of none. One shows that no dropped block is applied again.
- A replica or gateway that restarts knows of a relief only once its snapshot does.
- A replica stores the blocks that it had ordered beyond the cut, as it does beyond an amendment. They are void.
- The blocks in a file are one signer's. If that one has a gap, a node from before the gap needs a bookmark.
- `log export` does not say how far it is confirmed. It reads no reports, so that it works while the books are in dispute. An audit of the export says it.
- No test changes the rules by a cut.

## Fault tests that changed

None. The helper `Backup` now copies only the replicas that run, which in the earlier tests is all of them.

## A cut from records with a gap

`the_log_is_cut_before_the_old_committee_is_relieved` failed in one run of about eight, with "no snapshot here leads to block 83". If a checkpoint is signed while its new signers are down, they start from that snapshot,
and fetch the blocks before it some seconds later. The test destroyed the replicas first, wrote the cut from such a signer, and installed it with no snapshot, which is rightly refused.
Staged with such a checkpoint, it failed twice in two runs, with the segments `1-48` and `55`. It now waits for whole records before the same faults, and passed twice when so staged.

A second reader called that weaker, since the wait moves the fault out of a window in which the product falls short. That window is now [bug 206](bugs/206-a-cut-takes-its-blocks-from-one-signer.md), with a test of its own.
