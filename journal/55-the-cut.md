# 55. The cut: its rules and its commands

**Problem.** Only the log could carry a vote, so losing more than f replicas froze the coins for good (bug 52). Members now keep and confirm every block, so they can say where the log ended. This entry is about the rules and what people type. What a node does with a cut is in the next.

## What the cut block is

| Option | Verdict |
|---|---|
| A block whose entries are the stops and the votes | Two people who gather different sets of signatures for one decision would make two blocks, and split the members. Not built. |
| A block whose one entry is the `Cut`, with the signatures for a certificate | Built first. No replica ever carries it, so the entry had no reader, and was deleted. |
| **The block's hash is the id that custodians sign** | One decision is one block. |

The new replicas do not sign, as they must for an amendment. That rule kept a vote from ending the log for good, and now one can cut again.

A cut block neither settles nor plans, and takes no time, so that it can lead past a block that panics. It still closes the open batch, since a conversion expects none. A panic there would stop the cut too.

A stop must name an ancestor of the cut. The state remembers 4,096 blocks, which is 100 s at worst. To demand that would have kept the check inside the state, but a member who has been down for an hour could then not help. So older anchors are looked up in the records.

## What must not add up across terms

Take a block that t − 1 members have synced. One more syncs it only through a cut that keeps it. They look like a quorum, and yet a rival cut may drop the block, since the last member had stopped below it. So every count of members needs one term.

| Count | Rule |
|---|---|
| partial signatures | The lock time is the term of the plan, and a plan of an earlier term waits for a poll. Every input is final, so the ledger, TRUC and sponsors ignore the lock time. |
| the relief | Only reports from the last cut block on count. |
| `confirmed_by_reports`, checkpoints | The same. The design had not listed these. |
| sheets | None stays wanted. |

The relief was derived from the latest reports, with no field (entry 46). A cut would then have undone every relief, and recalled operators who may have left. So the cut notes who was relieved.

## The commands

- **The draft is made at the gatherer's own anchor,** from its own records, so nobody merges records. If a stop lies higher, the command refuses and names its author. Any quorum would be safe, but only within the bound on faults, and the highest anchor costs nothing. A liar who claims a great height is left out by hand.
- **Stops that cannot count are left out, and named.** At night nobody knows whether the old committee was relieved, so all send theirs.
- **A custodian's machine remembers its approval,** and signs a rival only when given the first one's id.
- **A split is not mended by wiping,** as the design had it. With the replicas gone, a wiped signer has no anchor to state. `cut stop --join` names another member's anchor. It is the same fault, and destroys no evidence.

## Tests

`simulate --profile cut` has a hostile gatherer, who takes the lowest cut that the rules accept on any branch, while liars stop wherever that suits. Seeds 0 to 1,699 passed. The first 200 had 539 cuts: 126 after a fork, 126 that dropped blocks, 50 while two committees confirmed, and 103 with a rival.
It leaves every committee t members on one branch, so it plays no split.

| Planted bug | First caught by seed |
|---|---|
| a cut may be too low | 0 |
| reports of two terms add up | 8 |
| an old plan waits for no poll | 9 |
| every lock time is 0 | 13; the check of the form already fails at 0 |

The last three are caught where the rule is broken. To turn one into a double payment takes two cuts and exact timing, which no seed is known to reach.

`chaos --profile cut` runs the real commands. Its recorder reads certified blocks, which a cut may drop, so it reads the log again after each. The dead replicas get their own copy of the genesis file, or they would have found the cut and returned as spares.

Five of its first nine seeds failed on a busy host, each with a node that had "stopped by itself". All had only been caught as they executed themselves anew ([bug 130](bugs/130-a-node-that-starts-anew-is-taken-for-dead.md)).
With that mended, the same nine passed, with all 26,003 requests accepted. A run's longest wait was 7 to 14 s, on an overloaded host and with no people in the loop.

### Fault tests that changed

| Was | Is | Why |
|---|---|---|
| `known_bug_52_custodians_can_amend_once_more_than_f_replicas_are_lost` | `custodians_can_replace_more_than_f_replicas_that_are_lost` | The same loss. It demanded that the dead log take a vote, which no design can do. It now cuts, and then demands that the same amendment is carried, and not merely appended. |
| the simulator's judge of forks | the same | Its count of anchors is now made for each term. Without a cut there is one, so older seeds are judged as before. |
| chaos's check for crashed nodes | the same | A process without a command line is watched until it has one again or is gone. One that has ended still fails the run. |
