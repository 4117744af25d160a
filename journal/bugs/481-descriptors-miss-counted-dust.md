# 481. The descriptors miss counted dust

**Status:** fixed.

**Found by:** a tester of the clients (G11), at `3033b191`.

**How it showed.** With 1,000 deposits held, `reserves` counted 1,500 sat at a numbered address that no descriptor covered.

**Cause.** The descriptors came from the state, which had only the totals of such dust. The first fix added the index's held deposits. A gateway that started from a trusted snapshot has none of the older ones, and could only say how much it missed.

**Fix.** The state notes each address that counted dust was paid to, so the descriptors need no index. See [entry 160](../160-where-counted-dust-lies.md).

**Tests.** `every_gateway_has_the_descriptor_of_counted_dust` and `a_restored_gateways_descriptors_cover_older_dust` demand the descriptor itself again. `counted_dust_is_covered_and_can_be_released_with_its_number` takes over a state that rules 4 wrote.

**Cost.** One entry of the state for each such address. A key that had counted dust under rules 4 gets one for every watched address, and so a descriptor.
