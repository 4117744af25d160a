# 622. `account deposit --genesis --amount` showed another federation's fee

**Status:** fixed

**Found by:** a tester of the fixes (XG5).

**How it showed.** With our gateway and a rehearsal's, it showed 13,738 sat. Ours was 3,625.

**Cause.** The mistake of 477: the quote was taken from any gateway.

**Fix.** A gateway that names another federation counts as one that gave no quote.

**Test.** `the_genesis_file_keeps_another_federations_figures_out`.

**Cost.** One more call.
