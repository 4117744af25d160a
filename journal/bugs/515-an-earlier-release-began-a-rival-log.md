# 515. After an upgrade, emptied replicas ran the earlier release, and began a rival log

**Status:** fixed.

**Found** by a tester of the operator's tools, as TO21. On a federation that was founded under rules 3, all replicas were restored with no trusted snapshot, and started before the signers. They founded a new log. With three signers restored too, a paid withdrawal was unknown, and the client proved a new key. Images from before the upgrade brought bug 136 back in the same way.

**Cause.** A replica that knows only segments of earlier rules hands over to that release, which voted by its own rule for a start. So [the new rule](../98-silence-is-no-answer.md) held only for federations that were founded under rules 4, which are none.

**Fix.** Such a replica gives the earlier release a key that no segment lists, by overriding `key_file` and `passphrase_file`, unless f + 1 replicas say that the log grows under those rules. As a spare, that release still copies and replays blocks, and hands over where its rules end. This one then puts the operator's own variables back.

[Our first fix](515-no-links-to-peers.patch) kept the key, and took away the links to the peers that the replica knew of. Signers could then still give it blocks. But a tester (XL3) had it learn of a later replica that was started as the earlier release, and that one gathered the votes for a rival log.

**Test.** `replicas_that_are_emptied_after_an_upgrade_begin_no_rival_log`, from each release.

**Left.** No new release can guard a machine that starts the earlier one as its `custody`.

**Cost.** If all replicas lose their disks after an upgrade, they need a trusted snapshot from after it, since a spare of rules 3 takes no blocks from signers. A replica that is started as rules 4 before the vote, while the log stands still, has no vote until it is started as `custody-rules-3`.
