# Signing in turn

## The problem

Whoever holds a payout's signatures can have it mined. Members signed any payout in flight, so one lying coordinator could keep the first to itself and submit the second ([bug 43](bugs/43-a-later-payout-first.md)).
The only cure within P1 is to sign payouts one after another. Two earlier trials of that gave waits of 3 to 76 s across regions, because the log planned payouts faster than round trips could sign them.

The relayer had a second problem. It decided where a transaction was from the mempool and the blocks that it had read, so after an outage a dropped payout waited for those blocks ([bug 92](bugs/92-a-payout-waited-for-old-blocks.md)). And it walked through all flights several times in every step.

## What we built

[docs/architecture.md](../docs/architecture.md#turns) has the rules, and [47](47-hooks-and-payouts.md) the state machine's half: no payout is planned while two turns are unsigned.

| Choice | Instead of | Why |
|---|---|---|
| The coordinator asks for the next payout as soon as it holds this one's signatures | waiting for its own node | The members wait for theirs anyway. The lead's distance to the ledger drops out of a turn. |
| Earlier signatures travel as `Signed` calls ahead of the request, and only if neither we nor the log have given them out | a field of the request | A link keeps its order, so the effect is the same. Ten parts are 105 kB, which every hedge would send again to 43 members. |
| A request out of turn lets other calls pass, and is refused after 300 ms | holding its peer's queue for 5 s | A member that owes an answer counts as silent. If all nodes refuse a payout, the lead would see a whole committee fall silent, and take over everyone's sweeps. |
| A turn has also come when more than n − t members report it | only the median, `relayed` | With two of four nodes down the median stands still, and `members_whose_ledger_nodes_fail_count_toward_no_margin_but_still_sign` waited for ever. One honest witness is all that the rule needs. |
| Stand-bys' waves for a payout run while the one before is being signed, and stop while the ledger is awaited | starting them with its turn | Idle leads would cost five waves for each turn in a row. Running them always would call everyone up whenever nodes are far away. |
| `gettxout` on the first input, and then the mempool entry and the change | the mempool and the blocks read | P1 makes an unspent input proof of absence. That replaced `Unmined`, absences, the detection of outages and the witness child. |
| A committee posts ten stuck reshapes a second | posting at once, as for payouts | A rise in fees makes a whole sweep stuck: up to 800 transactions of 165 signatures, which every node verifies between payouts. |
| A reshape that blocks pass over becomes stuck, and so gets its signatures on the log | `getrawtransaction` | Announcing it again needs no other method of the node. |

The relayer went from 830 lines to 660, of which 95 publish signatures.

## Waits

These are in virtual time (`signer/tests/duties/turns.rs`), from acceptance to the ledger, at 40 requests a second and batches of 25 ms. Each is the longest of a run of 3 to 20 s.

| Setting | Longest wait, ms |
|---|---|
| One host, 10 members | 7, as without the rule |
| 20 members at five providers, all with one ledger node in the east | 646 |
| The same, as a provider is lost, and afterwards | 1,148 and 881 |
| The ledger node and the log are 1.4 s away | 4,190, with one coordinator |
| Three of ten nodes fail, the lead's among them, and afterwards | 59 and 9 |
| The first 21 of 64 never coordinate; never publish; withhold answers; never submit | 1,532; 2,007; 58; 9 |

A wait is at most about three turns, however long the load lasts. With one shared node, a turn is a round trip to the quorum and another from there to the node.
In `regions.rs`, ten payouts a second waited up to 452 ms that way, where they had waited under 110. With a node beside each member they still do. We found no honest way around the second round trip: a quorum must each see the ledger's verdict.

## Stand-bys and large withdrawals

Parts alone did not close [bug 30](bugs/30-large-withdrawals.md). In its test, two withdrawals of 500 coins on one slow processor:

| Design | Signatures asked for 1,006 inputs | Wait |
|---|---|---|
| Parts, signed side by side | 9,331 | 40.9 s |
| One part at a time, and each signed input takes 8 ms off the stand-bys' wait, counted in waves of the present length | 8,551 | 39.6 s |
| The same, counted in waves of the running length | within the test's 2,012 | 6.1 s |

The second was our own mistake. When a part has just been signed, the next turn's clock is stopped for the ledger, so its credit came to nothing, and its stand-bys all stepped in with its turn.
A finished part is progress that a stand-by can verify, which the attempt of bug 30 lacked. Starting the waves afresh at each part would let liars spend five waves on each of ten parts. The credit gives them 13 s for the largest withdrawal, by arithmetic. Leads that dawdled over ten parts cost 11.5 s.

## Work for each step

One member's step took 18, 32, 35 and 82 µs with 200, 1,100, 4,100 and 7,600 payouts in flight. That is one run on a host with a load of 250, and includes freeing the last state, so it shows only that no step walks through them all.
Three walks remain. Two come with each block of the ledger. The third redraws the list of stuck flights, when the tip, the estimate or a flight's standing has changed, and once a second while any is missing.

## The ledger node

- **No estimate** used to be reported as the mempool's floor, so two restarted nodes of four took the rate from 50 to 1. It is now none. So is the last estimate of a node that has stopped answering, and a failed `estimatesmartfee` no longer costs the tip.
- **An estimate that the node itself belies** is capped at 10 sat/vB. We first meant to report it as unknown, but that holds the old rate, which after a spike is the wrong one. The mempool alone is no evidence, since a new node's is empty. Nobody can steer the cap without emptying both a member's mempool and a block, and if it bites wrongly, sponsors raise the fee later.
- **A submission that is accepted and not kept** counts as a failure. We do not fall back on `submitpackage`, which would undo an operator's choice of `-privatebroadcast`.

## The simulator

Every seed has prices, a sponsor, and a seasoning equal to its memory. The rule that lowered fees for an orphan is gone, and mempools expire transactions instead ([bug 48](bugs/48-checkers-that-excuse-bugs.md)). Every run is now audited, where only priced, braked and amended ones were.
Seeds keep their scripts of faults, but not their timing, so those in `seeds.rs` that once found a bug may no longer meet it. Hostile seeds that drew no seasoning have 2 blocks, and `braked` no longer draws its own prices and seasoning.

Planted bugs of children became bugs of the sponsor: a child without its evicted parent, a pin that is never outbid, a child beyond the cap, and a sweep that gets none. `the-last-child-does-not-pay-the-maximum` has no counterpart, and `dust-may-use-the-whole-reserve` became `reshapes-may-overdraw-the-reserve`.

## Fault tests that changed

All are in `crates/signer/tests/duties`, unless they say otherwise. The world there has a sponsor where a test needs one. Its vault has as many `pool_coins` as coins, or it would be merged before a test began.

| Test | Now | Reason |
|---|---|---|
| `known_bug_30`, both `known_bug_92`, `known_bug_107` | ordinary, with the same limits | They pass. 107 needs at least two children, and not one for each change output. |
| `known_bug_43` | ordinary. The liar has the first payout signed and keeps it, and must be seen to ask for the second | Its honest core no longer asks without the first. `a_payout_is_not_signed_before_the_ledger_node_has_the_one_before` asks by hand. |
| `known_bug_100`, and its twin with prices | `a_pin_does_not_hold_up_a_withdrawal_in_parts`, with and without prices | **Eased** with prices, from one block to `fee_patience_blocks`: nothing is prepaid. |
| the two of a payment too large for version 3 | `a_withdrawal_in_parts_outlasts_a_rise_to_the_maximum` | **Eased** likewise, from one block to three. |
| `known_bug_94` | stays, as the delay. Two new tests have it, and a line of undone payouts, paid once after expiry | |
| `regions.rs` | each member has a node beside it, and a payout still counts when it has reached the east. Limits are unchanged but for the next row | **Eased**: a shared node adds a round trip to each turn. Lone payouts keep their 110 ms with it, and `turns.rs` has the load. |
| `an_idle_liar_in_the_best_place_costs_little` | 200 ms for lone payouts, and 250 under load | **Eased** under load, where it takes 228: a turn there is longer than the gap between payouts. |
| four counts of submissions, in `payouts.rs`, `regions.rs` and `relaying.rs` | once for each member, where 3 or 8 were allowed | Every member submits each payout. Resubmissions keep their limits. |
| the two bursts that wanted 40 payouts at once | more is asked for than is taken, until 40 are planned | Only two turns are planned at a time. The two minutes are unchanged. |
| `payouts_that_wait_behind_large_ones…`, `liars_that_have_a_large_session_dropped…` | the same inputs, in parts | Twelve large payouts no longer wait together. |
| `passed_payouts_of_a_frozen_committee…` | two rounds of votes in the same second | The open batch closes only after the first. |
| `a_long_line_of_payouts…`, `a_line_of_rejected_payouts…` | the same requests, in fewer payouts, and all must be out | Batches stay open. |
| `a_rejection_buys_a_child_only_if…` | `a_rejection_is_shown_only_until…`, whose sponsor is away until the block has come | A sponsor does not wait for a block. `an_evicted_payout_that_was_mined…` keeps it away too. |
| `no_payout_waits_behind_a_mined_one_whose_outputs_are_all_spent` | the same with all but its change spent | Nothing can spend that. |
| `an_unsigned_child_gets_no_child…`, `a_first_child_that_is_not_signed…` | `a_payout_is_rescued_while_the_members_cannot_sign` | Members sign no children. |
| `nodes_without_getrawtransaction…` | `one_member_whose_node_takes_submissions_is_enough` | That method is not used. |
| the other tests of children in `rescues.rs` and `outages.rs` | the same faults and limits, with the sponsor's children | Three rises get three children, and not two. |
| the judge of seasoning, in `harness/src/hostile` | counts from where a move was mined again | Hostile seed 69 had one mined a block earlier after a rewind, and rightly spent six blocks after that. It now also waits longer for one that is mined later. |
| the simulator's `known_bug_49` | an ordinary test of the same seed | That seed now meets its deadline, by a change of timing. Nothing was fixed, and we have not searched for another that fails. |
| the simulator's `known_bug_48` | `no_seed_needs_fees_lowered_for_an_orphan`, with the same seeds | It passes. |
