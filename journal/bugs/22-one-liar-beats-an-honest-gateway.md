# 22. Without the genesis file, one liar beats an honest gateway

**Status:** fixed

**Found by:** our own list of known weaknesses. An independent tester of the gateway, client and audit reproduced it at `d894cfd`, and found the case of the 400.

**How it showed.** `account deposit` showed the first gateway's address. `account withdraw` said "accepted for good" after the honest gateway had refused, and "nothing was paid" on a lone liar's word. When every gateway answered 400 `unknown_account`, it called that the end, and the liar sent the request once the account had money. `account balance` showed a liar's number, with or without the genesis file.

**Cause.** Reads asked one gateway, and a delivery took the first 200. Rule 4 of "A good client" counted a 400 as a refusal.

**Fix.** What nothing proves stands only if every gateway gives it: a balance always, and without `--genesis` an address or a fate too. A refusal is reported as their word. A 400 leaves the request undecided. No address is shown while the federation is halted. [The API's rules](../../docs/api.md#a-good-client) say the same.

**Tests.** In `lab/custody/tests/gateway/liars.rs`: `without_the_genesis_file_a_fate_is_believed_only_from_every_gateway_and_never_from_a_400`, `without_the_genesis_file_no_liar_shows_its_own_address_or_a_false_balance` and `no_liars_balance_is_shown_while_the_honest_gateway_catches_up`. Each fails without its part of the fix. The second used to demand a balance beside a gateway that never answers, which is the bug itself. That gateway now lags for one call, and the client must wait for it. All four attacks of the original case still take place, and none misleads the client.

**Cost.** One gateway that is down withholds a balance. Without `--genesis` it also leaves `deposit` without an address, and `withdraw` undecided after `--patience`, though the request is paid as before. `account balance` also fails if the gateways differ for 5 s, as they can for a very busy account. In each case, ask only those that you trust.

**What failed.** The trial fix asked only that those that answer agree. A liar then wins whenever the honest gateway defers the request, or is catching up. Our first fix kept that rule for balances.

**Review.** By reading, addresses and fates hold. The same reader found that a balance did not, which is mended. A second reader ran the original case again: none of its four lies is believed. The changed test is stricter, since its old step demanded the bug.

**Still open.** Nothing.
