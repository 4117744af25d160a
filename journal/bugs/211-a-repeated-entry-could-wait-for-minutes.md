# 211. A repeated entry could wait for a thousand views

**Fixed.** `across_regions_an_entry_passes_a_leader_that_leaves_it_out…` once waited 120 s for an entry on a starved host, while the log grew.

**Cause, by reading.** The test appends the same bytes again and again, and reaches one of two leaders. For 500 ms of the log's time those bytes count as a late copy. If that leader lags across the limit, it alone answers "final", and the others queue the entry.
The writer never asked that leader again, so the entry waited for the turn that the others get once in 1,024 views.

**Fix.** While an append has no outcome, the writer also enquires of those that have called it final. Their word still counts meanwhile.

**Test.** `a_replica_that_alone_calls_an_entry_final_is_asked_again_and_its_word_still_counts`. The race itself was not staged.
