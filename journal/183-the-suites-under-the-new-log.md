# 183. The log's suites under the standing leader

Each failure that we saw on real processes, and its cause.

| Test | Seen | Cause |
|---|---|---|
| `a_reader_catches_up_with_a_log_that_grows_on_slow_disks` | once in a whole run, and then in 9 of 54 alone | The test. One sync now serves about three blocks, so the two that it waits for were often there already, and a fair `select!` then chose between two things that were both true. It now asks first whether the reader is caught up, and passed 40 of 40. |
| `a_liar_that_withholds_a_block_does_not_stop_the_log` | once, before the change was merged | A new module was called `voting`, and these tests count that word in the logs. It is `ordering` now. |
| `one_vote_replaces_an_operator_and_its_replica_and_another_changes_the_fee` | once in CI | The product is slow to link two replicas ([bug 841](bugs/841-replicas-turn-each-other-away.md)), and the test did not wait for that. It now does. The product is not mended. |

Two tests of cuts expected a replica that had run through the cut to wait for a missing signer. It [no longer does](180-a-release-votes-only-under-its-rules.md). The one from rules 5 to the next release now demands that it votes with no waiver.

The tests of upgrades [with old engines' files, and in mid-handover](180-a-release-votes-only-under-its-rules.md) passed 12 of 12: seven times from rules 4, twice from rules 3, and three times from rules 2. Those of epochs and links passed 30 of 30, and that of a pruned segment 12 of 12. All but the first two were seen to fail without their fixes.

## A second reading of coins in pages

Someone who wrote none of [entries 190 to 192](191-coins-in-pages.md) read their code, and ran nothing. It found no fault.

- A restored set has the same shelves as a running one, also after joins at either end, since a shelf's bound is always its page's first item or the least of all.
- A set and a remembered block of rules 4 decode as they are, and the conversion adds only the empty list of shares. The rehearsal and an audit's progress carry pages of any length, and no new page exceeds what a node will fetch.
- The two rewritten rules for relief give the same answers as before.
- `hand_over_many_coins` allows ten blocks of sweeps where it allowed eight, which is exactly the wider window at its block intervals. The follower's tests of pages demand what they did.
- The bound of `after_a_provider_is_lost_in_mid_sweep_sessions_go_on_at_full_size` was widened once after it was written, to 133 sessions. That still lies between the 116 with the change and the 150 without.

One risk is new, and entry 191 names it: under load, a wiped node now races its source for pages that change. No test plays that.
