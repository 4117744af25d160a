# Reshaping

**Problem.** Five files planned sweeps, splits, merges, moves and the coins that stay free, each with its own idea of a spike. A sweep waited out only a rise of the last eight blocks, and one paid over 20 times what it would have in the calm.
Each review also walked all flights several times, and the old key's largest coins until they held 45%, which is 450,000 of a million equal ones.

**Decision.** One operation with three occasions, in `planner/reshape.rs`. `pieces.rs` chooses the coins, as a function of an iterator and seven bounds. `patience.rs` says when. `moves.rs` feeds held coins to the same function.
The vault keeps a sum for each kind of flight, so a review passes over no flight, and over twice `pool_coins` coins at most.

## Which coins stay free during a sweep

| Tried | Result |
|---|---|
| The largest go first, until 55% is borrowed | Rejected on paper. What stays is the smallest coins, which make payouts dear, and nearly all the signing waits for the first settlement |
| The smallest go first | Rejected on paper. A thin reserve is spent on dust, and the new key has no value until the end |
| The largest coins that hold 45% stay, up to `pool_coins` of them | 99% of 40,000 coins were mined after 7 blocks, where rules 2 took 3. As payouts took from those coins, the share was made up with hundreds of crumbs |
| **Giants go, then small coins, then pieces** | Chosen. Half of the vault is in pieces at rest, so 45% stays with room to spare, and nothing need be counted. It takes 3 blocks again |

That order left a giant of 60% as the only free coin, so small coins now keep their own share beside one. A reserve that cannot pay for the whole sweep takes the largest first instead.

## Who can steer it

- **A lack of coins ends the patience,** and anyone with a balance can cause one. A depositor of many small coins could so have had them swept at 500 sat/vB, having paid for 50. So it hurries only a key that holds a tenth of the vault, and never the merging of surplus coins, which helps no request.
- **The history** takes one rate for each review, and not for each block. Otherwise the rate at the end of an outage would stand for all of it. Its rates are whole satoshis, so that noise delays nothing.
- **Late deposits** make moves, which count toward no limit. Those that are not valuable leave the cost of a handover in the reserve, and so do splits. Without that, splits spent a thin reserve before the rotation, and the largest coin stayed behind.
- **Merges that wait for cheap fees** fill the window and borrow coins. So a sweep counts only sweeps in its window.
- **An owner who leaves in steps** makes every other coin a giant. With giants above two pieces that cost the reserve 0.003 BTC a cycle, since a split into two takes 144 vB for one new coin. Above three, the reserve gains 0.003 to 0.005.

## Wrong guesses

- A stuck sweep was first raised at once only if its *sum* was valuable. The sweep that holds the last valuable coins also holds small ones, and waited a week. Any valuable input now counts.
- A split of nearly the whole vault still waits for 30 idle seconds. Without that, a program that withdraws its fresh deposit would wait a settlement.
- The histories that rewind as far as they may found a real fault in 3 of 48 seeds. A resume to `start_height` could go one block further than any other, and so strand the first block's coins.
- With Bitcoin's grace margin the benchmark's handovers took 18 blocks more, and one test's depositors ran out of money. Its ledger stamps nothing ahead, so the margin is 0 again.
- The benchmark's sponsor first did nothing. Its funding had been evicted by the scenario's first fee floor.

## Numbers

`custody bench vault --reserve-btc 20` from seed 101, which no run had used. These were played with the third order above, a sponsor of 7 or 10 BTC, and a grace margin of three hours on ten-minute ledgers. They were not repeated with the last order.

| Scenario | Requests | Reserve at its least, BTC | At the end | All fees over the market's | Mean price, sat | Sponsor's fees, BTC | Blocks of a handover |
|---|---|---|---|---|---|---|---|
| `year`, three seeds | 4.7 million | 19.9 | 103.9 | 1.36 | 9,379 | 11.3 | 891 |
| `hostile-clients`, three seeds | 260,000 | 19.8 | 28.4 | 1.39 | 2,272 | 0.01 | 139 |
| `fee-market`, three shapes, 10-minute blocks | 2.1 million | 19.8 | 27.5 | 1.33 | 2,680 | 0.77 | 95 |
| the same, 20 s | 0.4 million | 20.0 | 20.0 | 1.34 | 2,893 | 1.31 | 104 |
| the same, a block a second | 19,000 | 19.6 | 18.6 | 1.30 | 3,496 | 1.08 | 103 |

Under rules 2 `year` began with 35 BTC and ended with 78.6, at 1.50 times the market and a mean price of 13,334 sat. `quarter`, `outbid`, `full-blocks`, the `slow` scenarios and the slower runs were not played.

