# One pure state machine decides every transaction

## The problem

A handover has two committees alive at once, and P1 says that they may never both spend a coin. The bridges that we studied let a
coordinator choose transactions and have signers validate them, and their worst bugs are a validation that missed a case. We wanted nothing
to validate.

## The choice

`federation::State::apply` takes a block of the log and fixes every key, balance and transaction (`f5c8857`). A signer signs the
transactions in its own copy of `vault().flights()`, and nothing else. P1 then rests on two assertions, in `Vault::take` and
`Vault::launch`.

We weighed the options below on paper, and built only the chosen ones.

## How the signer's duties see the state

| Option | For | Against |
|---|---|---|
| A lock around one mutable state | simplest | a snapshot of 2 million accounts, or a slow API read, holds up the next payout |
| Events only, each duty keeping its own view | no sharing | every view must be rebuilt after a restart, which is a second implementation to get wrong |
| **Persistent collections, one `Arc<State>` per block** | duties compare what is with what should be, so a restart or a lost message needs no special case; a snapshot is a clone that another thread encodes | each write copies a path in a tree |

The accounts needed care. In our prototype a hash map of 2 million accounts took 172 MB, and 258 while it grew, where a flat table took 80.
So the opening accounts lie in one sorted array that every clone shares, and snapshots leave their keys out. Their balances were at first a
persistent vector, which [proved too slow](24-cost-of-a-request.md). Only the balances that have changed are now kept apart, in a B-tree.

## A report is a member's whole view

Our first design had members vote on one block at a time. That needs an answer for a lost vote, an overtaken one, a changed mind after a
reorganisation, and a vote that a stranger copies from the public log. Instead a report restates all of the member's unsettled votes and
replaces its last one, and it names a log position that must grow. The state holds one report per member. The same entry is the heartbeat,
and says how far the member's ledger has taken the payouts, which is what bounds the backlog: settlement comes too late for that, an hour on
Bitcoin.

A ledger block's deposits go on the log in *chunks*, which are taken only once a threshold has named their digest. Taking them with the
first vote would save one round of the log on each block that has deposits, but one liar could then park 32 blocks of junk in every node's
memory.

## Where we left our first design

- **A request may wait for coins in flight.** The design refused a request that the free coins cannot fund. In a small vault one payout ties
  up the only large coin for a few seconds, and a refusal is final. So if the coins in flight would cover the request, it is left undecided
  (503), at first until it was `liquidity_patience_ms` old, and since [bug 55](bugs/55-refused-after-an-outage.md) until it expires. It is not accepted meanwhile, so acceptance still reserves settled
  coins only.
- **An expired request causes no event.** The state forgets a decision when its id expires, so it cannot tell "too late" from "accepted long
  ago". Only a gateway with the whole history says `expired`.
- **The founding ceremony has no deadline** until a threshold has dealt, and starts again if it aborts. Separate organisations do not start
  their machines within ten seconds, and there is no older committee to vote for a retry.
- **A member that has complained falsely is not heard again.** Each complaint that is judged then uses up a dealer or its author, which
  bounds the curve arithmetic that a liar can make every node do.

## How we tested it

Seeded random histories pick parameters up to the ends of their ranges, and play 150 steps of deposits, withdrawals, fee swings,
reorganisations, votes and overlapping rotations. Then everything heals. Every withdrawal must be paid, every old epoch retired, and the
books must match the ledger coin for coin. Before the fixes of [our first review](verification.md#findings), 98 of 400 histories were stuck
for ever, 57 in a retirement and 41 in a halt. After them (`fc1a7b7`) none of 12,000 was. None ever panicked, unbalanced the books or spent
a coin twice.

One suspicion was wrong. A key can be worked out, and paid, before it is watched, and we thought that this would stop settlement. It did
stop the test's members, but real signers already try each earlier set of keys. The protocol now says that they must.

## Does it still stand?

Yes. None of our reviews has found a way to spend a coin twice. Two things have changed around it.

- A pure function of the log is only as good as what it lets onto the log. A statement used to count on any log that had the same genesis
  file, and now [names what its author was looking at](29-what-a-statement-is-bound-to.md).
- A request that waits for coins now also waits [through a rewind](10-seasoning.md), however long that takes, and
  [for a merge](08-raising-a-fee.md#a-payment-too-large-for-version-3) if only small coins are left.
