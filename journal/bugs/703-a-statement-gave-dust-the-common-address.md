# 703. A statement gave released dust the number of the common address

**Status:** fixed.

**Found** by a tester, as TG5.

**How it showed.** Counted dust at address 1 had `number: 0` after its release, in `/v1/deposits`, on the statement and in the events. [Bug 670](670-released-dust-lost-its-address.md) and our first fix took the number from the index, which left the events and any gateway that never saw the dust.

**Cause.** Neither the state nor the motion had the number. No signature depends on it: `release_dust` leaves the coin, and never puts it in the vault.

**Fix.** The motion states it, as it does the amount, and the state checks that dust was counted at that address. See [entry 160](../160-where-counted-dust-lies.md).

**What no fix can do.** Releases under rules 4 or earlier keep the events that they had. A gateway that never saw that dust still has 0 for it in its list, and null on the statement.

**Tests.** `released_dust_keeps_the_number_of_its_address` and `every_list_and_statement_gives_released_dust_its_own_number`, which replaces the expected failure.

**Cost.** A new kind of motion. The old one stays in the format, so that stored logs and states open.
