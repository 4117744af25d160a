# 703. A statement gave released dust the number of the common address

**Status:** partly fixed.

**Found** by a tester, as TG5.

**How it showed.** Counted dust at address 1 had `number: 0` after its release, in `/v1/deposits` and on the statement. [Bug 670](670-released-dust-lost-its-address.md) mended the first.

**Cause.** Neither the state nor the motion has the number, so the event has 0, and the statement read the event. No signature depends on it: `release_dust` leaves the coin, and never puts it in the vault.

**Fix.** The statement takes the number from the index's record. A gateway that never saw the dust gives null.

**Left.** The events `deposit_released` and `coin_left` have no true number. A gateway that never saw the dust lists 0 in `/v1/deposits`, where the field cannot be null without breaking clients. The cure is a number in the motion, which changes the rules and the motion's encoding, and was not tried.

**Test.** `a_statement_gives_released_dust_its_own_number_or_none`. `known_bug_703_a_restored_gateway_lists_no_wrong_number_for_released_dust` shows what is left.

**Cost.** One more read for each release on a statement.
