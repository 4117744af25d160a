# 46. Whoever pays can keep requests out of the log, and a lying leader can overspend

**Status:** open

**How it showed.** SECURITY.md argued three attacks that nobody had built. We have now built them on a replica's own queues and token buckets, without a network, and all three work.

- 1,400 accounts that each keep one paid request waiting fill a queue of 1,280. A newcomer that asks before every block is still out after a minute. Beside 1,000 accounts it gets in.
- Sixteen accounts keep the best rank full, and sixteen more with one refusal each take the eighth that is left. An account with three refusals is still out after a minute, while one with a single refusal gets in.
- A leader that leaves each of three voters out in turn gets 7.75 MB past them in 100 s, where its share is 5.

**Cause.** A full queue drops its last entry, which is the newcomer's, and remembers nothing of who has been turned away. Worse ranks are served strictly in order, so waiting never helps them.
A voter charges a leader only for the blocks that it is asked to vote on.

**Fix.** None has been tried. For the leader, every replica could also charge the final blocks that it did not vote on. For the ranks, a part of their eighth could go in rounds, whatever the rank.
For the newcomer, a lottery for the places in a full queue would give it a chance at every try. But nothing tells one owner's accounts from a crowd's, so that would only raise the attacker's price.

**Tests.** The three expected failures below, in `bulletin/src/replica/pool.rs` and `budget.rs`. Each first plays a control that passes. In the first two the attacker is always the quicker to take a free place.
The third plays the voters' buckets and not the engine, so a fix that charges final blocks has to add that step to it.

**Cost.** None, since nothing has changed.

**Still open.** An attacker with many accounts can keep new requests out of the log for as long as it pays their fees, and far more cheaply if the victim's last requests were refused.
A lying leader can put half as much again on the log as its share. Accepted withdrawals are still paid. `known_bug_46_a_crowd_that_pays_keeps_no_newcomer_out`,
`known_bug_46_a_few_accounts_keep_out_none_that_has_had_refusals`, `known_bug_46_a_leader_gains_nothing_by_showing_each_block_to_a_bare_quorum`.
