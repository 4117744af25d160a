# 625. A missing cut's file is blamed on the replicas, or on pruning

**Status:** open

**Found by:** a tester of the fixes (XG4).

**How it showed.** A cut's dropped blocks passed a segment's end, and the same replicas took the cut. An audit without the cut's file says only that the bulletin does not answer or stands still. A gateway's `/readyz` says that the segment's file in the archive will do, though it needs the cut's file.

**Cause.** By reading, the audit's `read_live` gives up before it asks the members, and the follower's `lack.rs` knows of no cut.

**Fix.** None yet. Both should ask the members for their term. Until then, put the cut's file beside the genesis file.

**Test.** None.

**Cost.** The reader stops, and gives the wrong reason.
