# 493. A sponsor hung behind one slow call or sync, and said that it was ready

**Status:** fixed.

**Found** by an outside tester (Y4). One answer came at a byte in five seconds, or syncs hung. The payout was unmined after 24 blocks.

**Cause.** One thread called the node, saved the wallet and set readiness. The client limited only silence.

**Fix.** An answer must keep up a least rate. The wallet is saved on another thread. Readiness lapses after 30 s without a round.

**Test.** `an_answer_that_only_trickles_times_out`. The saver and the lapse have no test in the project.

**Cost.** A long answer at under 1,000 bytes a second fails.
