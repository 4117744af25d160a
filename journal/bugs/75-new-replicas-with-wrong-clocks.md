# 75. `motion check` passed new replicas whose clocks were wrong

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** Two new replicas had clocks that were 60 s off. The check said "4 of 4 are ready". After the vote the new volume got no block, and withdrawals got 503.

**Cause.** A spare judges no proposals, so its clock does not matter until a volume lists it. Nothing that it said of itself showed its clock.

**Fix.** A replica's signed health tells its time. The check asks each replica of the amendment, and today's replicas, and wants its clock within `max_clock_skew_ms` of those of f + 1 of today's, of which one is honest (`follower/src/replica/clocks.rs`). A newcomer that fails this fails the check. One of today's is named in a warning, and does not count toward the quorum.

Two clocks that both pass can still be twice the skew apart. So the check also wants a quorum of the amendment's ready replicas whose clocks are all within the skew of one another (`check_together` in `operator/src/motion/preflight.rs`).

The command's own clock only times the calls. Each call's duration counts in the replica's favour, so a slow link or a busy host cannot fail a right clock.

**Tests.** `a_new_replica_whose_clock_is_wrong_fails_the_check`, and `replicas_whose_clocks_are_wrong_in_opposite_ways_fail_the_check`.

**Cost.** A replica's health has the new field `clock_ms`. For each replica the check calls all of today's once more. An error of little more than a second can pass, the more so over slow links, and so can a clock that goes wrong after the check. A spare's `/readyz` still says nothing of its clock.

**What failed.** Nothing else was tried. The log's time would be a poor standard, since a spare that lags looks like one whose clock is ahead.

**Review.** A second tester reran the original case, and errors of 3 s either way, which all fail the check. But as of cd4a5b2 newcomers were not compared with one another: four, of which two were 0.9 s ahead and two 0.9 s behind, passed, and the log stopped. The existing tests are unchanged but for a helper's visibility.
That is mended, and the check now fails in the tester's case.
A third tester tried four newcomers at c616a4d5, two 0.55 s ahead and two 0.55 s behind. The check failed rightly, and named each pair.
