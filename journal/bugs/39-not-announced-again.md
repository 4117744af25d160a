# 39. What miners had lost was not announced again, and two smaller stalls

**Status:** fixed

**Found by:** an independent tester of the signer, at `d894cfd`.

**How it showed.** There were three cases, all in virtual time.

1. Members' nodes held a sweep that paid enough, and a hundred blocks passed it over, but nobody submitted it again. The same happened to a payout after the signers had restarted one by one.
2. With a needed member 5 s away, nothing was signed in 30 minutes. At 4.9 s it was.
3. With `block_vbytes` at 1,500,000, a report on a backlog of full blocks had 144,689 bytes, and the log takes 131,072.

**Cause.** (1) Only what the log lists as stuck was announced again, and a sweep that pays enough is not listed. A signer that has restarted has no signatures to announce.
(2) A quorum slower than the longest timeout counted as unreachable. (3) A report was bounded in blocks, and not in chunks.

**Fix.** (1) A transaction's maker and the leads submit it again after each block, once more than three have passed it over. So does one member in turn, chosen by the tip's height, which takes it from its own node with `getrawtransaction` if it lacks the signatures. That needs no quorum, and no honest lead.
(2) A quorum counts until its answers are written off, after 120 s.
(3) A report takes no further block once it names 128 chunks.

**Tests.** `a_sweep_is_announced_again`, `a_quorum_that_is_five_seconds_away_pays_within_two_minutes` and `so_does_one_on_any_blocks_that_a_genesis_file_allows` are the original cases. Each fails without its fix. `a_payout_is_announced_again_after_the_signers_have_restarted_one_by_one` was the expected failure, and `so_is_a_sweep_whose_maker_has_restarted_although_the_lead_submits_nothing` is new.

**Cost.** One more submission in each block, by its maker, the leads and one other member, for each transaction that has waited over three. Signers call one more method of their ledger node, `getrawtransaction`. It goes beyond the methods that the project's interface lists, so it is optional (see the review), and the stand-in now has it. A backlog of full blocks takes more reports. Neither is measured.

**What failed.** Nothing else was tried. Real links still close when TCP has had no acknowledgement for 5 s, so the second fix helps with a member that is slow, and not with a network that is that slow.

**Review.** Three new seeds failed with the first fixes, which only changed their timing: see [bug 17](17-a-stranded-withdrawal-is-never-paid.md) and [bug 49](49-tests-that-fail-by-their-own-fault.md).
A member whose own link is congested now coordinates as if it were the lead, since everyone looks silent to it. We built no attack on that.
A node without `getrawtransaction` only wastes its member's turn, and payouts go on. One that has it is enough, and with none, what every signer has forgotten is not announced again (`nodes_without_getrawtransaction…`). By reading, a node that lies can only have a transaction with the same txid sent back to itself.
