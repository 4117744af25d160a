# Who submits a late payout

## The problem

Every member holds every payout's signatures, so that any can relay it, and each submitted whatever it found missing from its ledger node. A
payout that was late in being *signed* had been found missing by everyone already, so everyone submitted it the moment that its signatures
came: 66 times each with 128 signers. The ledger got the most work just when the federation was behind. An eviction did the same, and a payout
that the ledger refused was sent by every member every 2 s for as long as that lasted.

## The options

- **Stand-bys wait for a time that grows with their rank.** Any fixed time is wrong for a ledger node that takes seconds to answer, which is
  when the stampede hurts. Not built.
- **Only three members ever submit.** Three liars could then hold payouts back for ever. Not built.
- **Stand-bys count looks.** A member that is not on call submits once it has found the transaction missing once for each wave of stand-bys
  before it. A look counts only if it began after the signatures came, and while no earlier payout was unsigned or refused. A slow node
  answers slowly, so the waves slow down with it, and there is no timeout to choose.

We built the last. Repeats now use the shared backoff, and a submission that the ledger accepts no longer resets it: a mempool that evicts a
transaction once may do so every time.

In virtual time (`cargo test -p signer --test duties relaying`), the most submissions of any one transaction:

| | Before | After |
|---|---|---|
| 9 of 25 members paused for up to 7 s at a time | 25 | at most 8 |
| the mempool emptied, with 25 members | 25 | at most 8 |
| refused, with 16 members, in the third minute | 480 | at most 110 |

## What it costs

If the lead and both of its stand-bys sign but do not submit, a payout now waits for two looks and not one, about a second more. Where each member
has a ledger node of its own and those do not pass transactions on, the last of 64 members' nodes gets a payout after six looks.
