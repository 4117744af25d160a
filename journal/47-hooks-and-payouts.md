# Hooks, turns and parts

**Decision.** Every transaction ends in a pay-to-anchor output, the *hook*, and fees are raised from outside the vault. The reserve pays a transaction's cost once, when it is planned.
Payouts are signed in turn, and a withdrawal that needs more than 165 coins is paid in parts.

## The problem

P1 forbids replacing a transaction, so under version 2 of the rules a fee could be raised once for each change output, and the last bid had to be `max_fee_rate`. The reserve insured that for every coin and flight, and what it could not insure was prepaid.

- With 500,000 coins and a reserve of 1.25%, every request was prepaid and got a payout of its own. Five in six had no answer after two minutes, and the first cost 87,000 sat at a market of 2 sat/vB.
- With the recommended reserve, a burst of 1,000 a second took the price from 1,911 to 152,875 sat, and the rate to 22 a second.
- With an ample reserve, 500,000 withdrawals were accepted, which fill 18 blocks. `fee_patience_blocks` promises 12.
- The insurance was recounted over all flights for each payout. A block that planned ten took 27 ms.
- Bugs [17](bugs/17-a-stranded-withdrawal-is-never-paid.md), [57](bugs/57-a-prepaid-price-outruns-its-quote.md), [100](bugs/100-a-pinned-oversized-payout.md) and [107](bugs/107-a-last-bid-before-a-raise.md) had been given up, each for a reason that lay in this design.

A child of the hook spends no coin of ours, so it can be replaced as often as needed. That removes the last bid, and with it insurance, prepayment, handles, crumbs, backings, grandchildren and the six priorities.

## Choices

**The batch keeps reserving its coins.** The plan was to let it only count on the largest coins, and take them when it closes. Then every other taker of coins has to know what the batch counts on, and the 165 largest need a running sum.
Reserved coins are out of the pool, so reshaping and `disburse` cannot be wrong about them, and the books did not change. Selection is still a pure function (`planner/selection.rs`). Only the batch's cost has to be set aside, which `spare_reserve` does.

**A batch's cost is the sum of what each request added,** at the rate in its price. The first version repriced the whole batch for each request. After a rise, a joiner would then have had to cover its neighbours' shortfall, and a thin reserve would have refused it for good.

**A payout still cuts large change.** With one change output, a vault of a few giant coins stays one under steady demand, since payouts take each coin as it settles. So change of three pieces or more is cut, if the reserve can spare it.

**Withdrawals no longer pay for splits.** The surcharge could make a price many times its block space. Deposits pay for their pieces as before. So an owner of opening balances who leaves in steps now costs the reserve the splits, which `pool_coins` bounds.
That first let a depositor of 255 times the vault, who left in steps, cost the reserve 0.003 BTC a round at 10 sat/vB, since a split into two takes 144 vB for each new coin. Splitting only once coins hold three pieces turned that into a gain of 0.003 to 0.005 BTC.

**Ten parts at most.** That keeps the former bound of about 1,640 inputs. With at most two unsigned turns, it also bounds the signing that any withdrawal waits for, so the limits of 40 payouts and 4,096 inputs went, with the rule that stretched batches behind a long queue.
All parts are under one key, so that one committee signs the turn.
Where signing is slower than batching, two turns are unsigned at the end of nearly every block. A withdrawal in parts is then accepted only in a block that also brings signatures, so it may need a few tries, and under a load that fills every batch it waits behind the others. That was not measured.

**A batch under a key that cannot pay waits for no turn.** At first it did, and the test of a dead committee on real processes failed in one run of two: custodians passed the two payouts that they could see, and the batch then closed and blocked everything again.

**Signatures outlive a rewind.** A settled block remembers the whole flight. So an undone payout can be sent and raised by anyone at once, even if its committee has gone.

