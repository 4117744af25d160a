# 641. Former replicas began a rival log beside a later one that had every block

**Status:** partly fixed.

**Found** by an outside tester, as TC2. An amendment replaced b4 by b5, and a withdrawal was paid. Then b1 to b4 and all signers came back from backups of before the amendment, while b5 ran on. The log went on in the old segment. The withdrawal read 404, and a coin was signed for twice. Emptied nodes founded a new key, with another deposit address.

**Cause.** A starting replica asks only the replicas of the segment that its disk knows. One that this segment does not list fell silent about it once the next had begun.

**Fix.** A replica keeps a link to each replica of the finished segments that do not list it. To one that does not know today's segment it shows their confirmed ends, and hands over the blocks. A replica that knows of no block listens for a second before it votes. See [entry 111](../111-a-later-replica-speaks-up.md).

**Test.** `a_later_replica_gives_a_former_one_each_volume_back`, whose first form was seen to fail without the fix. `a_later_replica_forces_no_unconfirmed_end_on_a_former_one` guards the other side. The tester's script held in 7 of 7 runs: from backups, with emptied disks, and with all four replicas replaced.

The first form of that test timed out once in 21 runs, and its message was not kept. By its timing it was still staging: it ended the last volume, and then waited for the holder to copy that and to vote alone in the next. **The cause was not found.** The test now ends a volume only once the holder has its blocks, and the holder stays a spare. It demands the same.

**Since rules 5,** signers and replicas follow one rule, and a replica listens for 2 s at every start for which no caught-up members vouch. See [entry 155](../155-whoever-holds-offers.md).

**What no rule can save.** If every node that a disk names has an old or empty disk too, nothing tells it from a power cut, or from a founding. It cannot wait for a node that it has never heard of, and it must go on at some time. So the block is lost if each later holder:

- is down, paused, cut off or still starting for those 2 s, or has only addresses at which the restored replicas no longer listen; or
- never had the segment that those disks are in. They can verify nothing else.

**Left,** although a rule could save it. A holder also says nothing if:

- it is a signer, and has dropped that segment. It does so only once archives hold it, and a replica [offers those](../182-offers-from-the-archive.md). Keeping each last certificate would do, but every signer would dial every former address for ever;
- it is a replica, and has that segment neither on its disk nor verified in its archive;
- it is a replica, a later segment has begun, and no block yet shows that t members report the end;
- it is a replica that knows that a cut ended the segment, and the old nodes lack the cut's file.

Backups may also bring back a release before rules 5. That listens for 0.9 s, and a holder finds it at once only in its oldest 3 or newest 16 segments.

**Expected failure.** `known_bug_641_former_replicas_wait_for_a_later_one_that_is_down`.

**Cost.** See [bug 728](728-a-later-signer-speaks-too-late.md).
