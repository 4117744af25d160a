# One history checker

Benchmarks, fault tests and the simulator all need to know whether a run kept the five promises. One checker serves them,
as a pure function of plain data.

**What may it believe?** There were three candidates.

1. *The gateway's API and the ledger alone.* That is what an outside client has. It cannot judge P2, since the dealings
   are only on the log, and it cannot tell a payout that custodians let pass from one that was lost.
2. *A replay of the state machine.* That is the audit. It finds a tampered log, but a bug in the state machine replays
   with it, and agrees with itself.
3. *The log's entries as facts, and the state machine's events as claims.* Chosen. The checker derives each key from the
   dealings, each deposit's fate from the chain and each balance from a sum, and only then compares. It has its own memo
   parser. It does share the `threshold` crate and the check of an entry's signature, so a bug in those is not caught here.

**The confirmation depth leaves no trace.** Afterwards, a block that settled one block early looks like any other. Header
times count whole seconds, and the tips in members' reports are the word of the code under test. So the recorder asks the
ledger for its tip each time that it sees a block settle. It uses the highest tip so far, or a shallow reorganisation
would frame the federation. A late question can miss a violation, but does not invent one. Against a real history, raising
the depth by one is caught.

**A rejected transaction counts only if it is really signed.** P1 covers spends that the ledger turned down, but anyone
can submit one of our coins with a junk witness. So the checker verifies the signatures of those that were never taken.

**How I know that it can fail.** Histories written by hand would need a real ceremony and real signatures, and would
test my idea of a history. The test records one real handover and falsifies it in 33 ways. Each must be reported under
the right promise and in the right words, so that one broad check cannot cover for a dead one. This shows that each part
can fail, and not that a bug planted in a node would reach the history.
