# 120. Naming early payments

**Problem.** Whether a payment came before its address was opened was judged by its block's height and stamp. Testers showed that to be wrong both ways ([388](bugs/388-a-payment-before-its-opening.md), [620](bugs/620-a-stamp-gave-a-stranger-a-payment.md)): a stranger got a payment that was stamped ahead, mined again, or mined during an outage, and a reorganisation had a sound one held.

## What members name

| Option | Verdict |
|---|---|
| The hashes of shallow blocks | The first plan. Not built. A payment that is mined again is in a block that nobody had named, so the stranger still gets it. And every report would grow by a hash for each block. |
| The numbers that have been paid | Not built. Anyone could pay the next numbers a little, and have their owners' first deposits held. |
| The txids of payments to unopened numbers | Chosen. A txid cannot be foreseen, so a name proves that the payment came first, in whichever block it ends. Where nobody pays early, no report has one more byte. |

A name has 60 bits. To have a sound payment held, a liar must guess them. A collision with a name on record only holds more.
One member's word would be proof enough. It takes n − t + 1, so that liars cannot grow the state.

## Where names travel

| Option | Verdict |
|---|---|
| A new field of the report | Not built. Proofs hold reports, so every client that checks one would break. |
| A statement of its own | Not built. It could arrive after the report whose vote shows that the block was read, or be lost. It would need its own guard against replays. |
| Numbers in `unable`, above the notes | Chosen, although the field's name no longer fits. A full list is 1,280 bytes. |

## What names do not cover

We first meant to delete the rule by height. But a member reports its tip before it has read the block, and after a long absence it reads for minutes. A flood can also fill its list. In those cases the old rule holds, without the stamp. A vote for a deep block shows that its author has read all that confirms it, so this needs no new word from members.

That was wrong twice, as a reader and a tester found within half an hour. Votes under rules 4 had named nothing, so the first openings after the upgrade took payments in shallow blocks ([810](bugs/810-an-opening-at-the-upgrade-took-a-payment.md)). And when more addresses are watched, a member votes once it has read the deep block again, before the shallow ones. In both cases the numbers that nobody had looked for now go by the tip of that moment. Applying that to all numbers would have been simpler, but the very first opening makes a step, and would have lost the guarantee for sound payments.

After an outage the opening could come before any report. It is now deferred until t members have reported since.
A leader that holds reports back for less than `presence_ms` widens the window by that much.

## Fresh reports

That deferral first asked whether t members were present. All tests had fast ledger blocks, and at Bitcoin's pace an idle federation reports seldom. So dead members were present for five minutes (bug 811), and live ones saw no reason to report after an outage of the log (bug 812). Reports also counted before their tips and names did ([731](bugs/731-an-opening-beside-the-first-reports.md)).

| Option | Verdict |
|---|---|
| Members never report seldom | Not built. Every idle log would pay for openings that may never come. |
| Accept the opening, and fix its tip with the next reports | Not built. It spares the 503, but an owner who pays at once could have the payment held. |
| t counted reports of the last `presence_ms`, with no excuse for idleness. The deferral wakes the members | Chosen. A deferral on the log already ended idleness. Gateways kept it off the log, and now let it through while members report seldom. |

**Cost.** An idle federation's first opening usually gets a 503. A client must send it again within about twice `presence_ms`, or it meets the same. A quote does not foretell this, since a client that waited for a better quote would wake nobody.
Whoever has a funded account can keep the log at its waking pace for free, with an entry in each such period. A refused request already did that.

Age is measured in uptime, since a report's time of day is not in the state. So gaps in the log that are each shorter than `presence_ms` count for less than they lasted.

**Not fixed.** A sound payment is held if it replaces a block that was unread at the opening ([813](bugs/813-a-sound-payment-in-a-rival-block.md)). Judging by stamps again would bring back 620. Deferring openings while a block is unread would close it, but would stop them for as long as members lag, and was too large a change to test that day.

## The checkers

The outside checker believed `opening_tip` without a bound. It and the lab's now believe a tip only up to the highest that a report had named, and a `paid_early` only if a report had that name. Both give the reserve back what an abandoned move was planned to cost.

Neither can tell that a tip is too low, since no report names a shallow block. A seeded test of the state machine judges that by the order of payments, reports and openings alone.
