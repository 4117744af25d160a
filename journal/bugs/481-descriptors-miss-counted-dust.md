# 481. The descriptors miss counted dust

**Status:** fixed, but for some dust that rules 4 counted.

**Found by:** a tester of the clients (G11), at `3033b191`.

**How it showed.** With 1,000 deposits held, `reserves` counted 1,500 sat at a numbered address that no descriptor covered.

**Cause.** The descriptors came from the state, which had only the totals of such dust. The first fix added the index's held deposits. A gateway that started from a trusted snapshot has none of the older ones, and could only say how much it missed.

**Fix.** The state notes each address that counted dust was paid to, so the descriptors need no index for it. See [entry 160](../160-where-counted-dust-lies.md).

**Tests.** `every_gateway_has_the_descriptor_of_counted_dust` and `a_restored_gateways_descriptors_cover_older_dust` demand the descriptor itself again. `counted_dust_takes_no_room_and_can_be_released_with_its_number` and `older_dust_is_found_in_the_index_or_presumed_within_a_bound_or_else_given_as_a_total` take over a state that rules 4 wrote.

**Left.** A restored gateway cannot know where dust from rules 4 lies. It lists every address that could have been paid, up to 100,000, and gives the total of the rest as `uncovered`.

**Cost.** One entry of the state for each such address. While a key has dust from rules 4, each call reads every held deposit.
