# 13. Held deposits became impossible to release

**Status:** fixed

**Found by:** independent testers of the signer and of the money rules, and the independent check of promises, at `d894cfd`. Our own list of known weaknesses already had the case of `may-leave`.

**How it showed.** `may-leave` said "Yes, for good" while a late 5 BTC was still seasoning, and after two operators had left nobody could move it. A coinbase was left under a retired key likewise. A stranger's 2,000 sat blocked the release of an unrelated 1 BTC. Rises in fees froze a late deposit's move. And when a move's money went on to a second retired key, the books took it for the depositors', deferred all requests, and allowed its release.

**Cause.** `may-leave` asked only whether an epoch had retired, and no epoch waits for a held deposit. A held deposit knew only the transaction that first brought its money among the ordinary coins. A move's child could take only half of the outputs that were left.

**Fix.** `may-leave` says "for good" only once a retired key has no need left (`needs_of_retired_keys` in `federation/src/retirement.rs`). The retirement itself waits for no held deposit, so a stranger who keeps paying the old address prolongs only the advice.

A held deposit now keeps a trail of the later transactions that carried its money and that no epoch waited for: its move's children, and the sweeps of retired keys. While an output of one is frozen the deposit cannot be released, and up to its amount is not counted against the depositors.

A move's first output holds the fee of a last child at `max_fee_rate`, and a child may take all that it spends (`planner/last_bid.rs`). Dust joins a move only while half of the move's value would still pay that fee. So a deposit that is worth moving at the maximum is moved at any rate up to it, if the reserve can spare the fee. A smaller one can wait for fees to fall, and its operators are told to stay meanwhile.

**Tests.** `a_held_deposit_is_followed_beyond_its_move` and `a_deposit_that_is_worth_moving_is_moved_whatever_fees_do` were expected failures. `a_held_deposit_is_followed_through_its_moves_child` and `neither_dust_nor_earlier_children_take_a_moves_last_bid` are new. The advice has `operators_stay_for_a_held_deposit_that_is_worth_moving_until_its_move_has_seasoned`, and on real processes `operators_of_a_retired_key_are_told_to_stay_until_a_late_deposit_has_moved`.

**Cost.** A late deposit keeps the old operators for up to twice `seasoning_blocks` more, and a coinbase for 100 blocks and `seasoning_blocks`. Anyone can bring that about with about 1,200 sat. After rises in fees, a move can cost the reserve all that was paid in, and not half. Each held deposit has one more field in a snapshot.

**What failed.** A trial of the advice looked only at deposits of at least `min_deposit`, and let operators go before a move had seasoned. A deposit that comes after the operators have left is [bug 51](51-a-deposit-after-the-operators-left.md).

**Review.** The check of promises later broke M9: a retired key's move that full mempools had dropped got no child. It now gets one once it is signed, also if the key that it pays has retired too. Two scenarios were eased to wait for the advice. [The longer notes](notes.md#bug-13) have those mends, their tests and the other reviews.
