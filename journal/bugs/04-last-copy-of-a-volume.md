# 04. Following the runbook lost finished volumes for good

**Status:** fixed

**Found by:** an independent tester of the log, at `d894cfd`.

**How it showed.** Four replicas got new disks one at a time, each once the last said `ready`. With a bookmark that took 3 to 6 s, long before the finished volumes were copied, so no copy was left.
`log prune` on such a replica gave up a volume that nobody had archived. `may-leave` let a removed replica go as soon as the next volume had one block.

**Cause.** Readiness and `may-leave` did not look at history. `prune` took "I have no block of it yet" for "the others have pruned it".

**Fix.** Each replica signs, with the asker's challenge, which finished volumes are whole on its disk and which it has pruned. All three ask for that, in `follower/src/replica/copies.rs`.
A replica is ready once it has each volume, or f + 1 others have pruned it, or all the others lack it too. Without the archive, `prune` needs the same f + 1. A removed replica may go once all but f of today's have or have
pruned each volume up to its last. Silence counts for nothing.

**Tests.** `a_new_disk_is_not_ready_and_prunes_nothing_while_the_only_copy_is_out_of_reach`, `a_removed_replica_may_not_leave_with_the_last_copy_of_a_volume`, and the two in `copies.rs`.
With the fix switched off, the first failed and the second waited in vain. On the original case each of the four rebuilt replicas was ready after about 39 s, with both volumes, and the audit passed; with `prune` in between too.

**Cost.** A rebuilt replica votes as early as before, but is ready only when its copy is done. If a volume was pruned by at most f of today's replicas, one silent or lying replica keeps a new one unready until it is pruned there with the archive in reach.
The health request of the wire protocol has a challenge, and its answer a signature. `/v1/replicas` has a list `leaving`. After the first amendment, a gateway makes one more call a second to each replica, whose cost is unmeasured.

**What failed.** A trial asked only for heads, and was ready if no replica that answered had the volume. It took a silent replica for an empty one, and left `prune` and `may-leave` as they were.

**Review.** By reading, no f liars can make a replica ready, prune or leave too early, and a replica votes only once it has the current volume from its first block. They can only make it wait, and `prune` with the archive ends that wait without their help.
Two waits had no remedy in the runbook's steps. Rebuilt replicas that nobody prunes stop vouching for the pruned volumes, so the third of four stays unready with no liar at all. And a volume that is lost everywhere holds up `may-leave` for ever,
and readiness too beside one silent or lying replica. The runbook now covers both; neither was run. The first has since shown on real processes, and is [bug 53](53-a-rebuilt-replica-is-never-ready.md). The older tests changed only for the new signatures of `prune` and `archive`.
