# Wrong answers at the surface

Five answers were wrong for one reason: the surface worked something out by itself, which the state machine or the command already knew better.

## Quotes

A quote priced future witness versions, the vault's own address and dust, and acceptance then refused them. It had its own path to the price.
`State::foresee` now runs acceptance's own function on a request whose payer can afford anything. So a new check reaches quotes with no further work.

- **A shared list of static checks** was the first idea. It would have missed `over_limit`, `insufficient_liquidity` and `reserve_low`, and the next check that someone adds.
- **A deferral keeps its price.** A client that meets a pause should sign and keep sending, as it did. The quote names the deferral.
- **The status.** 422 for all would have matched the answer. But the released example bridge takes only a 400 from a quote as final, and would have asked about a dust order for ever.
  So what can never be paid is 400, and what may pass is 422, on which that bridge waits.

## "Covered"

1,000 BTC paid to a retired key whose holders had left were "covered", because `frozen` left held deposits out, so that a stranger could not stop withdrawals.
One figure served two purposes. Now the deferral `short` goes by the old figure, and every report also by `frozen_held`.
It is part of `shortfall`, since released clients take a shortfall of 0 for cover. The price is that a bridge which stops minting on any shortfall can be stopped by someone who parks more than the reserve under an old key, until that is moved.
Coins under a key that was never activated count too. Coins under a serving key that lacks signers are `unattended`: status and the dashboard then do not say yes, but the audit passes, as absence ends by itself.

Two tests in `retirement.rs` asserted a shortfall of 0 in order to show that a stranger stops nothing. They now assert the exact shortfall, and that nothing is deferred.

## Carried motions

A carried motion no longer applies, so it was shown as void. The state could not tell the two apart, and forgot both at their expiry. It now keeps a carried motion's id for ever, in the map that it had, so its encoding stays.
Collecting events while the command replays the log would have failed from a snapshot. Rules 2 kept no such record. Its rotations are known from the proofs' votes, and its amendments from the next volume's namespace. Of its other motions the command says that it cannot tell.

## Defaults in the help

The help printed `Params::default()` with two patches, while the command called `Params::recommended`. It now calls what the command calls, and finds what a value follows from by changing each other parameter in turn.

## `expired`

It was inferred from a missing record in the index, and invites a second payment. It now takes a sheet that shows the expiry. Closed sheets alone would have given 503 for up to 5 s after each expiry, so the state's open sheet counts too.
The 404 of a single withdrawal or transfer had the same flaw, and has the same check. `custody log find`, balances and `unknown_account` come from the log or the state, and were sound.
`motion check` for an abandonment did infer from missing data: a ledger node that was behind "did not have" the deposit. It now says that it cannot tell.

## Parts and fractions in the API

- **The index only gained a table,** for parts. A new kind of stored event was the obvious way to keep their number, but the release of rules 2 reads the same index whenever a gateway replays old blocks, and would have panicked on it.
- **`parts` is left out where there is one,** in a withdrawal and in its event. So all that was decided before the upgrade reads as it did, with no knowledge of where the upgrade was.
- **`fee_rate` is rounded down,** and `fee_rate_kvb` is exact. Rounding up is how 0.2 became 1, and a fraction in the old field would break typed clients.
- **`stranded` stays** in `/v1/transactions`. Generated clients require it, and a devnet without seasoning can still show it. `child` was optional, and is gone.

## Alarms for a service that has stopped

`ledger_stalled` goes by the time since a block last settled, which the state already had. Timing the tips in the gateway would have begun afresh at each restart.
At twelve intervals, Bitcoin raises it by chance with a probability of e⁻¹² for each block, which is about once in three years.
`payouts_behind` used to follow the deferral, which a pause hides. It now looks at the oldest payout, and says whether that lacks signatures or a mempool.
`transaction_stuck` and `retirement_stalled` leave out what only waits for cheap fees, or each handover would raise them for a week.

## A log that stands still, with every member up

`after_a_power_cut_status_names_the_replica…` timed out in one run and passed in the next. Our first guess was that `status` could say nothing without confirmed blocks. By reading, it was the opposite.
Polls prove the present without a new block, and `log_stalled` meant only "not at the present". So a gateway whose members all answered raised no such alarm, though nothing could be accepted. The alarm now also follows the stall itself, and the test of a slow log demands it.
Whether a gateway that was started on such a log began to answer was chance: it did if the proof came before its last block. It now starts only on a live log, as the documents say. To start on the proof alone would give more reads after a power cut, and is not built.

## One round of votes for a dead committee

After the `pass` votes, requests were turned away for good. We guessed that a broadcast payout without `Signed` held a turn. A trace of the transactions showed instead that a third payout appeared, from the open batch, when the first was passed.
The test had voted within a second or so of `key_frozen`, which can come well before `presence_ms` is over, since the survivors report that they lack peers. Until then the rules count on the key, and give it even new requests.
The rule had a hole too: the batch of a key that cannot pay waited for no turn, but still for the gap, up to 30 s. It now closes in the block that shows the absence, so from then on the list is complete. The runbook says when that is.

## Fault tests that changed

| Test | Change | Why |
|---|---|---|
| `a_lost_deposit_is_abandoned_and_then_payouts_go_on_and_its_epoch_retires` | The same fork, with seasoning equal to the memory. The withdrawal of the doomed deposit must be refused, where it was accepted and stranded. | Passing stranded payouts is deleted, since seasoning leaves none. |
| `an_amount_that_no_transaction_can_fund_is_refused_and_costs_nothing` | It is `an_amount_that_no_ten_payouts_…`, with five times the coins and eight times the amount, and it checks the quote too. | The old amount is now paid in parts, which has a test of its own. |
| `a_handover_that_waits_for_seasoning_is_not_called_stalled` | It forbids the alarm's code, and not one wording, and demands that the handover really stood idle. | It passed once the alarm was reworded. |
| `operators_see_a_high_outflow_…` | The withdrawal over the limit fails at its quote, with 400, and nothing is signed. | Quotes check the limit now. |
| `a_motion_to_pass_a_payout_fails_its_check_…`, `a_payout_that_nobody_can_sign_is_passed_…` | Three signers listen where no peer finds them, where two were killed. | With fewer than t signers running, no withdrawal is acknowledged any more. |
| `a_motion_to_pass_a_payout_fails_its_check_…`, on a second reading | The signers return one at a time, and the check must still fail at t − 1. | The rewrite tried only t − 2, and would have missed an error of one. |
| `custodians_let_later_payouts_pass_those_of_a_dead_committee` | It waits until the dead are absent, and then has one round of votes, as in the release. | It had been eased to vote until the backlog cleared. In the release the dead were killed before the rotation. |
| `a_lost_replica_returns_at_another_address` | One signer is killed before the quote that must fail. | Answers from all members now show the present without a quorum of replicas. |
| the example bridge's check | Dust must be refused at the quote. A new order, a transfer to oneself, must be refused after signing. | The same. |
