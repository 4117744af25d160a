# 82. A liar could show the replaced address beside an honest gateway

**Status:** fixed

**Found by:** an independent tester of the clients, by reading. Another reproduced it.

**How it showed.** For up to 3 s after an activation, a gateway with no keys repeated its old `status` and `proof`. `account deposit --genesis` showed the old address, although the honest gateway named the new one. The grace window was still open, so no money was at risk.

**Cause.** The honest gateway had no proof of the new address yet. The client took that for an error, and an error opposes nothing.

**Fix.** Once two addresses have been named, only a proof from after the command's start is enough (`proven::instructions`). If the depositor's clock is right, a liar that names a false address can therefore delay the answer, but not withhold it.

**Tests.** The step with `lies/OldAddress,lies/Refuses` in `lies_with_old_keys`. The original case no longer shows the old address, in three rotations.

**Cost.** Beside such a liar, the command waits for the next sheet. It relies on the depositor's clock, as `--max-age` does: one that is behind leaves the gap open by as much, and one that is ahead lets a liar delay the answer by as much, or withhold it if that is beyond `--patience`.

**What failed.** Nothing.

**Review.** Another tester reran the original case, which passed, and found that two honest gateways still answer within 5 s across a handover.
With the clock 20 s behind, the liar still had the old address shown, in both of two handovers. With it 30 s ahead, a liar that named a false address withheld the answer for all of a patience of 20 s.
