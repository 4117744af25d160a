# 17. A withdrawal that a deep reorganisation strands is never paid

**Status:** open

**How it showed.** A payout spent a deposit that a reorganisation deeper than `seasoning_blocks` then took away. The custodians abandoned the deposit and paid in all that was
missing, and none of the 0.25 BTC was paid. A payout that is undone after its change was spent also waits for as long as fees stay up.

**Cause.** A payout is never replaced, and its withdrawals are never queued again. Its good coins stay in a transaction that cannot be mined.

**Fix.** Not tried yet: let `Abandon` queue the stranded payments again, on other coins. They would be paid twice if the deposit returned, unless the new payout conflicts with
the old one, and P1 forbids that. A way must be found that rules out paying twice, or a proof that there is none.

**Still open.** An accepted withdrawal is never paid if a reorganisation deeper than seasoning takes away a deposit that its payout descends from:
`known_bug_17_a_withdrawal_whose_payout_a_lost_deposit_strands_is_still_paid`.
A payout that such a reorganisation undoes after its change was spent can have no child, and waits while fees stay up, as does a handover that needs its change:
`known_bug_17_a_payout_that_is_undone_after_its_change_was_spent_is_mined_though_fees_stay_up`.
