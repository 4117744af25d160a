# 77. Two commands never ended

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** An amendment with a rotation had one approval, and another amendment was carried. The first was void, but `list motions` and `status` showed it as open, and `watch` did not end.
And with `follower.recovery.sources` set and the log standing still, `motion new --config` printed nothing and did not end.

**Cause.** Nothing closed the amendments of a volume that had ended. And the search for a signed snapshot, which was made for nodes, waited for each block with no limit.

**Fix.** The end of a volume closes all open amendments, so every view agrees. A command's search stops after 20 s of silence, and goes on from what it has. The command then fails as it does without sources.

**Tests.** `the_end_of_a_volume_closes_its_other_amendments_and_no_other_motion` and `a_command_that_looks_for_a_snapshot_does_not_wait_for_ever_for_a_silent_log`.

**Cost.** A change of the rules. With sources, a command takes 20 s longer than without them to say that the log stands still, or 40 s if no replica answers any more.

**Review.** A second tester reran both original cases; the command now ends after 41 s. An amendment closed its half-approved rival, which could be made anew, and a half-approved release was still carried in the next volume.
A tester of the operator's tools then found that `watch --epoch N` took any later rotation for its own, and so did not end while one was open. It now follows that epoch alone once it is active: `watch_ends_for_its_own_epoch_while_a_later_rotation_is_open`, which fails with that mend undone.
Another tester reran that case on real processes at d3fc73da, and `watch` ended.