**Rule of seasoning.** Off regtest, `seasoning_blocks` must be at least `reorg_memory_blocks`. We did not make a plain devnet's memory follow its seasoning of 0, because no resume would then be possible there, and the runbook's drill for a deep reorganisation would freeze it.
On such a devnet a lost deposit can still strand a payout. At first nothing but the books knew of that, so its epoch never retired. [The review](verification.md#the-fees-of-rules-3-read-again) brought back what `abandon` did.

**The block space that may be promised** is 66% of `fee_patience_blocks` blocks, counted over unsettled payouts. The state cannot see what is mined but unsettled, so this errs on the safe side: with a depth of 6 it allows about one full block of payouts in each block, and with a depth of 30 a quarter of one.

**An unknown estimate does not count.** Taking the median of whatever is known would let one liar among two set the rate. Counting the unknown as votes for the old rate would keep two honest members of four from ever raising it. So with fewer than t known, the rate moves only as far as n − t + 1 of them agree.

**The market is no longer raised to `min_fee_rate`,** only what we pay. Else a market of 0.2 sat/vB would read as 1, and a payout would bid 3.25 where 2.25 will do. Reports keep their shape, with 0 for an unknown rate, because proofs embed them.

**Flights are indexed.** The arriving coins, the unsigned payouts and the payouts' size are running sums in `vault::Index`. No snapshot holds them, and `State::recount` checks them against a fresh count.

## Fault tests that were replaced

All are in `crates/federation/tests/federation`. The test world now signs every payout, and has an ideal sponsor that can be switched off. It checks after each event that no cost overdraws the reserve, with flat fees too, where before it allowed that.

| Was | Is | Why |
|---|---|---|
| `children.rs`: the bids, padding, shares and funding of a payout's children; `batches.rs`: `a_payout_of_a_small_vault_is_mined_although_fees_rise_twice`, `with_prices_on_a_payout_of_any_vault_can_outbid_a_pin_at_the_maximum`; `cover.rs`: `no_rises_overdraw_any_reserve_or_leave_a_payout_unmined`; `limits.rs`: `at_most_64_children_…` | `no_rise_costs_any_reserve_anything_or_leaves_a_payout_unmined`, `a_batch_pays_the_bid_at_its_close_…` | The state plans no child. The vaults and rises are the same, with an empty reserve too. Bids and pins are the sponsor's to test |
| `a_payout_that_is_mined_and_not_settled_gets_no_child`, `a_liar_buys_no_child` | `neither_a_rise_nor_a_liar_makes_a_mined_payout_stuck` | the same lies |
| `a_liar_buys_no_child_for_a_move_that_nobody_has_signed` | `the_log_takes_a_sweeps_signatures_only_once_it_is_stuck` | A sponsor can raise only what the log has signatures for |
| `the_log_keeps_a_childs_signatures_…` | `the_log_keeps_signatures_only_if_they_are_valid_…` | the same, for a payout |
| the seven `known_bug_17` of `children.rs`, its other tests of rewinds, and those of handles | `after_the_deepest_rewind_every_accepted_withdrawal_is_paid_exactly_once`, `an_orphan_that_a_payout_descends_from_is_raised_…` | It has handovers, lost deposits, spent change and lasting fees, and mines one generation a block. Its mempool has no descendants in the way: that delay is the ledger's, and is tested with the stand-in |
| `missing.rs`: `known_bug_17_a_withdrawal_whose_payout_a_lost_deposit_strands_is_still_paid` | `a_withdrawal_that_needs_a_deposit_is_paid_though_that_is_lost` | It now has the seasoning that real networks must have |
| `children.rs`: the children of sweeps and moves; `lasting_fees.rs`; `cover.rs`: handovers that begin with `sweep_cost` | the tests of reshaping | The reserve insures no handover |
| `known_bug_57_…`, `whoever_takes_the_large_coin_takes_no_prepaid_price_above_its_quote` | `whoever_takes_the_large_coin_takes_no_price_above_its_quote` | the same four vaults, and all must accept |
| `cover.rs`: prepaid quotes and waits for cover; `the_last_coins_of_a_vault_are_prepaid_…` | `a_thin_reserve_raises_no_price`, `a_request_that_cannot_pay_the_least_price_does_not_wait_for_coins`, `a_tiny_vault_of_small_coins_can_be_emptied` | Nothing is prepaid. The last no longer excuses any refusal |
| `an_oversized_request_waits_for_a_merge_…`, `an_ordinary_amount_in_a_vault_of_small_coins_…`, `ckbtc_no_payout_outgrows_…` | `parts.rs`, `a_vault_of_small_coins_pays_an_amount_at_the_price_of_its_size`, the last with a limit of 10,000 vB | Nothing is oversized |
| `no_more_than_forty_payouts_…`, `behind_a_long_queue_…`, the bound of 4,096 inputs | `no_more_than_two_payouts_and_a_batch_wait_for_signatures`, `requests_share_one_batch_…`, a bound of 330 | The bounds are tighter. A batch now has no limit of 30 s while nothing is signed, and could not be signed sooner if it had |
| `lost_deposits.rs`: `one_vote_passes_every_payout_…`, `…_returns_to_a_retired_key_…`, `…_after_its_epoch_has_retired_…`, `a_stranded_transaction_gets_no_child_…` | `later_withdrawals_are_paid_once_the_loss_is_paid_in_…`, `…_returns_to_an_old_key_…` | **Eased,** and since undone: the first three are back |
| `the_open_batch_changes_a_coin_that_a_rewind_has_undone_…` | `an_open_batch_with_a_lost_coin_is_closed_by_the_resume_and_is_missing` | **Eased** in the same way: with seasoning, no batch holds a deposit that can be lost |
| `an_owner_of_the_whole_vault_pays_for_the_splits_that_its_leaving_causes` | `an_owner_of_the_whole_vault_who_leaves_costs_the_reserve_no_more_than_its_splits` | **Eased.** See the choices above |
| `amendments.rs`: `a_higher_max_fee_rate_is_no_spike_either_…`; `limits.rs`: the two tests of merges' limits | `a_payout_that_fees_have_left_behind_is_mined_once_the_maximum_is_raised`; the tests of reshaping | Spikes and those limits are gone |

`no_request_is_accepted_behind_a_withdrawal_whose_coin_a_rewind_has_undone` now keeps its payout from the ledger, as a real node would, because a resume closes the batch that used to stay open.

Three tests kept their assertions, and needed other vaults so that reshaping leaves the coins that they are about: `a_burst_of_withdrawals_that_take_few_coins_each_…` and `whatever_an_account_does_…` have a `pool_coins` that makes their coins pieces, and `whoever_takes_the_large_coin_…` has a floor that stops a split.
`a_young_coin_is_credited_…` now sees the seasoned coin split for the request that had lacked coins, where it saw the next withdrawal accepted.

## On real processes

With Bitcoin's parameters, 40,000 coins, 1 BTC above the floor and no block, four signers took 400 withdrawals a second for 66 s, which was all that their one shared core could carry. The price stayed at 1,930 sat, and 26,188 withdrawals made 94 payouts.
