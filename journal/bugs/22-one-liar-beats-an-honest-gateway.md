# 22. Without the genesis file, one liar beats an honest gateway

**Status:** partly fixed

**How it showed.** `account deposit` showed the first gateway's address. `account withdraw` said "accepted for good" after the honest gateway had refused, and "nothing was paid" on a lone liar's word. When every gateway answered 400 `unknown_account`, it called that the end, and the liar sent the request once the account had money.

**Cause.** Reads asked one gateway, and a delivery took the first 200. Rule 4 of "A good client" counted a 400 as a refusal.

**Fix.** Without `--genesis`, an address or a fate stands only if every gateway gives it, and a refusal is reported as their word. A 400 leaves the request undecided. A balance stands if all gateways that answer agree. No address is shown while the federation is halted. [The API's rules](../../docs/api.md#a-good-client) say the same.

**Tests.** `without_the_genesis_file_a_fate_is_believed_only_from_every_gateway_and_never_from_a_400` and `without_the_genesis_file_no_liar_shows_its_own_address_or_a_false_balance`. Both fail on the old binary. All four attacks of the original case still take place, and none misleads the client.

**Cost.** Without `--genesis`, one gateway that is down now leaves `deposit` without an address, and `withdraw` undecided after `--patience`, though the request is paid as before. With `--genesis` one working gateway is still enough. `account balance` fails if the gateways differ for 5 s, as they can for a very busy account; ask one that you trust then.

**What failed.** The trial fix asked only that those that answer agree. A liar then wins whenever the honest gateway defers the request, or is catching up.

**Review.** By reading, addresses and fates hold. A balance does not, while the honest gateway has no answer. To demand every gateway for it too is the fix that is left, and would let any dead gateway withhold it.

**Still open.** While no honest gateway answers, `custody account balance` shows a lying gateway's balance, with or without the genesis file (`known_bug_22_no_liars_balance_is_shown_while_the_honest_gateway_catches_up`).
