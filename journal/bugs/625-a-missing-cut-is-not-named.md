# 625. A missing cut's file is blamed on the replicas, or on pruning

**Status:** fixed

**Found by:** a tester of the fixes (XG4).

**How it showed.** A cut's dropped blocks passed a segment's end, and the same replicas took the cut. An audit without the cut's file says only that the bulletin does not answer or stands still. A gateway's `/readyz` says that the segment's file in the archive will do, though it needs the cut's file.

**Cause.** Only nodes asked the replicas for their term, and only in their own newest segment, which the replicas disown once a cut has dropped it. The audit and `lack.rs` did not ask.

**Fix.** `Federation::missed_cut` asks in the three newest segments. A reader that gets no further names the cut first, and then its other reason, since a replica may lie. Replicas that are gone, or have pruned those segments, cannot say. An audit then names a cut as a possible cause.

**Test.** `a_reader_that_lacks_a_cuts_file_is_told_so`.

**Cost.** Beside a replica that hangs, the message comes up to 5 s later.
