# 479. A dead gateway hides a quote's refusal, and a deposit's fee

**Status:** fixed

**Found by:** a tester (TG15 and TG13).

**How it showed.** With one gateway dead, `account withdraw` of dust waited out its patience, and then said only "Connection refused". `account deposit --genesis --amount` failed at once.

**Cause.** [Bug 424](424-no-patience-for-a-restart.md)'s fix took a refusal for no answer, and the first error was the one shown. A deposit's fee was asked for once, and needed every gateway, unlike its other terms.

**Fix.** A refusal from a gateway of our federation ends the wait for dead ones, and is shown first. A deposit's fee is awaited for `--patience`. With `--genesis` it is the highest that any gateway names, and the answer says how many named none.

**Test.** `a_dead_gateway_hides_no_refusal_of_a_quote`, `the_fee_of_a_deposit_is_awaited_with_any_patience` and `a_proven_address_comes_with_its_fee_while_a_gateway_is_down`.

**Cost.** While the honest gateways are down, a liar can end the wait for a quote. Nothing is signed then.
