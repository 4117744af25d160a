# 183. The log's suites under the standing leader

Each failure that we saw on real processes, and its cause.

| Test | Seen | Cause |
|---|---|---|
| `a_reader_catches_up_with_a_log_that_grows_on_slow_disks` | once in a whole run, and then in 9 of 54 alone | The test. One sync now serves about three blocks, so the two that it waits for were often there already, and a fair `select!` then chose between two things that were both true. It now asks first whether the reader is caught up, and passed 40 of 40. |
| `a_liar_that_withholds_a_block_does_not_stop_the_log` | once, before the change was merged | A new module was called `voting`, and these tests count that word in the logs. It is `ordering` now. |

Two tests of cuts expected a replica that had run through the cut to wait for a missing signer. It [no longer does](180-a-release-votes-only-under-its-rules.md). The one from rules 5 to the next release now demands that it votes with no waiver.
