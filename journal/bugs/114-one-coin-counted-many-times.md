# 114. The proof of reserves counted one coin as often as the members had reported it

**Status:** fixed

**Found by:** an independent tester of the audit, on real processes.

**How it showed.** The ledger held one coin of 10 BTC. Four members of five reported that same output as a new deposit in each of five more blocks. `audit --ledger` found "6 coins unspent", worth 60 BTC, and passed.
Since the fix of [bug 110](110-a-deposit-left-out-of-a-block.md) it took a block that the auditor's node cannot compare, such as a pruned one.

**Cause.** Each coin of the books was looked up and added, and nothing demanded that their outpoints differ.

**Fix.** The proof of reserves looks up each outpoint once (`operator/src/reserves.rs`). Every further copy is `missing`, whatever its amount, and fails the audit. An audit without a ledger does not check this, since liars can as well invent outputs for that one.

**Tests.** `an_audit_counts_a_coin_once_although_liars_have_reported_it_again` fails without the fix. In the original case the audit now names the five copies and their blocks.

**Cost.** The audit keeps a set of the outpoints. No rule has changed.

**Open until rules 3.** When a copy has seasoned and its twin is still in the pool, the assertion "entered the pool twice" in `vault.rs` stops every node that applies that block.
We ran the original case that far: every replica, signer and gateway ended with a panic, so the log stood, and no vote could mend it. By reading, so does each restart, and an audit of that block, which then gives no report.

**It takes t liars.** With fewer, an honest member has voted for each agreed block, and each names the one before it. So the settled blocks are one valid chain, which holds a transaction once (a coinbase names its height).
A block leaves that chain only by a rewind, which makes an orphan of each transaction in it that paid us. Only settling again ends that, and abandoning does not. An orphan that returns is not classified, and gets back only the coins that were set aside for it.
Our own transactions are in flight whenever they are not settled, so their change is never taken for a deposit. `a_coin_is_in_the_books_once_however_often_and_wherever_it_is_mined_again` plays such rewinds, and so do the random histories.

**Given up at first.** The state does not remember spent outputs, so no rule could refuse every copy, and to drop the assertion would give one coin to two transactions, against P1. Nor is a copy the only way: we had members report an impossible amount, and its fee overflowed.
A check for each such lie would protect nothing. These members are beyond [the assumed adversary](../../SECURITY.md): they hold the key, and can take or freeze every coin without any report.

**Review.** Another tester ran 161 audits of honest logs on real processes, through rotations and four deep reorganisations, and none took a coin for a copy; false deposits under the txid of a payout in flight were `missing`. By reading, a false deposit is not looked up while a transaction that is planned later with that txid is in flight, which takes t liars and a block that is `not_compared`.

**Fixed in rules 3.** "Would protect nothing" was wrong: a log that stands takes no vote, so it cannot even be amended. Two rules cover the kind.

- An output is ignored if it is held already, or would take the books above 21 million BTC. Every later sum is then bounded. It takes a running sum of held deposits.
- A coin that meets its twin, in a pool or among the young coins of one block, is written off at the reserve's expense, with `coin_left`. This is in `Vault::add`, so it covers every way into a pool: seasoning, change, a release, and a batch that gives a coin back.

A copy of a coin that is already spent is still believed, since the state remembers no spent outputs. It makes a transaction that no ledger takes, and an audit with a ledger names it. With copies and a rewind together the books can also stop balancing, which every audit reports.
`no_report_of_a_threshold_of_liars_stops_the_state_machine` plays 24 histories in which any earlier transaction, ours too, is reported again, with amounts up to 2^64, among rotations, releases, rewinds and withdrawals.
