# 46. Whoever pays can keep requests out of the log, and a lying leader can overspend

**Status:** partly fixed, and the rest in the threat model

**Found by:** our own list of known weaknesses, which argued it without a run.

**How it showed.** SECURITY.md argued three attacks. We built them on a replica's own queues and token buckets, without a network, and all three worked.

- 1,400 accounts that each keep one paid request waiting fill a queue of 1,280, and keep a newcomer out for over a minute. Beside 1,000 it gets in.
- Sixteen accounts fill the best rank, and sixteen with one refusal each take the eighth that is left. An account with three refusals is still out after a minute.
- A leader that leaves each of three voters out in turn gets 7.75 MB past them in 100 s, where its share is 5. By reading, the same fault made `a_leader_gets_no_more_than_its_share_with_small_entries_or_with_large_ones` fail once in about 43 runs on a busy host, by 2%.

**Cause.** A full queue dropped the newcomer's entry, so its room went to whoever asked first. Worse ranks were served strictly in order, so waiting never helped them. A voter charged a leader only for the blocks that it voted for.

**Fix.** There is one rule for each, in `bulletin/src/replica`.

- Room in a full queue goes by lot. An account has one lot in each round, drawn from the replica's secret, so neither speed nor retries nor a choice of keys helps (`queue.rs`).
- A request of a rank above 0 also waits in a second queue, which ignores ranks and has half of their eighth (`pool.rs`). A gateway likewise gives every second place for such requests to the one that has waited longest.
- A voter keeps a second bucket for each leader, and charges it for every block as that enters the log, as of the block's timestamp or of now, whichever is earlier (`budget.rs`).

**Tests.** The three expected failures are now ordinary tests: `a_crowd_that_pays_keeps_no_newcomer_out`, `a_few_accounts_keep_out_none_that_has_had_refusals` and `a_leader_gains_nothing_by_leaving_each_voter_out_for_long`. Beside them, others try to steer the lots and the timestamps.
They play queues and buckets, and not the engine. The leader's tests keep their workloads and limits, but their liar now also spends the allowance for unequal delays, and the voter that has lagged may refuse no honest block, where it could refuse 17.
`worse_ranks_have_a_queue_of_one_second…` now counts the places in that queue, where it counted those in the pool.

**Cost.** While a queue is full, a request that had a place can lose it to a later one of its round, and its writer sends it again. Accounts with few refusals are sure of a sixteenth of the log ahead of those with more, where it was an eighth.
By reading, if timestamps run ahead of a voter's clock, it can refuse an honest leader's block just after that leader has spent all its savings.

**What failed.** The first fix charged a leader's last 16 missed blocks just before the next vote. A voter that had lagged then held a debt against an honest leader, and on a full log never voted for it again, so debts were forgiven after 5 s. A liar that left each voter out for longer still spent half as much again.
All that is deleted. Buckets that go by timestamps alone would earn nothing while the log's time stands still, so we did not build those.

**Given up.** An attacker with many accounts can still delay a request, on average until the log has carried one of each of its own. It pays a fee for each, or only one for each account if the victim's last requests were refused and a few fees a second fill the better ranks.
No rule can end that. One owner's accounts look like a crowd, and if more accounts ask than the log carries in a minute, some must wait for longer. A lasting queue would only make the same wait certain. Accepted withdrawals are still paid.
`known_bug_46_no_crowd_that_pays_keeps_a_newcomer_out_for_a_minute` shows it.

**Review.** On real processes, a tester reran the handover on thin links, and had 600 accounts overload a log of 40 kB/s while replicas were paused or killed, or beside junk with one leader's clock 0.9 s ahead: no honest block was refused, and each of some 80,000 transfers was credited once.
A newcomer to a full queue waited for up to 13 s, against 6 s before the lots; no leader lied in these runs, and the changed tests are as strict as before, but for the one that now counts places by rank, as the second queue requires.

**Second reading, for [the threat model](../../SECURITY.md#when-an-assumption-fails).** Every request in the attack pays, so the queue cannot tell it from a crowd. A price for congestion would let the attacker set what everyone pays, and a stolen account would pay any price. P4 begins at acceptance, so no promise is broken.

**Since then,** a request can [pay for priority](../240-a-price-for-the-last-room.md). A crowd must then outbid it with every request, at a gateway and for block space, and sets no price for whoever signs none. Replicas know no priority, so the expected failure stays.
