# 108. Finishing before saving, and two rules about time

## Which block came before an opening ([550](bugs/550-a-replaced-block-held-a-deposit.md))

| Option | Verdict |
|---|---|
| Compare hashes | Exact, but reports name no shallow block, and outside clients decode reports in proofs. It takes a new format. |
| Hold only what had settled by the opening | It never holds a sound deposit, but gives a mined payment to whoever opens the number in the next hour, which was bug 388. |
| Members report a lower tip after a reorganisation | Grace windows and alarms read the tip too, and a restart forgets the fork. |
| Height and timestamp | Chosen. A miner can steer it, but only to an outcome that was possible before. |

Only the last was built.

## A leap of the clocks ([52](bugs/52-when-an-assumption-fails.md))

Signers confirm no block that is over an hour ahead, so a request that lives for two hours outlasts every leap. A tighter bound on the lead would stop payouts and reads too.
The lifetime is demanded only when a federation is founded off regtest. No amendment can raise it, since that would revive paid requests, so a demand at each start or vote would lock stored federations out.
A devnet keeps the 600 s that outside programs are told to expect.
