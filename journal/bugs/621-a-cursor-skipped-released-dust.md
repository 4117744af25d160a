# 621. A restored gateway's cursor skipped released dust

**Status:** partly fixed

**Found by:** a tester of the fixes (XG2).

**How it showed.** A reader read all of a restored gateway's unfiltered `deposits`. Counted dust was released, and the cursor never met it, though a new walk did.

**Cause.** The fix of [480](480-released-dust-is-listed-twice.md) puts such dust behind the cursor, and guarded only lists by account.

**Fix.** Every cursor without a `status` that would cross such a release gets `archived`, since the gateway cannot tell whether its reader has met the dust elsewhere. A walk that begins after the release has met it. Its cursors say so, and go on.

A search by txid or address now begins with the deposits that were held where the history does, so it finds them, released or not. A cursor among the deposits that pruning kept also says which release it has met.

**Left.** A reader that takes a restored gateway's cursor to a full one does not meet that older dust when it is released. Its first page had a `history_after`, and `status=credited` skips nothing: `known_bug_621_a_restored_gateways_cursor_skips_no_released_dust_at_a_whole_one`. A search by address cannot find dust whose address the gateway never saw.

**Tests.** `a_search_finds_what_was_held_where_the_history_begins`, `a_cursor_among_the_deposits_that_pruning_kept_skips_no_released_dust`, and `a_restored_gateway_repeats_and_skips_no_dust_that_is_released`. The last used to demand an empty page for a full gateway's cursor, which looks the same as one that would skip.

**Cost.** After such a release, readers without a `status` must start again at that gateway. A search by address there reads the deposits that were held at its start.
