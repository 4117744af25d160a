# 641. Former replicas began a rival log beside a later one that had every block

**Status:** partly fixed.

**Found** by an outside tester, as TC2. An amendment replaced b4 by b5, and a withdrawal was paid. Then b1 to b4 and all signers came back from backups of before the amendment, while b5 ran on. The log went on in the old segment. The withdrawal read 404, and a coin was signed for twice. Emptied nodes founded a new key, with another deposit address.

**Cause.** A starting replica asks only the replicas of the segment that its disk knows. One that this segment does not list fell silent about it once the next had begun.

**Fix.** A replica keeps a link to each replica of the finished segments that do not list it. To one that does not know today's segment it shows their confirmed ends, and hands over the blocks. A replica that knows of no block listens for a second before it votes. See [entry 111](../111-a-later-replica-speaks-up.md).

**Test.** `a_later_replica_gives_a_former_one_each_volume_back`, whose first form was seen to fail without the fix. `a_later_replica_forces_no_unconfirmed_end_on_a_former_one` guards the other side. The tester's script held in 7 of 7 runs: from backups, with emptied disks, and with all four replicas replaced.

The first form of that test timed out once in 21 runs, and its message was not kept. By its timing it was still staging: it ended the last volume, and then waited for the holder to copy that and to vote alone in the next. **The cause was not found.** The test now ends a volume only once the holder has its blocks, and the holder stays a spare. It demands the same.

**Left.** Nobody waits for a replica that no old disk has heard of. So the block is still lost if no later replica shows the old segment's end before the former ones vote. That is so if each of them:

- is down, paused, cut off or too slow just then, or has yet to replay its log. `mirrors.txt` does not make it a witness;
- has pruned that segment;
- has no block yet in which t members report that end;
- knows that a cut ended that segment, and the old nodes lack the cut's file; or
- keeps over 19 segments that list the former replica and not itself, and the old disk is in neither the oldest 3 nor the newest 16. It is then found only at about two segments a second.

**Expected failure.** `known_bug_641_former_replicas_wait_for_a_later_one_that_is_down`.

**Cost.** A founding, and the first block after a cut, take a second longer. For as long as it keeps such a segment, a replica asks each of its replicas for a head once a second, and dials one that is gone four times a second. One that listens but does not know today's segment gets up to 21 connections a second, and counts most as malformed requests.
