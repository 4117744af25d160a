# 50. Sponsors

**Problem.** P1 forbids replacement, so the vault could raise a fee only by spending its own change, once for each output. Insuring that took 35 BTC and much of the
planner, and still left payouts that no child could help (bugs 17, 94 and 107). [Entry 47](47-hooks-and-payouts.md) gave every transaction a hook. This entry is about whoever spends it.

## Decisions

**One step function, with the ledger node as its argument.** `Sponsor::step(&State, &mut impl Node)` has no clock and no sockets. The process gives it Core's RPC, and `lab/sponsor-model` the ledger's model.
A machine of calls and answers, like the signer's, was considered and not built. Each decision depends on the last answer (a refused child frees its coin for the next payout), so it would have
been a hand-written coroutine, and nothing here needs two calls under way. Lists go in one batch, so a step takes about seven round trips, and two more for each child.

**Nothing must be remembered.** The wallet is a fold over blocks, with a page for each block so that a reorganisation can be undone. The saved file only spares the reading.
We allow ourselves no `scantxoutset` and no `getrawtransaction`, so two things had to be worked out:

| Question | Answer |
|---|---|
| Which coins do waiting transactions spend? | Those for which `gettxout` with the mempool gives nothing |
| Is this waiting child ours, and what does it spend? | Its output and its fee give the sum of its inputs. We rebuild a child from each run of busy coins with that sum, and compare the txid |

The first idea for the second question was that a child is ours if it pays our address. Then a pinner pays us 330 sat, and is evicted at once at our expense.
If a child of several coins is not recognised, it counts as a stranger's and is replaced with other coins, which costs at most the patience.

**Enough is the market or `max_fee_rate`, whichever is less.** With "the market" alone, two sponsors would outbid each other up to the cap whenever fees are above the maximum.

**A pair is judged by the child's ancestor fees, and not by the parent's descendant fees.** After a reorganisation a parent can have cheap descendants beside our child. Their sum never pays the market,
and the sponsor would have replaced its own child up to the cap.

**Where eviction would cost more than the cap, it offers the cap.** A refusal is free, and the node knows better which descendants go.

**It asks whether the parent is mined just before each submission.** `submitpackage` tries each transaction alone, so it takes the child of a mined parent, whose fee is then wasted. A block within that last round trip can still do so.

**Reshapes leave the cap of one full payout in the wallet.** "Payouts first" orders only what is stuck at the same time. Without this, a handover in a spike could empty the wallet a block before a payout needs it.

## Coins

A child spends confirmed coins, so n coins help n transactions in a block. It has room for 15 of them.

| Option | Outcome |
|---|---|
| 600 equal pieces | Rejected by arithmetic. With 1.2 BTC, fifteen pieces raise a transaction of 10,000 vB by only 280 sat/vB |
| Split only while fees are low | A wallet that is topped up in a spike helps one payout a block |
| **Half in pieces while fees are low, and a split or merge on demand** | Chosen. One coin that arrives in a spike helps 40 payouts two blocks later. Splitting 2 BTC at a market of 2 sat/vB costs under 0.1% |

A split on demand takes the coin of a child only if one block would not have freed enough coins. The first version always did, which by reading delays one payout and brings none forward.

A split can itself be overtaken, with the wallet's only coin in it. When children lack coins, it is replaced. After a wipe its fee is unknown, so once a block has passed it over the sponsor doubles its offer until the node takes it,
up to twice what a split of the largest size pays at the bid.

## How much a wallet needs

A rough model of a year (2 to 900 sat/vB, six spikes, four handovers, a withdrawal every 20 s), which was not kept, repaid sponsors after 12 blocks or on fixed days. Worst of 24 years, in BTC:

| Repaid | Usual | No patience for sweeps | Estimates three blocks late | All pinned |
|---|---|---|---|---|
| after 12 blocks | 1.0 | 1.2 | 1.2 | 1.0 |
| weekly | 2.2 | 2.4 | 2.5 | 1.6 |
| monthly | 5.3 | 6.1 | 6.6 | 2.1 |

Either of two sponsors may end up paying for all, so each needs the whole sum. The market is invented, and the model counts fees and not the coins that children tie up.
A wallet was first called low at three caps, 0.17 BTC, which a spike can use up within an hour. It is now twenty, 1.1 BTC.

## Devnets

The plan was for a plain devnet's memory to follow its seasoning. With a seasoning of 0 that would forbid every resume, which programs that follow the released documents use. So it follows only a seasoning above 0.
A sponsor gets as many equal coins as it keeps, so it sends nothing until something is stuck. Its port comes last, and a hosts file need not list it.

## Tests

`lab/sponsor-model/tests` plays the real state machine against the ledger's mempool, and checks the cap at every step. The state machine's own tests of bug 17 had a mempool of their own, and went with the vault's children. These replace them:

| Deleted `known_bug_17_…` | Replacement in `reorganisations.rs` |
|---|---|
| `a_recipients_undone_spends_keep_out_no_payouts_child` | `two_undone_spends_keep_the_child_out_until_the_payout_expires_and_then_it_is_paid`, with the control `a_child_evicts_a_recipients_only_undone_spend` |
| `a_payout_is_mined_again_although_a_withdrawal_has_needed_its_handle`, `a_payout_whose_handles_were_swept_…`, `a_payout_that_is_undone_after_its_change_was_spent_…`, `undone_descendants_keep_out_no_payouts_child_after_a_handover`, `an_undone_sweeps_child_pays_for_the_undone_payouts_above_it` | `undone_generations_are_raised_one_a_block_from_the_oldest` |
| `random_histories_with_handovers_are_paid_again_after_a_rewind` | `random_histories_with_handovers_are_paid_again_after_the_deepest_rewind`, with as many seeds and the same rates |

The old ones failed, and were marked so. The new ones pass, but only because they let the mempool expire what is in the way, so they promise less than the old ones asked for.

## Limits

- None of this has run against Bitcoin Core. The stand-in's anchors, expiry and conflicting children come from our reading of it. Packages pass between real nodes only opportunistically, and there is one node here.
- A statement proves what was paid, but not that each parent was the federation's.
- A sponsor acts only on a confirmed, present state, since an old one has old fee rates. So it raises no fee while the log stands still or fewer than t signers run.
- A wiped sponsor reads every block since `first_block`, and raises no fee meanwhile.
