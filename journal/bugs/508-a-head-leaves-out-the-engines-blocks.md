# 508. A restarted replica's head can leave out a block that only its engine holds

**Status:** fixed for blocks that the disk proves final. The rest is [bug 640](640-a-voter-without-the-certificate.md).

**Found** by a whole run of CI, while other tests of ours shared its processors and disk. It may be the first failure of [bug 445](445-two-fork-tests-failed-on-a-busy-host.md) again.

**`old_disks_wait_for_the_last_replica_if_the_members_come_from_images` saw two blocks confirmed at position 12.** All members had lost their disks, and three replicas had gone back to old ones. Those rightly waited for the fourth. They voted 50 ms after its start, went on from block 11, and made another block 12. The fourth had archived the test's entry, but had been killed before it archived block 12. We do not know whether its engine held that block. If it did not, no node did, and the test demands too much. If it did, a confirmed block was lost that a node still held.

**`a_confirmed_entry_outlives_those_disks_although_one_member_never_had_it`** failed in the same run as in bug 445: all replicas voted from block 10, and then halted at a fork at block 11. There an engine did hold the block.

**Cause.** A replica tells its head from its log, as soon as its port is open. Its engine's store delivers later blocks a moment afterwards, and its journal of votes only once it votes.

**Tried.** [Counting a returning replica only after a second](508-a-second-to-settle.patch), so that its store could deliver. The first test still saw two blocks in 6 of 96 runs on a starved host. A block is served once the journal has its certificate, and the store gets that later.

**Fix.** At its start a replica gives the journal's certificates to the store, and the store's final blocks to the log. It answers no request for its head until then. That takes its own disk only, so a restart of all nodes cannot deadlock on it. See [entry 110](../110-a-replica-speaks-for-its-whole-disk.md).

**Tests.** `old_disks_go_on_from_blocks_that_only_the_last_replicas_engine_holds` and `…_journal_proves` put back an earlier log, and the second an earlier store too. Without the fix a confirmed block is replaced in both, and both fail if only the store is read.

`old_disks_wait_for_the_last_replica_if_the_members_come_from_images` had been eased to wait until replica 0 had archived all that was confirmed. It now kills that replica as soon as it has served those blocks. Its first form could demand a block that no disk held. So replica 0 now has a part in every quorum, and cannot read from the others, which would fill only its memory.

**Cost.** A restarted replica tells no head, and so is no reader's source, until its engine has flushed the disk and opened its files. The journal is read twice. A replica that was waived now brings its last unconfirmed block back more often, and must then be emptied.
