# 51. A deposit to an old address after its operators have left

**Status:** open

**How it showed.** A deposit to a retired key is held and reported, and a move is planned for it. If more than n − t of that key's operators have left, nobody signs the move, and the custodians cannot release the deposit.

**Cause.** Anyone can pay an address for ever, and only a threshold of its key's shares can spend from it. Each handover makes a new key, and the new committee has no share of the old one.

**Fix.** None without a new feature: each old key would have to be reshared to every later committee, or each address would need a second way to spend. The remedy is that enough former operators start their signers again, from the key files that they have kept.

**Tests.** The expected failure below. `a_deposit_that_came_after_the_operators_left_can_be_released_once_they_return` shows the remedy in the state machine.

**Cost.** None.

**What failed.** Nothing was tried.

**Still open.** A deposit to an old address after its operators have left is reported, but can be spent only if enough of them bring their key files back. `known_bug_51_a_deposit_that_came_after_the_operators_left_can_be_released_without_them`.
