# 360. `may-leave` let the last archive go

**Status:** fixed

**Found by:** an outside tester (O4), at `3033b191`.

**How it showed.** Replicas archived and pruned, and were then replaced two at a time. `may-leave` said yes to all four, and segment 0 was then on no disk. The verdict was healthy.

**Cause.** The census counted a pruned segment as kept, and a newcomer called it pruned on the others' word. So the claim outlived everyone who had the file.

**Fix.** Each replica reports what its own archive holds now (`replica/src/inventory.rs`), and only copies count. The alarm `history_at_risk` names segments that no more than f replicas hold. By reading, a former signer could also leave with the last copy, so it waits while that alarm stands. See [entry 100](../100-proof-of-a-copy.md).

**Tests.** `a_former_signer_may_not_leave_until_a_volume_that_the_replicas_lost_is_archived`, `a_removed_replica_may_not_leave_while_todays_have_only_pruned_a_volume`, `a_replica_vouches_for_a_pruned_volume_only_while_its_file_is_there_and_sound`, and the tables in `census.rs`.

**Cost.** A leaver waits until its archive has been copied. f + 1 replicas must keep all of theirs within reach, and each reads its archive once, and again every 30 days.
