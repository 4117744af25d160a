# 750. The clocks' error counts the funding

**Status:** fixed. Only a figure of the benchmark is wrong.

**Found** on 122 machines, where `clock_error_ms` was 42 to 1,633. It grew by about 0.5 ms for each second since the federation's funding.

**Cause,** by that rate and by reading. The figure is the largest bound of any first acceptance in the ledger's record. A bound grows by 500 ppm of the time to the nearest reading of the clock, and the funding's rows are far older than the benchmark's first reading. No wait ends at one of them.

**Fix.** Count only the rows since the first request.

**Test.** `the_clocks_error_counts_only_what_can_end_a_wait`.
