# 51. A deposit to an old address after its operators have left

**Status:** given up

**Found by:** our own list of known weaknesses.

**How it showed.** A deposit to a retired key is held and reported, and a move is planned for it. If more than n − t of that key's operators have left, nobody signs the move, and the custodians cannot release the deposit.

**Cause.** Anyone can pay an address for ever, and only a threshold of its key's shares can spend from it. Each handover makes a new key, and the new committee has no share of the old one.

**Fix.** None is possible without a new feature. The ledger lets the coin move only with a signature under the old key, since the address has no other way to spend. That signature could come from three places.

- It could be made before the operators leave. But it covers the id of the paying transaction, which does not exist yet.
- It could be made by those who stay. They have fewer than t shares, and that so few can sign nothing is what the key is for.
- It could be made by those who have left, which is the remedy.

No rule of ours can keep a stranger from paying the address either. To credit the deposit without its coin would pay it out of other depositors' money, and to keep the operators for ever would end no handover. What would work is to reshare each old key to every later committee, or to give each address a second way to spend. Both are new protocols.

The [runbook's remedy](../../docs/runbook.md#late-deposit) is that enough former operators start their signers again, from the key files that they have kept.

**Tests.** `a_late_deposit_is_released_once_leavers_start_their_signers_from_their_key_files` plays the remedy on real processes. Two of the old key's four signers have stopped when the deposit comes. A leaver who has no data folder, configuration or custodian key left starts again, and the deposit is moved, released and credited. `a_deposit_that_came_after_the_operators_left_can_be_released_once_they_return` shows the same in the state machine.

**Cost.** None.

**What failed.** Nothing was built, for the reasons above.

**Review.** By reading, the argument holds: the address has one way to spend, and its signature cannot be made in advance.

**Still open.** A deposit to an old address after its operators have left is reported, but can be spent only if enough of them bring their key files back. `known_bug_51_a_deposit_that_came_after_the_operators_left_can_be_released_without_them`.
