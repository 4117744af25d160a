# 815. A peer stayed at a replica's empty copy, beside a sound archive

**Status:** fixed before any release. No test in the project shows it.

**Found by:** an outside tester ([entry 165](../165-an-outside-check-of-rules-5.md)).

**How it showed.** All four replicas lost their data folders, and the signers had pruned. Only one replica's archive had a sound file of segment 1. The other three stayed at that segment's start, and nothing was paid for 120 s, in three runs of four. Their `/readyz` blamed the signers. A restart of the fourth brought service back in 7 s, both times that we tried it.

**Cause,** by reading. A replica chose between its archive and its own copy once, at the hello. A peer that called while the replica's replay was still in that segment was bound to the own copy. A replica with a `disk_limit_mb` never fills that, so its heads said height 0 for good.

**Fix.** Such a connection ends once a new one would be served from the archive.

**Tests.** The tester's script then held in five runs of five, played by the fix's author on a development build.

**Cost.** Readers of a finished segment may have to call again.
