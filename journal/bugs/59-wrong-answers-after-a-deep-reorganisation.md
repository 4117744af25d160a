# 59. Wrong answers about a payout or deposit during and after a deep reorganisation

**Status:** fixed

**Found by:** an independent tester of the clients and connectors.

**How it showed.** The federation was halted because the block that held a payout had gone. The gateway still said `settled` and `orphaned: false`, and `account follow` reported success, until the custodians voted.
After the vote the payout was mined again in block 22, and the gateway said `height: 16` for ever. A deposit's `height` was as wrong, and nothing in its record said that its block was lost.

**Cause.** Only the vote to resume makes orphans, and the gateway read "not an orphan" as "in its block". But a halt means that at least one block is lost, and that nobody knows how many.
An orphan that came back caused no event, so the index never heard of its new block.

**Fix.** `orphaned` has a third value, `"unknown"`, which every settled transaction has while the federation is halted. Deposits have the field too, from the same function.
`account follow` then fails and says why, lists and the dashboard say "in doubt", and the example bridge waits. An orphan that comes back causes the event `resettled`, and the index keeps its newest height.
A held deposit takes that height in the state as well, since a gateway that starts from a bookmark reads it there.

**Tests.** `gateway/reorganisation.rs` follows a payout, a credited deposit, a held one and one below the fork through the halt, the vote and their return. `follow_says_that_a_payout_is_in_doubt_during_a_halt_and_waits_for_an_orphan` covers the command.

**Cost.** While halted, no payout can be confirmed through the API, however old. `orphaned` is no longer always a boolean, and there is one more kind of event. Each settled item of an answer takes one more lookup in the index.
An index that saw an orphan return under an earlier build keeps the old height until it is rebuilt.

**What failed.** We considered `null`, as `shortfall` has. But a client that tests `not orphaned`, as our own example did, takes null for "paid", and takes a word for "wait". A 503 would have hidden the txid, which is what a depositor needs to ask a Bitcoin node.
Between the reorganisation and the halt the log knows nothing, so a gateway cannot either. [The API](../../docs/api.md#after-a-deep-reorganisation) says so.

**Review.** Another tester took a payout, a credited deposit and a held one through three deep reorganisations in a row, beside a gateway that was restarted and wiped, and both gateways gave the right `height` and `orphaned` at each stage.
After a vote to resume at too great a height, the payout was `orphaned: false` for about 0.1 s, until the federation halted again.
