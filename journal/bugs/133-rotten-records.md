# 133. A signer never fetched a rotten record again

**Status:** fixed

**Found by:** the second reading of the promises (R3).

**How it showed.** By reading. After one flipped bit a signer could give back no block of that batch, nor any later one of its volume, and nothing told its operator. A cut is made from these records.

**Cause.** Gaps were found from the names of the segments, and never from their contents.

**Fix.** A signer reads its records slowly in the background: after its start, in each new volume, every six hours, and when a reader meets a hole. It fetches each hole into a segment of its own, and checks that against the block after it.

**Test.** `a_rotten_batch_is_fetched_again_and_the_anchor_outlasts_that`.

**Cost.** A segment of 16 MiB is read every 2 s during a check.
