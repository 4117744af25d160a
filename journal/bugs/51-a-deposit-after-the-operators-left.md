# 51. A deposit to an old address after its operators have left

**Status:** fixed

**Found by:** our own list of known weaknesses.

**How it showed.** A deposit to a retired key is held and reported, and a move is planned for it. If more than n − t of that key's operators have left, nobody signs the move, and the custodians cannot release the deposit.

**Cause.** Anyone can pay an address for ever, and only a threshold of its key's shares can spend from it. Each handover makes a new key, and the new committee has no share of the old one.

**Fix.** Each retired key is [reshared to the active committee](../58-bequests.md), at every handover, and `may-leave` waits for that. The heirs sign its moves.

**Tests.** `a_deposit_that_came_after_the_operators_left_can_be_released_without_them` was the failing test. `the_third_committee_moves_a_deposit_to_the_first_address` has real signatures, and `lab/chaos heirs` real processes.

**Cost.** One ceremony for each old key at every handover, in the background.

**What failed.** We first gave this up, since a signature under the old key cannot be made in advance, and both cures were new protocols. The remedy was to call former operators back.

**Still open.** Nothing that a design can fix. A key whose holders left too soon can only be forfeited, and past committees' shares stay valid: see the [threat model](../../SECURITY.md#when-an-assumption-fails).
