# One pure state machine, cloned after every block

**Problem.** A handover has two committees alive at once, and P1 says that they may never both spend a coin. The bridges
that we studied let a coordinator choose transactions and have signers validate them, and their worst bugs are a
validation that missed a case. We wanted nothing to validate.

**Decision.** `federation::State::apply` takes a block of the log and fixes every key, balance and transaction. A signer
signs the transactions in its own copy of `vault().flights()`, and nothing else. P1 then rests on two assertions, in
`Vault::take` and `Vault::launch`.

The options below were weighed on paper. Only the chosen ones were built.

## How duties see the state

| Option | For | Against |
|---|---|---|
| A lock around one mutable state | simplest | a snapshot of 2 million accounts, or a slow API read, holds up the next payout |
| Events only, each duty keeping its own view | no sharing | every view must be rebuilt after a restart, which is a second implementation to get wrong |
| **Persistent collections, one `Arc<State>` per block** | duties compare what is with what should be, so a restart or a lost message needs no special case; a snapshot is a clone that another thread encodes | each write copies a path in a tree |

The accounts are the exception that needed care. A tree of 2 million accounts would not fit the memory that we allow a
signer, so the opening accounts' keys lie in one sorted array that every clone shares, and only their balances are in a
persistent vector. Snapshots leave the keys out.

## A report is a member's whole view

The design has members vote on one block at a time. That needs an answer for a lost vote, an overtaken one, a changed
mind after a reorganisation, and a vote that a stranger copies from the public log. Instead a report restates all of the
member's unsettled votes and replaces its last one, and it names a log position that must grow. The state holds one
report per member. The same entry is the heartbeat, and says how far the member's ledger has taken the payouts, which is
what bounds the backlog: settlement comes too late for that, an hour on Bitcoin.

Chunks are taken only once a threshold has named their digest. Taking them with the first vote would save one round of
the log on each block that has deposits, but one liar could then park 32 blocks of junk in every node's memory.

## Where we left the design

- **Waiting for coins in flight.** The design refuses a request that the free coins cannot fund. In a small vault one
  payout ties up the only large coin for a few seconds, and a refusal is final. So if the coins in flight would cover the
  request, it is left undecided (503) until it is `liquidity_patience_ms` old, and refused only then. It is not accepted
  meanwhile, so acceptance still reserves settled coins only.
- **An expired request causes no event.** The state forgets a decision when its id expires, so it cannot tell "too late"
  from "accepted long ago". Only a gateway with the whole history says `expired`.
- **The founding ceremony has no deadline** until a threshold has dealt, and starts again if it aborts. Separate
  organisations do not start their machines within ten seconds, and there is no older committee to vote for a retry.
- **A member that has complained falsely is not heard again.** Each complaint that is judged then uses up a dealer or its
  author, which bounds the curve arithmetic that a liar can make every node do.
