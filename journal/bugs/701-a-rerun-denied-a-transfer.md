# 701. A rerun under a lower `--max-fee` denied an accepted transfer or opening

**Status:** fixed.

**Found** by a tester, as TG2.

**How it showed.** Without `--genesis`, it waited out `--patience`, and said that a gateway knew of no decision. Every gateway had accepted the request.

**Cause.** The fix of [bug 585](585-a-reruns-advice-paid-twice.md) looked every request up as a withdrawal.

**Fix.** It asks by the request's kind. An opening has no read by id, so it is taken from the first 1,000 results of a search.

**Test.** `a_rerun_under_a_lower_bound_reads_the_fate_of_a_transfer_or_an_opening`.

**Cost.** None.
