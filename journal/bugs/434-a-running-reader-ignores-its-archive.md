# 434. A running node never looks in its archive again

**Status:** open.

**Found** by a tester, as TC3.

**How it showed.** A signer, a replica, a gateway and a sponsor were paused or cut off while the others archived and pruned their segment. None was ready 80 s after the network had healed, although their archive had the file. A restart mended all four.

**Cause.** `follower::Reader` chooses between the archive and the replicas once, when it opens a segment.

**Fix to try.** None has been built. A reader should try every source for as long as it waits. Merely looking for the file again is not safe: storage that hangs under the archive would then stop every node whose log pauses.

**Test.** `known_bug_434_a_waiting_reader_takes_a_volume_that_has_reached_its_archive`.

**Not landed.** [A draft](434-readers-and-the-audit.patch) reads the archive on a thread of its own, and also addresses W8, O1 and part of W10. It has never been compiled.

**Cost.** Nothing yet.
