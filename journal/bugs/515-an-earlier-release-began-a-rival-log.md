# 515. After an upgrade, emptied replicas ran the earlier release, and began a rival log

**Status:** fixed.

**Found** by a tester of the operator's tools, as TO21. On a federation that was founded under rules 3, all replicas were restored with no trusted snapshot, and started before the signers. They founded a new log. With three signers restored too, a paid withdrawal was unknown, and the client proved a new key. Images from before the upgrade brought bug 136 back in the same way.

**Cause.** A replica that knows only segments of earlier rules hands over to that release, which voted by its own rule for a start. So [the new rule](../98-silence-is-no-answer.md) held only for federations that were founded under rules 4, which are none.

**Fix.** Such a replica gives the earlier release no links to its peers, by overriding `peer_listen` and `peers`, unless f + 1 replicas say that the log grows under those rules. That release still copies and replays blocks, and hands over where its rules end. This one then puts the operator's own variables back.

To close only the port would not do: one replica that was started as the earlier release could gather the others' votes.

**Test.** `replicas_that_are_emptied_after_an_upgrade_begin_no_rival_log`, from each release.

**Left.** No new release can guard a machine that starts the earlier one as its `custody`.

**Cost.** A replica that is started as rules 4 before the vote, while the log stands still, has no vote until it is started as `custody-rules-3`.
