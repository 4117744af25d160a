# 20. One lying gateway makes `account follow` call a paid request refused

**Status:** fixed

**Found by:** an independent tester of the gateway, client and audit, at `d894cfd`.

**How it showed.** With a liar listed before an honest gateway, `custody account follow --genesis` printed "is refused" and exited with 0, for a request that it had just proven accepted. Its user would sign again and pay twice. A liar's error text also reached the terminal with its escape codes.

**Cause.** `follow` read one gateway, and stopped at any status that sorts after its goal, which `refused` does. Errors printed a gateway's words as they came.

**Fix.** `custody account` now has one rule, in `operator/src/canvass.rs`: it asks every gateway, and shows nothing that one of them contradicts. `follow` drops an answer that denies the receipt, and shows a step only when all the others give it, with its output. If they disagree for `--patience`, it says that the request is accepted and that it cannot tell the rest. `gateway::Client` quotes, escapes and shortens a gateway's words in every error, so this holds for all commands.

**Tests.** `no_liar_makes_follow_show_a_false_fate` and `no_liar_writes_to_the_terminal`, in `lab/custody/tests/gateway/liars.rs`. Both fail on the old binary. The original case, on real processes, now prints "settled", and the escape codes are shown as text.

**Cost.** Each round waits for the slowest gateway, so a silent one adds up to 5 s to a request's proof, and 10 s to an address's. That is the client's timeout, and was not measured. A liar, or a gateway that is down or lacks the past, makes `follow` end without the payout's progress. Leave that gateway out then.

**What failed.** The trial fix only ignored `refused`, so a liar could still show "settled" with a false output. Removing control characters was not enough either: a liar's plain words could pass for ours.

**Review.** One 503 from the honest gateway, even just after it had contradicted the liar, made `follow` print the liar's "settled" and false output, and exit with 0. Nothing proves a payout's progress, so it now takes every gateway that does not deny the receipt
(`follow_takes_no_liars_word_while_the_honest_gateway_has_no_answer`, whose first case we saw fail without the fix).
A second reader, by reading only, found no way for a liar to have a false fate shown beside an honest gateway. But one silent gateway now makes `follow` give up on a paid withdrawal.
A tester of the clients then had a liar's `settled` believed for an evicted payout, since `follow` compared our words for the answers, which were the same. It now compares every field. Likewise `balance` shows the least `outflow_room`, and a refusal every gateway's reason
(`no_liar_chooses_a_field_that_the_words_for_an_answer_leave_out`). With all gateways silent, `follow` now ends after `--patience` (`follow_ends_when_no_gateway_answers`), and `quote` heeds `--genesis`
(`with_the_genesis_file_a_quote_takes_no_price_from_another_federation`, which came later, and fails with that mend undone).
Another tester reran that case on real processes, and `follow` now fails instead of calling the evicted payout settled. The other changes were only read.
