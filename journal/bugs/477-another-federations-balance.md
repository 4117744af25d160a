# 477. Another federation's balance is shown despite `--genesis`

**Status:** fixed

**Found by:** a tester of the clients, at `3033b191`.

**How it showed.** A rehearsal's gateway gave 900,000,000 sat for an account that had 40,000.

**Cause.** `account balance` and `account statement` ignored the genesis file.

**Fix.** Both compare each gateway's `federation_id`. A balance fails and names the gateway, and a statement goes on to the next.

**Test.** `the_genesis_file_keeps_another_federations_figures_out`.

**Cost.** One more call. With `--genesis`, a statement asks one gateway at a time.
