# 125. A ledger node at each provider

**Problem.** Every signer called one stand-in ledger. So all saw each transaction at once, no call was ever refused, and a hundred signers' submissions and blocks queued at one server. On 117 machines the last member of a quorum waited 22 to 59 ms for that server, and two runs were spoilt when its machine lost processors. Bugs that need a second mempool or a full queue could not show at all.

**Choice.** With `--ledger-nodes own`, each provider has a node, `l1` to `l5`. It is the same program as the ledger, with its own chain file, mempool and record, and it judges a submission alone. The node `ledger` is the *miner*, and stands for the rest of the network. A provider's node keeps three loops toward it, in `server/uplink.rs`:

| Loop | Carries | When |
|---|---|---|
| report | the node's verdicts, and with them what they let into its mempool | at once, in batches at least 10 ms apart |
| chain | the frames of the miner's chain file, which are blocks, reorganisations and evictions, and the fee market | at once, by a long poll |
| announcements | what waits at the miner and not here | after Core's random delays |

[Entry 126](126-one-record-from-six-clocks.md) has the record and its clocks.

## Relay beside a block a second

Core announces a transaction after an exponential wait, with a mean of 2 s to an outbound peer and 5 s to an inbound one. On Bitcoin that is about a hundredth of a block. Here a block takes a second, and no one scale is true to both that ratio and the signers' timers.

| Option | Why not |
|---|---|
| Core's delays on every leg | The planner keeps 8 MvB unsettled, and they take 9 s to settle. Another 2 s to reach the miner would allow 0.73 MvB a second, so 28.3 MvB would take 39 s, by arithmetic. The benchmark would measure two blocks of delay, which Bitcoin does not have. |
| All delays shrunk 600 times | They would be 3 and 8 ms, and the mempools one again. Signers' timers run on real seconds. |
| **The way to the miner on the chain's scale, and the way to other mempools on the signers'** | Chosen. On the chain's scale the delay is 3 ms, less than the batching, so there is none. Blocks have none either, and the miner is at no distance from anybody. |

A node hears at random times with a mean gap of 5 s, and then takes what left its first node an exponential time ago, with a mean of 2 s. That is one hop out and one hop in. It keeps parents before children, and takes a parent that pays too little together with its child.

**So with a block a second, a node mostly learns of another's transaction from a block.** That is within a second if the miner has room, and later in a sweep that keeps it busy. To see relay alone, set a longer `block_interval_ms`.
Core's limit of 14 announcements a second is left out. A block a second holds 105 full sweeps, so it would stop the sweep, where on Bitcoin it allows 80 blocks' worth in each block's time.

## Threads and the queue

A request takes one of 16 threads, or one of 64 places before them, or gets HTTP 503. A batch is one request, and a request runs although its caller has left. A submission holds its thread for `--ledger-call-ms`, and is judged at the end of that time, so that a wait includes it. A node thus takes at most 1,600 submissions a second.

- **A repeat takes as long as the first.** Core's `BroadcastTransaction` skips validation for a transaction that it holds, so this is harsher than Core: 33 members who submit one payout at once are answered after 10, 20 and 30 ms. The option is defined for each submission, and we kept to that.
- **`waitfornewblock` gives its thread back.** In Core it keeps it. But one node here stands for those of 20 to 33 members, whose long polls would take all 16 threads for good. That is also a finding: **more than about a dozen signers cannot share one real node with Core's defaults** (by reading).
- **Signatures are verified once,** by the node that a transaction is submitted to. The miner and the other nodes take its word. A real node verifies every sweep, under the lock that payouts need, which is kinder here. Six verifications of 500,000 inputs would take about 150 s of the processors that a run on one host shares with the signers.

## A lost provider

Its node is lost with it. Its own signers still reach it, and it goes on judging at its old tip. What only it has reaches nobody, so another member must sign that sweep again, or submit that payout to another node.

A verdict and its transaction travel in one request. If the provider returns, the record gets the verdicts with their true times, and the miner is offered whatever still waits. If it never returns, both are gone, and a wait ends at the next node's acceptance, which is later. The benchmark then names the node in `unheard_ledger_nodes`, since the checker cannot judge what never left it.

**One figure is flattered.** A wait ends at the first acceptance, even at a node that has just been cut off, and so does a coin's part of `sweep_s`. That concerns only what was under way at the moment of the loss. `mined_p99_blocks` and `handover_s` show the true delay.

## Other designs

| Option | Why not |
|---|---|
| Five views of one mempool in one process, as proxies | A verdict would need a trip to that process, which is the bottleneck that we set out to remove. |
| A mesh of peers, with forks | The chain must stay one, for the checker and for the limit of 28 s. Tests make forks with `invalidateblock`, which every node repeats. |
| Verdicts and transactions kept in memory until sent | A long cut has no bound, and a kill would lose verdicts that were answered. The record's file is the queue instead. |
