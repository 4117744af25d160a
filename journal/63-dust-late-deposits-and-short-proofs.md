# 63. Counted dust, late deposits by one vote, and short proofs

## Held dust

**Problem.** Each held deposit cost every node about 700 bytes for ever, so a million outputs of 330 sat added 660 MiB to a signer. Yet a vote must still be able to release each, once.

None of the losing options was built, so their figures are arithmetic.

| Option | For a million | Verdict |
|---|---|---|
| A short hash of each outpoint, with its amount, key and height | 16 MB, in memory and in every snapshot | The motion could stay as it is. But a stranger still grows the state without bound, and can grind two outpoints into one hash. |
| A Merkle root for each ledger block | 2 kB | The log could check a release exactly. But gateways would build and serve proofs, for deposits whose fee, with prices on, is all that they are worth. |
| **A total for each key, and the custodians' word** | 0.7 MB | Chosen. |

The custodians' word is enough because they can disburse the reserve anyway, and a release of dust is bounded in the same way. The one new danger was a coin that does not exist entering a sweep, which would freeze it.
So a released coin of this kind is left at once. `motion check` compares the motion with the gateways' list, and the state remembers what votes have released.

The first 1,000 held deposits keep their records. So a federation that nobody floods behaves as before, with the same motion, and a gateway that starts from a snapshot lists them.

**What a stranger can still do.** Outputs that could be worth moving, from 1,786 sat at 1 sat/vB, keep their records. A million of those cost 18 BTC, which the federation gets to hold.
What was held before the upgrade keeps its records too. An audit with a ledger does not look up counted coins, though it reads their blocks.

## Late deposits

`ReleaseLate` sets one height. An index by height, which no snapshot holds, spares each settled block a pass over the other held deposits.

We found that a deposit could be released as soon as its move had settled. A rewind would then return its coin to the old key, whose former members could spend it after its credit had been withdrawn.
With a vote for each deposit that was a matter of judgement, but a standing order would have done it every time. Every release now waits until the move has seasoned, and afresh after a rewind.

## Proofs

**Problem.** Each proof carried every rotation's vote, 82 kB each at 100 signers.

A client now names the ceremony of the committee that it remembers, and checks from there. Our first plan stopped at that, and had two holes, both found by reading.

- If the remembered committee is a forger's, the honest gateway's short proof proves nothing, and would no longer oppose the forger's. So the client then asks for the whole proof.
- A lying gateway can show a true but older committee. A short proof cannot be checked against that, so any liar could have left the client without an answer. So the client then asks everyone for whole proofs.

A liar can therefore make a client download what it always did, and no more.
