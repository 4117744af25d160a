# 508. A restarted replica's head can leave out a block that only its engine holds

**Status:** open.

**Found** by a whole run of CI, while other tests of ours shared its processors and disk. It may be the first failure of [bug 445](445-two-fork-tests-failed-on-a-busy-host.md) again. Neither test has been changed, and the causes are inferred.

**`old_disks_wait_for_the_last_replica_if_the_members_come_from_images` saw two blocks confirmed at position 12.** All members had lost their disks, and three replicas had gone back to old ones. Those rightly waited for the fourth. They voted 50 ms after its start, went on from block 11, and made another block 12. The fourth had archived the test's entry, but had been killed before it archived block 12. We do not know whether its engine held that block. If it did not, no node did, and the test demands too much. If it did, a confirmed block was lost that a node still held.

**`a_confirmed_entry_outlives_those_disks_although_one_member_never_had_it`** failed in the same run as in bug 445: all replicas voted from block 10, and then halted at a fork at block 11. There an engine did hold the block.

**Cause.** A replica tells its head from its log, as soon as its port is open. Its engine's store delivers later blocks a moment afterwards, and its journal of votes only once it votes.

**Fix to try.** Tell no head until the store has delivered all that it has, and show the journal's newest certificate too.

**Tests.** None shows it on demand.

**Cost.** Nothing yet.
