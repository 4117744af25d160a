# 13. Held deposits became impossible to release

**Status:** partly fixed

**How it showed.** In four ways. `may-leave` said "Yes, for good" while a late 5 BTC was still seasoning, and after two operators had left nobody could move it. A coinbase that paid the active address ten blocks before a rotation was left under the retired key likewise. A stranger's 2,000 sat, whose move reached a key after that had retired, blocked the release of an unrelated 1 BTC. And a small rise in fees froze a late deposit's move.

**Cause.** `may-leave` asked only whether an epoch had retired, and no epoch waits for a held deposit. A release asked whether the retired key had *any* coin left. A move's only child bid the maximum or nothing.

**Fix.** `may-leave` now says "for good" only once a retired key has no need left (`needs_of_retired_keys` in `federation/src/retirement.rs`), and names up to five. The needs are held deposits that are worth moving, transactions from or to the key, coins under it, orphans that may return to it, and a last spend that has not seasoned or that a halt may undo. `deposits_held` names them too. The retirement itself still waits for no held deposit, not even a coinbase, since a move is paid only from what the reserve can spare. So a stranger who keeps paying the old address prolongs only the advice. A release now asks whether a coin of the deposit's own transaction or move is under a retired key. Since [bug 10](10-rises-in-fees-overdraw-the-reserve.md) a move has three outputs, and its children follow the market, each with up to half of what it spends. Fees that a move cannot pay from half of its own coins still make it wait, like a deposit that is not worth moving.

**Tests.** In the state machine, `operators_stay_for_a_held_deposit_that_is_worth_moving_until_its_move_has_seasoned`, `a_coinbase_that_paid_the_active_address_is_not_left_under_a_retired_key` and `a_move_that_reaches_a_retired_key_keeps_only_its_own_deposits_from_being_released`. All three fail with the needs switched off. On real processes, `operators_of_a_retired_key_are_told_to_stay_until_a_late_deposit_has_moved`. The original case of the late 5 BTC was run again, changed only to read the last grace height afresh. The operators were kept, and the deposit was released. `a_small_late_deposit_is_moved_although_fees_rise` shows the move's bids, and in the original case of 150,000 sat and a rise to 6 sat/vB the deposit was releasable after 15 blocks.

**Cost.** A late deposit keeps the old operators for up to twice `seasoning_blocks` more, and a coinbase for 100 blocks and `seasoning_blocks`. Anyone can bring that about with a payment of about 1,200 sat while fees are at their lowest.

**What failed.** A trial of the advice looked only at deposits of at least `min_deposit`, and let operators go before a move had seasoned. A trial of the release left moved deposits blocked. A deposit that comes after the operators have left is [bug 51](51-a-deposit-after-the-operators-left.md).

**Review.** A held deposit is followed only as far as its move's outputs, which is still open. A move that is never signed also keeps the operators of the key that it pays, for good. Two tests on real processes expected "for good" at the retirement, under a load whose deposits can come late, so they could fail by chance. They now wait if, and only if, a deposit is held and the advice names a retired key's need. A move's children add no coin of ours and are paid only from what the reserve can spare, so a stranger can overdraw nothing through them. But they take only half of what is left, which failed seed 2000356 of the simulator's `hostile-ledger`.
A second reader, by reading only, finds that those two tests and the outside check's wait for a member to be let go ease no limit, workload or seed. The two tests could be stricter, since they do not check that the need which the advice names belongs to the held deposit.

**Still open.** If a child or a sweep of a late deposit's move reaches a key that has retired meanwhile, the books take that money for the depositors'. New requests are then deferred until that key's operators have swept it, and the deposit can be released too early. The fix left to try is to follow a held deposit's money through those transactions. `known_bug_13_a_held_deposit_is_followed_beyond_its_move`. A small deposit's move also waits for as long as fees stay above what half of its coins can pay: `known_bug_13_a_deposit_that_is_worth_moving_is_moved_whatever_fees_do`.
