# 126. One record from six clocks

**Problem.** A wait begins on the load's clock and ends on a ledger node's, and [the providers' nodes](125-a-ledger-node-at-each-provider.md) may each have a machine. Borrowed machines' clocks were up to 118 ms apart, and a payout's turn takes about 100. The check of order went by the place in one server's record, which no longer exists.

The recorder did probe the ledger's clock, five times at the end of a run. But each probe was a faucet payment, and if the probes allowed no offset it took none. So up to 11 ms of another machine's error went into each wait, and drift was ignored.

**Choice: measure, and keep the bound.** `ledger::clock` asks the other side for its time four times a second. The answer lies between our two readings, so half the round trip bounds the error, however unequal the two ways are. To that it adds 500 ppm of the time since the reading, and it takes the best of the 32 nearest. If the readings on either side contradict that one, a clock was set, and the bound covers both.

- Each provider's node moves its verdicts to the miner's clock, and the recorder moves all to the load's. A row's `error_us` is the sum of both bounds.
- `clock_error_ms` is the largest bound of any first acceptance. No wait is off by more.
- A peer on loopback whose readings all agree has our clock, and no error. So one host is measured exactly, as before.
- The miner is at no distance from anybody in our model. Placed so, each bound is a millisecond or two. If the load had read each node directly, Asia's would be 85 ms.

## The order

The recorder sorts by time, and the miner sees to it that no node's times ever fall. A best guess alone could hide an inversion that is smaller than the errors. So **the checker demands proof of order.** For each node that took a payout, the payout before it must have been taken

- earlier by that same node, which needs no clock, or
- by any node, earlier by more than both rows' errors.

Without either, P4 counts as broken. That is `check/clocks.rs`, beside the unchanged check of the record's order. So no inversion is missed while the bounds hold. With one clock the rule is the old one.

It could only invent one if a node took a payout without having been given the one before, and within the errors of that one's first acceptance. A payout is signed only after nodes have taken the one before. So between the two lie a message to another provider, which takes at least 35 ms, and the submission's 10 ms. That is far more than errors of a few milliseconds. A miner 100 ms from the nodes would make the bounds too wide, and the run would then fail and say that the clocks cannot tell.

| Option | Why not |
|---|---|
| The order of arrival at the miner | A report can queue behind a sweep's, or wait out a cut, which would invent inversions and hide them. |
| The miner numbers each verdict before it is given | Every verdict would need a trip to another machine. |
| Vector clocks among the nodes | The causes run through the signers, who carry no such clock. |
| Every node reads every other's clock | It would prove any causal order, wherever the miner is. It needs twenty more links, for a case that placing the miner avoids. |

**Each verdict arrives once.** The miner counts each node's rows, and a node reads on from that count in its own file. A node that has lost its disk says so at its start. The miner's `index` is the order of arrival, so an outside program must sort by `unix_us`.

**Tests.** A devnet runs with its six ledgers' clocks from 300 s behind to 300 s ahead. Each probe's time must lie within its bound, and the history must pass. Then the second payout is also given to another node, 1 µs before the first and 1 µs after it, and both are caught. The same at one node passes.

**What is left.** `keygen_s`, `handover_s` and the start of `sweep_s` come from the timestamps of the log's blocks, which are their leaders'. One offset moves them all to the load's clock, so they are off by as much as replicas' clocks differ. So are the columns `acceptance_ms` and `planning_ms` of `--waits`. No wait is.
