# 92. After an outage, an accepted payout waited until every old block was read

**Status:** partly fixed, and the rest given up

**Found by:** an independent tester of the clients and connectors, on real processes.

**How it showed.** All four signers were killed, a withdrawal was accepted, 200 blocks were mined, and the signers started again, with a round trip of 0.4 s to their ledger nodes. The payout reached the ledger after 169 s, against P4's two minutes.

**Cause.** A restarted signer neither signed, submitted nor reported a flight until it knew that no block held it, and so until it had read every block.

**Fix.** For a payout, the node's own answers take the place of the unread blocks.

- One that holds back later ones, or was stuck, is `Absent` as soon as the mempool lacks it. It is signed and submitted, alone at first. That is harmless if it is mined: the node says so. If all its outputs are spent the node no longer knows it, but our children have then spent its change, so the newest child is submitted in its place.
- One that the mempool holds, or that the node rejects, is in no block. That proof (`Unmined`) lets the member list it as stuck, so that it gets its child. It outlasts new blocks, but no rise in the estimate, since the payout may have been mined just before that. The node is then asked again.
- Without such a proof, a member repeats what most members have said only where that buys no child.

**What failed.** A proof that lapsed with each block kept members from agreeing when blocks came every 1.2 s. Repeating the tally in a rise bought a child of 77,262 sat for a mined payout. Dropping from it whatever was in the mempool made a real child wait 168 s, and could leave an unsigned child listed alone, which then got a child of its own.

**Tests.** `signer/tests/duties/outages.rs` plays each of these cases, most with 320 s of blocks to read. On real processes (one run each), the first case had its payout out within 5 s of the start, the payout in the mempool had its child after 8 s, and no mined payout got one. A line of 28 rejected payouts was out in 83 s, and one of 22 in 56 s with a new block every 1.2 s.

**Cost.** After a restart, mined payouts that were stuck or not yet reported as relayed can be signed and submitted once more. A rejected payout is submitted once more for each rise while blocks are unread, and `evicted` can lapse until most members have their verdict. A line of rejected payouts goes at about 3 s each, so the most that can wait, forty, would use up the two minutes.

**Still open, and given up.** A broadcast payout that the mempool drops during the outage, and that was not stuck before, is sent again only once the blocks are read: `known_bug_92_a_payout_that_was_not_stuck_is_sent_again_while_blocks_are_unread`. No later payout waits for it, and nothing is lost.
It is absent from the mempool just as every mined payout is that has yet to settle, and there can be thousands of those. The node's verdict needs signatures, which a signer keeps nowhere. To sign them all again after each restart would hold up the new payouts, which do have a deadline.

**Review.** At 466e039c another tester found no test weakened, and the four earlier cases passed on real processes, as did a stuck payout that was evicted before a restart (back in 4 s).
Two holes showed that are older than this fix: that payout waited 170 s for 200 blocks if the signers were only paused or cut off from their nodes (4 of 4 runs), and a rejection from before a block that took 8 s to read bought a child for the payout in that block (6 of 11 runs).