**Sizes.** The year's reserve never fell below its start, with one vote a month. So 20 BTC is for an emergency handover: by its formula, `sweep_cost` was about 17 BTC at the year's most, 54,829 coins. The sponsor's dearest month took 5.1 BTC and 209 coins at once, so 7 BTC in 600 coins has room.

**Sweeps on real processes,** `bench handover --signers 4 --replace 1 --depositors 2000 --seed 7`, alternately. The host's load was 240 to 1,160 on 32 cores, so these show only that it works. All were correct, and refused nothing.

| Coins | `sweep_s`, rules 2 | Rules 3 | `handover_s`, rules 2 | Rules 3 | p99 wait in ms, rules 2 | Rules 3 |
|---|---|---|---|---|---|---|
| 40,000 | 4.5, 3.2 | 5.2, 4.2 | 18.7, 18.9 | 27.6, 26.8 | 138, 122 | 142, 122 |
| 500,000 | 54.1 | 27.0 | 60.2 | 37.8 | 205 | 125 |

The benchmark now seasons for 4 blocks, which a retirement waits for twice. That should be the 8 s more at 40,000 coins, but no run without seasoning has shown it. Whether the second more in `sweep_s` is noise is open too.
In virtual time `fast-blocks` is the same under both: 3 blocks for 99% of the coins, and 139 for the handover.

**A million equal coins** were merged and handed over in the state machine alone, with every one of four requests a block accepted at once (`VAULT_COINS=1000000`). The test first took minutes, because its own members scanned the funding block anew for each chunk.

## Tests that changed

Nothing overdraws the reserve now, and the vault makes no children. So each test that asserted one of those was wrong.

| Was | Is | Why |
|---|---|---|
| `lasting_fees`, three tests | `random_histories_end_well_although_fees_stay_up`, and `…_and_parameters_are_amended` | They end at `max_fee_rate`, where the old ones ended at a random rate, and also rewind |
| The histories' operator, who with flat fees paid in only for small coins | pays in when a retirement has waited 30 blocks and the reserve cannot afford a handover at that day's rate | **Eased:** with flat fees, large coins used to overdraw the reserve |
| Five tests in `cover` of handovers that begin with `sweep_cost` | `a_handover_that_begins_with_sweep_cost_ends_whatever_depositors_and_fees_do`, with single deposits and floods of gifts | **Eased:** a flood of credited deposits, paid for at 50 sat/vB and swept at 500, now waits for a top-up with the alarm on |
| `a_handover_after_a_rise_leaves_the_coins_to_pay_every_balance` | the same, with a top-up at 100 sat/vB | **Eased,** for the same reason |
| `known_bug_14` | the same name without the prefix, beginning with `sweep_cost` and not with nothing | An empty reserve is bug 10 |
| `only_fees_that_stay_make_a_sweep_take_the_reserve_below_zero`, `an_epoch_retires_although_the_reserve_runs_out`, `accepted_withdrawals_are_mined_although…`, and the benchmark's `a_vault_that_cannot_pay…` | the same faults; the reserve stays at or above zero, and an unaffordable handover waits | They demanded an overdraft |
| `no_amount_leaves_a_payout_without_the_money_for_its_children…`, `stuck_dust_does_not_lower_the_bid…`, `fedimint_5453` | the same faults; the payout is the first that a sponsor may raise, and is never planned again | No children |
| Three tests of a move's or a retired key's child | `a_move_to_a_key_that_has_since_retired_is_raised_and_so_is_its_sweep` | No children |
| `a_depositor_cannot_make_a_first_child…`, `one_rise_costs_the_new_market_with_padding`, `an_oversized_payout…`, `a_join_that_two_rises_overtake…` | deleted; the sponsor's tests bound a child's fee, and `parts` has large withdrawals | No children, oversized payouts or joins |
| Two tests that no crumb is left | `a_small_coin_of_our_own_making_holds_up_no_later_handover_and_is_left_only_if_that_is_cheaper` | **Eased:** such a coin is no longer joined in advance |
| `a_passing_spike_writes_off_no_coin…`, `surplus_coins_are_merged…` | the same, with a patience longer than the spike | The patience replaces the test for a spike |
| `merges_wait_out_a_spike_and_leave_most…` | 45% stays free, not 75% | One share for all reshapes |
| `a_giant_deposit_is_not_cut_up…` | no longer demands a split | The reserve there is below a handover's cost |
| `hand_over_after` in `dust` | its flat fee covers a payout | **Eased:** small coins may take the reserve to its floor, where a withdrawal that costs more than it pays is refused |
| Tests that move dust, and `the_least_withdrawal_is_never_refused…` | larger dust, more of it, a lower rate or fewer pieces, or a wait for the price | A move now pays for a hook, and holds 165 coins. Each still asserts that its fault happened |
