# 621. A restored gateway's cursor skipped released dust

**Status:** partly fixed

**Found by:** a tester of the fixes (XG2).

**How it showed.** A reader read all of a restored gateway's unfiltered `deposits`. Counted dust was released, and the cursor never met it, though a new walk did.

**Cause.** The fix of [480](480-released-dust-is-listed-twice.md) puts such dust behind the cursor, and guarded only lists by account.

**Fix.** Every cursor without a `status` that would cross such a release gets `archived`, since the gateway cannot tell whether its reader has met the dust elsewhere. A walk that begins after the release has met it. Its cursors say so, and go on.

**Left,** without a test. `search` there does not find the release of a deposit from before `history_after`. By reading, a reader also misses the dust if it takes a restored gateway's cursor to a full one, or if a restored gateway has pruned too and the cursor is among the deposits that pruning kept. `status=credited` skips nothing.

**Test.** `a_restored_gateway_repeats_and_skips_no_dust_that_is_released`. It used to demand an empty page for a full gateway's cursor, which looks the same as one that would skip.

**Cost.** After such a release, readers without a `status` must start again at that gateway.
