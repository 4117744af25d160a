# 621. A restored gateway's cursor skipped released dust

**Status:** fixed

**Found by:** a tester of the fixes (XG2).

**How it showed.** A reader read all of a restored gateway's unfiltered `deposits`. Counted dust was released, and the cursor never met it, though a new walk did.

**Cause.** The fix of [480](480-released-dust-is-listed-twice.md) puts such dust behind the cursor. Our first fix had the restored gateway refuse cursors that would cross the release. A full gateway could not, since the cursor did not say what its reader lacked.

**Fix.** It now does, and any gateway lists that dust for such a reader at its release. See [entry 160](../160-where-counted-dust-lies.md). A search does the same, and finds the dust by its address too.

**What no fix can do.** A cursor that a restored gateway of rules 4 gave out is a bare number, like a full gateway's. It goes on as it did.

**Tests.** `a_restored_gateways_cursor_skips_no_released_dust_at_a_whole_one`, which was the expected failure. `a_reader_meets_each_released_deposit_once_at_whichever_gateways_it_reads`, `cursors_without_a_mark_go_on_or_are_refused_as_before`, `a_search_finds_what_was_held_where_the_history_begins` and `a_restored_gateway_repeats_and_skips_no_dust_that_is_released`. The last two took `archived` for a reader that had begun at the restored gateway, and now demand the deposit.

**Cost.** A reader that began at a full gateway still gets `archived` from a restored one across such a release. Gateways of rules 4 answer `archived` to the new cursors.
