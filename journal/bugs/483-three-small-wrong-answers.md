# 483. An opening is called a transfer, a long patience panics, and an old event misses the schema

**Status:** fixed

**Found by:** a tester of the clients (G7 and G6), at `3033b191`.

**How it showed.** `log find` said of an opening "accepted, as a transfer". `--patience 500000000000y` panicked. The last `volume_opened` of rules 2 lacked `by_size`, which the schema required.

**Cause.** A catch-all arm, an overflow of the clock, and old events that are served as they were stored.

**Fix.** `log find` names the address. Patience ends at 30 years. The schema does not require `by_size`.

**Test.** `the_log_calls_an_opening_an_opening`, `the_fee_of_a_deposit_is_awaited_with_any_patience` and `the_schema_requires_no_field_that_the_last_event_of_rules_2_lacks`.

**Cost.** Nothing.
