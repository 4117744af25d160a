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
