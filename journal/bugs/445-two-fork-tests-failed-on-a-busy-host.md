# 445. Two tests of forks each failed once on a very busy host, and some checks are milder

**Status:** open.

**Found** by a whole run of CI beside other work, at a load of 145 to 185 on 32 processors. The causes are inferred.

**`a_confirmed_entry_outlives_those_disks_although_one_member_never_had_it`** waited in vain for its first append. Three replicas had gone back to old disks. The fourth began to vote at block 11, and its engine then gave a block 12, which its log had lacked. The other three had taken block 11 for their floor, and made a rival block 12. Three replicas then halted at the fork, as they should. So a replica's head seems to leave out what only its engine's journal holds, if it is killed between the two writes. That takes more than f old disks, and the test also has the replicas ignore the members. [Bug 508](508-a-head-leaves-out-the-engines-blocks.md) mends that for final blocks.

It then failed twice in 37 runs on starved cores, waiting for the emptied replicas to name the stopped signer. They had gone on from the holders' last block without that. By reading, holders that have seen no head beyond their own can catch up beside emptied replicas, and then nobody need wait. So the test now lets the false branch outgrow the true one before the members return. Its demands are the same, and that failure did not come again in 96 runs.

**One of those 96 still ended in a fork,** and all four replicas halted. All had voted from the same block, and the three old disks each blocked a leader for equivocating. So the fourth's journal seems to have held a notarization from a view that they then ran again, which is the gap of [bug 640](640-a-voter-without-the-certificate.md). The test needs only a false branch that grows, so it now empties the fourth's engine and keeps its log. No disk then has a vote beyond the blocks that they start from. Its demands are the same.

**`replicas_that_have_forked_below_a_confirmed_block_serve_again_after_a_cut`** waited 180 s for the false branch to outgrow the true one. The false one has no load, so after 15 s it makes one block in 2.5 s, and reaches about 220 blocks. The true one had 140 to 146 in four later runs, which passed. On a slow host it runs under load for longer, and so gets out of reach. The test now sends the false branch requests for dust until it is the longer one.

**Milder than before,** by second readers:

- `Devnet::cut` for a while left out any signer whose `cut stop` named a doubt, so a false refusal passed. It now leaves out only those that its caller names, as `devnet cut --without` does.
- Since batches of memos are held, `deposit_burst` pays one account in each transaction. For a while its 10,000 deposits reached about ten accounts. Each now has its own transaction and account.
- The state machine's tests believe a forfeit's `refund`. The Python checkers now bound `opening_tip` by the members' reports, and know `move_abandoned`.

**A third test,** `whether_an_account_is_unknown_does_not_depend_on_the_gateways_clock`, failed once beside other work. By reading, it demanded a block that the replicas had made final, but that the members need not have confirmed. It now waits until the other gateway shows that block.

**Cost.** Nothing yet.
