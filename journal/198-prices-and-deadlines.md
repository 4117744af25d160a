# 198. Prices and deadlines

These are designs. **None is built or measured.** They are for what [shares](195-one-line-at-the-gateway.md) cannot do: a crowd of accounts looks like the public, and a newcomer waits behind all of it.

**A price that rises with the backlog.** Multiply `withdrawal_fee` by a factor that rises by an eighth for each ledger block in which block space was short, and falls likewise. A request whose `max_fee` is below the price only through that factor is deferred, and not refused, so nobody pays more than they signed. Accounts that are not busy pay no factor while shares still leave room.
The danger is [bug 46](bugs/46-filling-the-log.md)'s: an attacker then sets what everyone pays, and a stolen account pays any price. It also does nothing for turns or the log's bytes, whose backlog the state cannot see. There a gateway could order by `max_fee`, but an offer that is never charged is free. So compare them by what an attacker pays to keep a newcomer out for an hour. `overload.py` cannot: its flood and its probes sign the same `max_fee`.

**Above `max_fee_rate`.** A payout could pay the market if its requests' prices cover that, at no cost to the reserve. But its change and every earlier payout must get mined too, and P4 assumes a market within the maximum. So it needs a second kind of batch, behind no cheap payout. Until then custodians can raise the maximum.

**A short deadline** needs no new rule. A request expires at its id's time plus `request_lifetime_s`, with a proof, and the sender chooses that time. So a client can date its id back. Three things are in the way: `would_accept` calls a request doubtful in its last minute, an old id has used up its `liquidity_patience_ms`, and a gateway without that much history says `archived`. A signed deadline in the request is cleaner, but sheets prove an expiry by the id's time.

## A second reading of turns

This is of `270c3abc`, `c8a5d824` and `0deaf593`, by reading alone. **We found no fault.** We did not read the sessions' code.

- A payout's early members are fixed as it is planned, and number 2t − n − 1 in every list. So they and n − t liars stay one short, whichever list a liar names. A cue for another sharing of the key makes nobody early.
- With `payouts_per_turn`, passed payouts and earlier parts count among the last k − 1, which can only make a member wait longer.
- A lying founder that deals first leaves the first key with the default list. That costs only speed.
- The changed tests in `early_payout.rs`, `signing.rs` and `turns.rs` are as strict or stricter. The outside clause `turns` now lets a batch close in a moving line, as the protocol does, and keeps the bounds of 12 and 330. `batched` allows any list's trip, which is a little milder than the rule.
