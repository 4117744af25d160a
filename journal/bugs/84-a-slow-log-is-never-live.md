# 84. On very slow disks the log grows, but no node can use it

**Status:** fixed

**Found by:** two independent testers of the log.

**How it showed.** One replica of four was dead, and each sync of another took 300 ms longer. A block came every 2 to 3 s, but for the 150 s that were watched no withdrawal was accepted, no signer was ready and nothing settled.
The alarms said that too few replicas were left for the log to grow. It was the same if every running replica's syncs took 160 ms longer. No data was lost.

**Cause.** A replica's head was `live` only if its newest block was under two seconds old, and its engine had seen one become final within two seconds. A block takes about 17 syncs from its timestamp to finality, so on such disks it was too old when it became final.
A reader is caught up only on the word of `f + 1` live replicas. The engine's timeouts grow on a slow cluster, but these limits did not.

**Fix.** Both are now one limit: four times the quickest of the last `2f + 1` final views, and at least 2 s (`bulletin/src/replica/pulse.rs`). A view is timed by the replica's steady clock, from the end of the view before.
So no timestamp and no wrong clock moves the limit. Nor does an outage, or a leader that drags out its own views, since an honest leader's view is among those. One quick view restores the 2 s.

**Tests.** `a_reader_catches_up_with_a_log_that_grows_on_slow_disks` was the expected failure, and now also demands that the reader notices a standstill. The tests in `pulse.rs` play the leader that steers and the outage.
We ran the first case again on real processes. The old build accepted nothing. The new one was ready 40 s after the disk turned slow, of which the timeouts took 24 s to grow. It then stayed ready for the 130 s that we watched, and accepted each withdrawal in 4 to 5 s.
With 160 ms on all three disks that took 3 to 4 s, and with 500 ms 9 to 12 s. Each time that the engine tries shorter timeouts again, the nodes can be unready for a second or two.

**Cost.** Where views take over half a second, a replica that is cut off, hangs, or has a clock that is some seconds ahead stays live for four views, and a reader can call itself caught up for 2 s more. Whoever can delay an honest replica's links at will can bring that about for this replica.
For that long it can count toward the margin, unless its links are cut, which [it tells within two seconds](72-a-cut-link-between-replicas.md). A signer may act on a state that old.
Reads and commands are not affected, since they prove the present by votes, with no clock (bugs [18](18-the-past-as-the-present.md) and [56](56-commands-took-the-past-for-the-present.md)). The thieves of [bug 47](47-former-replicas-keys.md) could always sign `live` as they liked.

**What failed.** A fixed limit of 16 s cures the stall too, but has that cost on every healthy cluster. We did not build a limit that follows the blocks' age by their timestamps, which a replica's own wrong clock would raise.

**The rest.** The limit was at first capped at 16 s, since it was also the time for which the past could pass for the present. Now no answer rests on it, so the cap is gone. Nor does a node need `live` at all: the signed heads of any `n − f` replicas do instead, and a
[poll](../45-members-confirm.md) needs no new block. `reads_go_on_between_blocks_that_are_twenty_seconds_apart` shows it. While a member is down, a read still waits for any block that replicas have voted for, and may have to be repeated if that takes over 3 s.

**Review.** A tester found that one replica on a slow disk raised its own limit beside a quick log, and so counted toward the margin. A view now counts only if the log is not yet 32 views beyond it. [The longer notes](notes.md#bug-84) have the test and the runs.
