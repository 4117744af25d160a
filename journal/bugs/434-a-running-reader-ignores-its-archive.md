# 434. A running node never looked in its archive again

**Status:** fixed.

**Found** by a tester, as TC3.

**How it showed.** A signer, a replica, a gateway and a sponsor were paused or cut off while the others archived and pruned their segment. None was ready 80 s after the network had healed, although their archive had the file. A restart mended all four.

**Cause.** `follower::Reader` chose between the archive and the replicas once, when it opened a segment.

**Fix.** A thread of its own looks for the file each second, and the reader takes each block from whichever source has it ([entry 106](../106-readers-try-every-source.md)).

**Tests.** `a_waiting_reader_takes_a_volume_that_has_reached_its_archive`.

**Cost.** One thread for each reader.
