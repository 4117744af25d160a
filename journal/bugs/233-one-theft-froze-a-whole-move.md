# 233. One stolen late deposit froze the others in its move

**Status:** fixed, but for [287](287-a-theft-freezes-a-shared-move.md)

**Found by:** a second reader of bequests. It takes t key files of a past committee.

**How it showed.** A move had up to 165 deposits. If former members spent one, even to refund its payer, the move could never be mined, and P1 gives its other coins to no second transaction.

**Fix.** A valuable coin, which is one worth over 1,000 times its input's fee, has a move to itself, while fewer than 64 moves of its key are in flight.

**Left.** Smaller coins, and those of a flood, still share moves. Whoever can freeze those holds their key, and could take them all. A dead move stays in flight, with the alarm `deposits_stranded`. Its deposits are never credited,
but the books go on counting them, and only an audit with a ledger shows the loss. [Entry 68](../68-mending-known-faults.md) has the options.

**Tests.** `former_members_who_spend_late_deposits_freeze_no_other_that_is_valuable`, and `of_a_flood_of_valuable_deposits_only_the_largest_move_alone`.

**Rules 4.** `Abandon` now takes a stuck move. It is cancelled as a forfeit cancels one, and its deposits are lost, so the books and audits no longer count them. No coin is signed for again, so P1 holds. `a_vote_writes_off_a_move_that_is_not_mined_and_it_counts_once_if_it_is_after_all` shows it.
