# 25. The proof of reserves passed after a theft, and with a shortfall

**Status:** fixed

**Found by:** an independent tester of the gateway, client and audit, at `d894cfd`.

**How it showed.** `audit --ledger` passed 100 blocks after a mined payout's change was stolen, and on an export that was made after the whole vault was. It also passed with 4 BTC of coins for 5 BTC of balances.

**Cause.** Change was looked up only once it had settled, which the thieves can prevent. For an export, every spend counted as newer than the log. The books' `shortfall` was printed, and not judged.

**Fix.** The change of every transaction in flight is watched in the blocks that have not settled. Spends are judged up to the ledger's tip as the audit began, for an export too, unless `--as-of` names the block at which
that was made. The members' own word on the tip is not used. With `--ledger`, a shortfall fails the audit, and so does a halt, during which the shortfall is unknown.

**Tests.** `an_audit_of_the_live_log_or_of_an_export_names_change_that_is_stolen_before_it_settles` and `an_audit_fails_if_every_coin_is_there_and_they_do_not_cover_the_balances`.
Both failed with their check switched off. On the original cases the audit now fails for each theft and for the shortfall.

**Cost.** An export of a busy federation needs `--as-of` to pass with `--ledger`, and the failure says so. The unsettled blocks are read whenever anything is in flight. Without `--ledger`, a shortfall is still only printed, since
that audit judges the log and not the money.

**What failed.** Nothing. No test was replaced.

**Review.** We found no theft that passes `--ledger`. The new test of [bug 24](24-audit-fails-an-honest-log.md) steals an undone payout's input, and the audit names it. `frozen` money counts toward the shortfall, so after a deep reorganisation
the audit also fails while a retired key's coins wait to be swept again. In 600 random histories nothing was frozen before a halt. We left a shortfall without `--ledger` as it is: an honest log has one
before its opening coins settle, and its export must pass.

**A hole, mended.** A later tester exported the log, and then had the last block replaced by one with a newer payout. `--as-of` took only a height, so that payout was called a theft, with no word of doubt. It now also takes the block's hash, which the documents advise, and spends in
blocks that have replaced that one are `spent_since`. A height cannot tell the two cases apart, and to pass such spends would let thefts in the last blocks through again. So with a height the audit still fails, and says that the block may have been replaced, and to give its hash.
`a_payout_in_a_block_that_has_replaced_the_one_noted_for_an_export_is_no_theft` fails without this, and also has a theft in the named block found.
What remains is no bug. With a height the audit does not know which block was meant, so it proves nothing, names both explanations, and says how to decide between them. That test asserts the doubt, and that the hash then gives the answer.

**Review of that mend.** On real processes an honest export passed by its hash after two blocks were replaced, with the payout below the noted height, on a shorter chain, and after a restart of the ledger, and an unknown hash was refused. No test was weakened.
