# 78. Lost peers and hopeless views

**[One standing leader](135-one-standing-leader.md) has since won,** and has its own rule for a hopeless term. The patch stays as a losing design, and no longer applies.

**The log no longer waits seconds on lost peers. Its usual gap at a provider's loss is no shorter, so 800 ms is still missed.** [Entry 70](70-a-lost-leader.md) has the problem.

## The long stops

[Bug 265](bugs/265-the-log-waited-on-lost-peers.md) has the cause, which we found in the library's source. We built only the last of these cures.

| Cure | Judgement |
|---|---|
| A shorter timeout for a fetch | A large block would never cross a thin link. |
| Asking all peers at once | It multiplies the bytes, and the library would blame the wrong peer for junk. |
| Passing a block on to replicas that have not voted | Far replicas always vote late, so they would get many copies. It brings no missing certificate. |
| Giving up an overdue request, and avoiding that peer until it is heard | It covers blocks and certificates, whether or not the leader lives, and adds no kind of message. |

Our first test passed without the fix. With no history the library soon draws a living peer, and then stays with it. So the test now loses the peer that has served every block.
It failed three times of three without the fix, and passed twelve of twelve with it. It stages the fetch, and not a whole log that stops.

## Giving up hopeless views: built, and left out

[The patch](78-hopeless-views.patch) applies to `d172273e`. Across regions, each replica sends a heartbeat of one byte every 20 ms, unless the federation is idle. A replica gives up a view at once if its leader has been silent for 100 ms,
if too few are left for a quorum, or if its own early block has lost its parent. Who leads does not change, so the elector stays pure and no ban is excused.

These pairs ran side by side on seven cores of a busy host, with `--signers 5 --coins 3000 --depositors 3000 --network providers --fault lose-provider --burst 300 --seed 6415`. All were correct, and refused nothing.

| Log | p99 wait in the worst 5 s, ms | Longest gap between blocks, ms |
|---|---|---|
| The fix alone | 1,162; 1,202; 794; 868; 1,009 | 754; 934; 833; 871; 867 |
| With the patch | 1,193; 835; 1,058; 875; 1,094 | 864; 864; 862; 816; 787 |

**They show no gain.** We had expected a gap of about 400 ms. The longest gap may be the one at the provider's return, which the patch does not touch, but we did not trace that. We did not run 100 signers.
On thin links a replica received 4.26 bytes for each of the log's, in one run with the fix and the patch, against an earlier 4.08 with neither.
With both, the log's 121 tests and the follower's 112 passed once.

## Stand-ins stay out

By the delays alone, without the west, blocks alternate between 190 and 305 ms apart, even if the dead leader's view is given up at once. Only taking its turns away saves those 115 ms.
That needs an elector that changes its mind, which the library forbids. Certificates cannot guide one, since replicas hold different ones for the same view.
Entry 70's patch also has to excuse a leader that equivocates. One quiet pair of runs, which had a third turn as well, does not justify that.

Next we would time the loss and the return apart, with 100 signers on a quiet host.
