# 728. A signer that joined after a backup can speak too late

**Status:** open.

**Found** by the tester of the last fixes, in five runs of five, before and after them. A signer had joined, and a segment had ended. All other nodes were then killed, restored from backups of before both, and started at once. They began a rival log, and accepted withdrawals were lost. It held without the segment's end, and if they stayed down for 8 s.

**Cause.** By reading, a signer shows its blocks only once the log no longer seems live, and the restored replicas have voted by then. [SECURITY.md](../../SECURITY.md#one-history) exempts a block that only a later committee holds.

**Fix to try.** Let signers remind former replicas at all times, as later replicas do since [bug 641](641-former-replicas-began-a-rival-log.md). There was no time for it.

**Tests.** None.

**Cost.** Nothing yet.
