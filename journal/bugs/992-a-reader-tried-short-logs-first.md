# 992. A reader tried short logs first

**Status:** fixed.

**Found** when `a_confirmed_entry_outlives_the_disks_of_all_replicas_that_had_it` failed on a busy host, and then in 2 of 96 more runs. Three replicas come back from old disks there, and are told to ignore the members. One halted at a fork. By the logs, its engine was on the false branch while its log still ended near its old disk's last block, so it took the true blocks from a member. To halt is right then, and nothing false was confirmed. But it should have had the fourth replica's log by that time.

**Cause.** A reader that left its source took the nearest replica that had any further block. Each short log that stood still cost it one or two seconds.

**Fix.** Of logs that stand still it takes the longest, unless it has just left that replica.

**Tests.** `of_logs_that_stand_still_the_longest_is_read_unless_its_replica_has_just_failed`. The test of the fork is unchanged, and then passed 192 of 192 runs under the same load.

**Cost.** A reader's first source is whoever answers first, which can still cost a replica a second. So that test can still meet the race, if the members return within it.
