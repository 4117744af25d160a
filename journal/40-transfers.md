# A transfer is a request that pays a memo

## The problem

Balances could not move. Whoever was paid on the sidechain could not withdraw, unless one hot key held everybody's money. A transfer had to be as safe to send
again as a withdrawal, and it had to leave two assumptions standing, on which [the log's queues](33-free-places.md) and the gateway's places rest: an accepted request
costs a fee, and an account costs a deposit.

## Options

Only the last of each table was built, so there are no figures to compare.

| The form | Verdict |
|---|---|
| A new kind of entry, with its own ids, tag and answers | Everything that handles a request would get a twin: expiry, the set of decided ids, admission, places, the client, proofs. Each twin is a place to pay twice |
| A recipient that is either a script or an account | The right type, but a new wire format and a second message for wallets to sign, to tell apart two things that already differ |
| **Built** (`f8bc212`): a request whose script is the payee's deposit memo | No address has that script, and it already means "for this account". The bytes, the signature, ids and answers are a withdrawal's. The rules gain one file of 45 lines |

| The price | Verdict |
|---|---|
| Free, or a small fee of its own | The cheapest accepted request sets the price of filling the log, so that price would fall to this fee |
| `withdrawal_fee` alone | It may be 0 when prices are on, and then transfers would be free |
| A new account must bring `min_deposit`, and nothing else | The same 30,000 sat can be passed on from each new account to the next, so this alone costs nothing |
| Burn `min_deposit` to open an account | That is ten to a hundred times what a deposit costs, and honest newcomers would pay it |
| **Built:** the price of a withdrawal that joins a payout, or of one that starts a payout if it opens an account | The first is what the cheapest withdrawal costs. The second is for 258 vB, where a deposit takes 89 vB of the ledger and is charged for 58. It needs no new parameter, and the quote works as it did |

## What it costs

A transfer causes no ledger fee and yet follows the fee market, so the reserve keeps all of its price. That is the wrong price for a sidechain of very small payments, which should
net them and transfer the sums. With a devnet's flat fees an account costs only `withdrawal_fee`, but flat fees trust the depositors anyway.

A transfer shares every deferral with withdrawals, also `overloaded`, although it needs no payout. One rule for when the federation accepts is easier to trust than two.

The gateway keeps the decisions on transfers in a table of their own. In one table, listing an account's withdrawals would have had to skip its transfers, and refused ones are free, so anyone could have made that read slow.

## Does it still stand?

Yes. `cargo simulate --profile braked` and the history checker cover it, and they catch planted bugs that pass on young credit or open an account for too little.
