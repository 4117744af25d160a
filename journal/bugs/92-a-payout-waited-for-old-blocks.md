# 92. After an outage, an accepted payout waited until every old block was read

**Status:** fixed

**Under rules 3.** An unspent first input shows that a transaction is missing, with no block read, and the log has every payout's signatures. Both expected failures are ordinary tests in `outages.rs`, beside `a_dropped_payout_is_sent_again_with_no_sponsor_no_signing_and_no_block_read`. See [Signing in turn](../49-signing-in-turn.md). The rest of this page is about rules 2.

**Found by:** an independent tester of the clients and connectors, on real processes.

**How it showed.** All four signers were killed, a withdrawal was accepted, 200 blocks were mined, and the signers started again, with a round trip of 0.4 s to their ledger nodes. The payout reached the ledger after 169 s, against P4's two minutes.

**Cause.** A restarted signer neither signed, submitted nor reported a flight until it knew that no block held it, and so until it had read every block.

**Fix.** For a payout, the node's own answers take the place of the unread blocks.

- One that holds back later ones, or was stuck, is `Absent` as soon as the mempool lacks it. So is a stuck one when a running signer finds more than six blocks unread. It is signed and submitted, alone at first. That is harmless if it is mined: the node says so. If all its outputs are spent the node no longer knows it, but our children have then spent its change, so the newest child is submitted in its place.
- One that the mempool holds, or that the node rejects, is in no block. That proof (`Unmined`) lets the member list it as stuck, so that it gets its child. It outlasts new blocks, but neither a rise in the estimate nor, for a rejection, the block that makes a child due: the payout may be mined by then. The node is then asked again.
- Without such a proof, a member repeats what most members have said only where that buys no child.

**What failed.** A proof that lapsed with each block kept members from agreeing when blocks came every 1.2 s. Repeating the tally in a rise bought a child of 77,262 sat for a mined payout. Dropping from it whatever was in the mempool made a real child wait 168 s, and could leave an unsigned child listed alone, which then got a child of its own.

**Tests.** `signer/tests/duties/outages.rs` plays each of these cases. [The notes](notes.md#bug-92) have the runs on real processes, and the reviews.

**Cost.** After an outage, mined payouts that were stuck or not yet reported as relayed can be signed and submitted once more. A rejected payout is submitted once more for each rise, and each child, while blocks are unread, and `evicted` can lapse until most members have their verdict. A line of rejected payouts goes at about 3 s each, so the most that can wait, forty, would use up the two minutes.

**Still open, and given up.** A dropped payout is sent again only once the blocks are read if it was not stuck before the outage, or is dropped only afterwards (two tests, `known_bug_92_…`). It looks like any of thousands of mined payouts, and signing those again would hold up new ones. No later payout waits for it, and nothing is lost.

**Review.** At aa93544d another tester found no rule changed and no regression: of 24 stuck payouts, the 12 that were dropped during a cut were back in 8 s, the 12 that were mined got no child, and new payouts were no slower.
A second outage that begins while the first one's blocks are unread goes unnoticed, so a stuck payout that is dropped in it still waits for the blocks.
