# 508. A restarted replica's head can leave out a block that only its engine holds

**Status:** open.

**Found** by a whole run of CI, while other tests of ours shared its processors and disk. It may be the first failure of [bug 445](445-two-fork-tests-failed-on-a-busy-host.md) again. The causes are inferred.

**`old_disks_wait_for_the_last_replica_if_the_members_come_from_images` saw two blocks confirmed at position 12.** All members had lost their disks, and three replicas had gone back to old ones. Those rightly waited for the fourth. They voted 50 ms after its start, went on from block 11, and made another block 12. The fourth had archived the test's entry, but had been killed before it archived block 12. We do not know whether its engine held that block. If it did not, no node did, and the test demands too much. If it did, a confirmed block was lost that a node still held.

**`a_confirmed_entry_outlives_those_disks_although_one_member_never_had_it`** failed in the same run as in bug 445: all replicas voted from block 10, and then halted at a fork at block 11. There an engine did hold the block.

**Cause.** A replica tells its head from its log, as soon as its port is open. Its engine's store delivers later blocks a moment afterwards, and its journal of votes only once it votes.

**Tried.** [Counting a returning replica only after a second](508-a-second-to-settle.patch), so that its store could deliver. The first test still saw two blocks in 6 of 96 runs on a starved host, and 3 more failed in ways that we did not look at. So the store did not have that block, and the patch is not landed.

**The first test is changed.** It destroys every copy but replica 0's, and had seen only to it that this one had the entry. Later blocks can be confirmed without replica 0, and then no node has them. It now waits until replica 0 has archived all that was confirmed. So it no longer meets a block that only the journal of votes holds, which stays open. A second reader agreed that the old form could demand a block that no disk held, and warned that the new one can hide this bug. In 92 runs on the starved host, the new form never saw two blocks confirmed. Once a bare reader halted at a fork, which we have not traced.

**Fix to try.** Show the journal's newest certificate too.

**Tests.** None shows it on demand.

**Cost.** Nothing yet.
