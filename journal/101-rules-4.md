# 101. Rules 4: guess no owner, and call nothing final that is not

**Problem.** Outside testers got wrong credits ([380](bugs/380-memos-in-another-order.md), [388](bugs/388-a-payment-before-its-opening.md)), debts paid twice ([381](bugs/381-a-void-motion-is-carried.md), [382](bugs/382-a-vote-outlives-a-cut.md)) and a stall of every node ([383](bugs/383-checks-that-cost-a-product.md)). Each fix changes what a block does.

## When a motion is checked

| Option | Verdict |
|---|---|
| Keep an index for each check | Not built. Four actions read the vault, and each index is more state to keep right. |
| Close a motion whose proposal fails | Not built. One custodian could grow the state without bound. |
| Read the vault only at the last approval | Chosen. That approval closes the motion either way, so the check is paid for once, and its failure is final. 472 proposals cost a signer 2 s, down from 72 s. |

## Testing a cost without a clock

The vault's iterators count their items under the feature `counted-steps`, and tests bound the count with 400 of each thing. That found a pass that reading had excused: each unfunded request added up the largest free coins even when the answer was known, in 17,210 steps for one block.

## Splitting

A deposit's share for splitting and the planner's least piece are now one constant, a thousandth. Capping only the fee would have moved the other 6% to the reserve ([384](bugs/384-a-deposit-pays-six-percent.md)).

## The upgrade

The state gains one field, at its end, so the conversion appends it and keeps no copy of the old types. It drops what was only agreed, and the open motions of a log that was ever cut.

We first put an opening's tip into `address_opened`. But gateways rebuild that event from a record whose format must stay, so it became an event of its own.
