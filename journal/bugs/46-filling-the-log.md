# 46. Whoever pays can keep requests out of the log, and a lying leader can overspend

**Status:** partly fixed

**Found by:** our own list of known weaknesses, which argued it without a run.

**How it showed.** SECURITY.md argued three attacks. We built them on a replica's own queues and token buckets, without a network, and all three work.

- 1,400 accounts that each keep one paid request waiting fill a queue of 1,280, and keep a newcomer out for over a minute. Beside 1,000 it gets in.
- Sixteen accounts fill the best rank, and sixteen with one refusal each take the eighth that is left. An account with three refusals is still out after a minute.
- A leader that leaves each of three voters out in turn gets 7.75 MB past them in 100 s, where its share is 5. By reading, the same fault made `a_leader_gets_no_more_than_its_share_with_small_entries_or_with_large_ones` fail once in about 43 runs on a busy host, by 2%.

**Cause.** A full queue drops the newcomer's entry, and does not remember who was turned away. Worse ranks are served strictly in order, so waiting never helps them. A voter charged a leader only for the blocks that it voted for.

**Fix.** Before it judges a block, and before it credits what was earned meanwhile, a voter now charges that leader's last 16 blocks that got their quorum without it. It forgets those charges after 5 s without a vote for that leader.

**Tests.** `a_leader_gains_nothing_and_loses_nothing_by_showing_each_block_to_a_bare_quorum` was an expected failure, whose workload and limits its replacements keep. The leader's tests play the voters' buckets and not the engine. The test that had failed by chance passed 30 runs, which proves little.

**Cost.** A voter reads a block that it missed from its own store before its next vote for that leader. We did not measure that. On a full log, a voter that has lagged may refuse all of an honest leader's blocks for 5 s. With a smaller debt it may refuse some until the log has room, or until one fails for want of its vote.

**What failed.** In the first fix, a voter that judged one stale proposal and then jumped to the present held a debt, and charged each block that it refused for it. On a full log it never voted for that leader again. Hence the 5 s, without which `a_voter_that_has_lagged_soon_votes_again_for_an_honest_leader_of_a_full_log` fails.
By reading, a cancelled `verify` forgives what it had taken, and a rare double charge is such a debt too.

**Still open.** An attacker with many accounts can keep new requests out for as long as it pays their fees, and far more cheaply if the victim's last requests were refused. A leader that leaves each voter out for longer can put half as much again on the log as its share. Accepted withdrawals are still paid.
The tests are in `bulletin/src/replica/pool.rs` and `budget.rs`. In the first two, which have controls that pass, the attacker is always the quicker to take a free place. None of these cures has been tried.

- `known_bug_46_a_crowd_that_pays_keeps_no_newcomer_out`: draw lots for the places in a full queue. That only raises the price, since one owner's accounts look like a crowd.
- `known_bug_46_a_few_accounts_keep_out_none_that_has_had_refusals`: give out part of the eighth in rounds, whatever the rank.
- `known_bug_46_a_leader_gains_nothing_by_leaving_each_voter_out_for_long`: charge each block as it enters the log.
