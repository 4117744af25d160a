# 46. Whoever pays can keep requests out of the log, and a lying leader can overspend

**Status:** partly fixed

**Found by:** our own list of known weaknesses, which argued it without a run.

**How it showed.** SECURITY.md argued three attacks that nobody had built. We have now built them on a replica's own queues and token buckets, without a network, and all three work.

- 1,400 accounts that each keep one paid request waiting fill a queue of 1,280. A newcomer that asks before every block is still out after a minute. Beside 1,000 accounts it gets in.
- Sixteen accounts keep the best rank full, and sixteen more with one refusal each take the eighth that is left. An account with three refusals is still out after a minute, while one with a single refusal gets in.
- A leader that leaves each of three voters out in turn gets 7.75 MB past them in 100 s, where its share is 5. On a busy host voters miss blocks by chance, and
  `a_leader_gets_no_more_than_its_share_with_small_entries_or_with_large_ones` failed once in about 43 runs, by 2%. We take that to be the same fault, but only by reading.

**Cause.** A full queue drops its last entry, which is the newcomer's, and remembers nothing of who has been turned away. Worse ranks are served strictly in order, so waiting never helps them.
A voter charged a leader only for the blocks that it voted for.

**Fix.** Before it judges a block, a voter now charges the same leader's last 16 that got their quorum without it. It does so before it credits what was earned meanwhile, and forgets those charges after 5 s without a vote for that leader.
A leader that leaves each voter out for longer still gains; charging each block as it enters the log would end that. Nothing has been tried for the other two. For the ranks, a part of their eighth could go in rounds, whatever the rank.
For the newcomer, a lottery for the places in a full queue would give it a chance at every try. But nothing tells one owner's accounts from a crowd's, so that would only raise the attacker's price.

**Tests.** `a_leader_gains_nothing_and_loses_nothing_by_showing_each_block_to_a_bare_quorum` was an expected failure before the fix. The test that had failed by chance then passed 30 runs on a crowded host, which is too few to prove much.
The three expected failures below, in `bulletin/src/replica/pool.rs` and `budget.rs`. The first two play a control that passes, and in them the attacker is always the quicker to take a free place.
The leader's tests play the voters' buckets and not the engine.

**Cost.** A voter that has missed a block reads it from its own store before its next vote for that leader. We did not measure that.
On a full log, a voter that has lagged may refuse all of an honest leader's blocks for 5 s. With a smaller debt it may refuse some until the log has room, or until one of them fails for want of its vote.

**Review.** The first fix claimed that an honest leader is never refused. But a voter that judged one stale proposal and then jumped to the present held a debt, and charged each block that it refused for it, so on a full log it never voted for that leader again.
Hence the 5 s. `a_voter_that_has_lagged_soon_votes_again_for_an_honest_leader_of_a_full_log` fails without them. By reading: replayed certificates meet a full bucket, a cancelled `verify` forgives what it had taken, a rare double charge is such a debt too,
a vote already waited on the store's mailbox, and only a view's own leader can get a block notarized in it. The two tests that replaced the expected failure keep its workload and its limits.

**Still open.** An attacker with many accounts can keep new requests out of the log for as long as it pays their fees, and far more cheaply if the victim's last requests were refused.
A lying leader can put half as much again on the log as its share. Accepted withdrawals are still paid. `known_bug_46_a_crowd_that_pays_keeps_no_newcomer_out`,
`known_bug_46_a_few_accounts_keep_out_none_that_has_had_refusals`, `known_bug_46_a_leader_gains_nothing_by_leaving_each_voter_out_for_long`.
