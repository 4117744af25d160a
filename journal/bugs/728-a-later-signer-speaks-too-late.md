# 728. A signer that joined after a backup spoke too late

**Status:** fixed. What no rule can save is listed under [bug 641](641-former-replicas-began-a-rival-log.md).

**Found** by the tester of the last fixes of rules 4, in five runs of five. A signer had joined, and a segment had ended. All other nodes were then killed, restored from backups of before both, and started at once. They began a rival log, an accepted withdrawal read 404, and a coin was signed for twice.

**Cause.** A signer showed its blocks only once the log no longer seemed live, which takes 2 s. Restored replicas voted after 0.9 s.

**Fix.** Every holder keeps a link to every replica at all times, and a replica for which no caught-up members vouch listens for 2 s before it votes. See [entry 155](../155-whoever-holds-offers.md).

**Tests.** `a_signer_that_no_old_disk_knows_of_is_heard_before_a_rival_log_begins` and `replicas_listen_for_two_seconds_if_no_member_has_caught_up`. Both fail without the listening and with a signer that keeps quiet while the log seems live. The tester's script showed the bug in 4 runs of 4 with rules 4, and held in 5 of 5 with the fix.

**Cost.** Each replica sends each holder 22 unsigned bytes a second. A founding, a cut and a restart of most signers take at least 2 s.
