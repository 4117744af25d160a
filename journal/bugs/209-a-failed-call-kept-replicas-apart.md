# 209. With long timeouts, one failed call kept two replicas apart

**Fixed.** `reads_go_on_between_blocks_that_are_twenty_seconds_apart` failed once in CI, and in 1 of 90 runs.

**Cause.** After a call to a peer, a replica neither called it nor took its calls for one view timeout or more. That is 22 s in this test, and the first call often comes before the peer listens.
In the run that we caught, two of six links were missing, and the highest votes were 2, 1, 1 and 2 beside a log of height 1. So a proposal had reached one voter only, and no three replicas could vouch for the present until the next block.

**Fix.** The pause is at most the 2 s that a handshake may take. Both presets were below that already.

**Test.** `a_failed_call_is_made_again_however_long_the_timeouts_are` fails without the fix. The test that showed the bug is unchanged.
