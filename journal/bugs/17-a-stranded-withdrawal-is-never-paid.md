# 17. A withdrawal that a deep reorganisation strands is never paid

**Status:** open

**Found by:** our own list of known weaknesses. An independent tester of the money rules reproduced it at `d894cfd`, and so did another's fresh seeds.

**How it showed.** A payout spent a deposit that a reorganisation deeper than `seasoning_blocks` then took away. The custodians abandoned the deposit and paid in all that was
missing, and none of the 0.25 BTC was paid. A payout that is undone after its change was spent also waits for as long as fees stay up.

**Cause.** A payout is never replaced, and its withdrawals are never queued again. A child can spend only change that no other transaction has.

**Fix.** None. The stranded payout is given up, since no rule can both pay it and rule out paying twice:

1. The old payout may be signed, and anyone may hold it. It has no expiry, and becomes valid again whenever the deposit is mined.
2. To pay the withdrawal we must sign a second transaction. The ledger keeps one of the two out only if they, or two of their ancestors, spend the same coin.
3. That coin cannot be ours, for two signed spends of it break P1. So it is one that the depositor controls, and the second payout must descend from a transaction of theirs that conflicts with the deposit. We cannot make one, and need never see one.
4. Without it, the deposit can return at any time. Two histories are alike up to the moment at which we pay again, and in one of them it returns in the next block. A rule that pays in the one pays twice in the other.

Waiting until a conflicting spend of the depositor's has seasoned does not close the gap. There may be none, as in the test, and this bug begins with a reorganisation that undid a seasoned block.
Custodians who accept the risk can pay the recipient from their own money. Should the deposit return, the loss is then theirs and no depositor's.

For the undone payout, every output of ours already has a signed spend, so P1 allows no child. A child of that later spend would make a package of three, which the ledger does not take, and which version 3 forbids.
So a fix has to act before the reorganisation: keep one change output of every payout unspent for `reorg_memory_blocks`. That ties up 0.008 BTC or more for each payout for that long, and not for one settlement, and keeps each old key for as long again. It has not been built.

**Tests.** Only the two expected failures below. The argument is by reading, and nothing else was run.

**Still open.** An accepted withdrawal is never paid if a reorganisation deeper than seasoning takes away a deposit that its payout descends from:
`known_bug_17_a_withdrawal_whose_payout_a_lost_deposit_strands_is_still_paid`.
A payout that a deep reorganisation undoes after its change was spent waits while fees stay up, as does a handover that needs its change:
`known_bug_17_a_payout_that_is_undone_after_its_change_was_spent_is_mined_though_fees_stay_up`.
