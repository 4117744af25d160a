# 513. Signers gave back only two segments, and only while the log stood still

**Status:** fixed.

**Found** by outside testers, as H1 and C1. From the third segment on, replicas that had all lost their disks never came back. With a trusted snapshot they came back, but never got the finished segments that only the signers held.

**Cause.** An emptied replica knows only the first segment, and signers offered only the last two. A replica took no blocks of a segment once the next had begun.

**Fix.** `give_back` offers today's replicas each finished segment that no f + 1 of them have, oldest first, and at the log's own pace while that grows. A replica takes them from known addresses. After a false copy it takes them only from replicas, one at a time, or a liar with old keys could spoil every copy. One lying replica can neither call such offers forth nor hold them back.

**Tests.** `a_signer_gives_an_emptied_replica_every_volume_from_the_first` and `a_signer_gives_finished_volumes_back_while_the_log_grows`. Both fail without the offers.

**Left.** A signer offers nothing from its archive. An emptied replica needs those files, or a trusted snapshot. So do emptied replicas of a federation that has [upgraded](515-an-earlier-release-began-a-rival-log.md) (a tester's XL2).

**Cost.** A signer that holds a finished segment asks each replica every 15 s what it has, and every second while the log stands still.
