# 383. One custodian, or a flood, could stall every node

**Status:** fixed

**Found by:** an outside tester (M1). A search found the others.

**How it showed.** 472 proposals cost a signer 72 s of processor time, and a withdrawal waited 144 s. With no liar, one vote during a flood cost 152 s. The same runs now take 2 s and 1 s.

**Cause.** Each held deposit was checked against every input of every pending move, in proposals, in standing releases and in the gateway's lists. Four more had that shape: each proposal to disburse, forfeit or abandon passed over the vault, each unfunded request over the orphans, each stuck sweep over all flights, and so did each landing of a flight that was given up.

**Fix.** A proposal gets only the checks that cost its own length. The rest wait for the last approval, which uses the motion up. `Releasable` answers for all deposits with one pass, and the others use a running sum or one shared pass.

**Left.** An audit still adds up the books, in one pass, after each block that has events.

**Tests.** `tests/federation/steps.rs` counts steps. It covers neither the landings nor the gateway's handlers.

**Cost.** One custodian can keep 16 motions open that do not apply.
