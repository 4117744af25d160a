# 39. What miners had lost was not announced again, and two smaller stalls

**Status:** partly fixed

**How it showed.** There were three cases, all in virtual time.

1. Members' nodes held a sweep that paid enough, and a hundred blocks passed it over, but nobody submitted it again. The same happened to a payout after the signers had restarted one by one.
2. With a needed member 5 s away, nothing was signed in 30 minutes. At 4.9 s it was.
3. With `block_vbytes` at 1,500,000, a report on a backlog of full blocks had 144,689 bytes, and the log takes 131,072.

**Cause.** (1) Only what the log lists as stuck was announced again, and a sweep that pays enough is not listed. A signer that has restarted has no signatures to announce.
(2) A quorum slower than the longest timeout counted as unreachable. (3) A report was bounded in blocks, and not in chunks.

**Fix.** (1) A transaction's maker and the leads submit it again after each block, once more than three have passed it over. (2) A quorum counts until its answers are written off, after 120 s.
(3) A report takes no further block once it names 128 chunks.

What is left to try is for the leads to sign such a transaction again if they lack its signatures, or to fetch it from their nodes with `getrawtransaction`, which the stand-in ledger lacks.

**Tests.** `a_sweep_is_announced_again`, `a_quorum_that_is_five_seconds_away_pays_within_two_minutes` and `so_does_one_on_any_blocks_that_a_genesis_file_allows` are the original cases. Each fails without its fix.

**Cost.** One more submission in each block, by its maker and the leads, for each transaction that has waited over three. A backlog of full blocks takes more reports. Neither is measured.

**What failed.** Nothing else was tried. Real links still close when TCP has had no acknowledgement for 5 s, so the second fix helps with a member that is slow, and not with a network that is that slow.

**Review.** Three new seeds had failed with these fixes, and we ran them with the fixes switched off. The fixes only change their timing.
In hostile-ledger 700131 a reorganisation undoes a payout that can have no further child, while fees stay up: that is [bug 17](17-a-stranded-withdrawal-is-never-paid.md).
Thin-links 700154 fails without the first two fixes too, and 710120 then takes 290 s: they are in [bug 49's table](49-tests-that-fail-by-their-own-fault.md).
A member whose own link is congested now coordinates as if it were the lead, since everyone looks silent to it. None of these seeds failed through that, and we built no attack on it.

**Still open.** If miners lose a transaction that the members' own nodes still hold, and its maker and the leads have restarted since, nobody announces it again until those nodes drop it too.
`known_bug_39_a_payout_is_announced_again_after_the_signers_have_restarted_one_by_one`
