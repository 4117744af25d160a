# 404. `sponsor drain` paid any estimate

**Status:** fixed

**Found by:** an outside tester (F5).

**How it showed.** A node estimated 1,600 sat/vB while blocks were empty. Miners got 0.42 of 2.5 BTC, and the fee was not shown. With no estimate, the command could not drain at all.

**Cause.** The estimate was used as it came.

**Fix.** It is bounded by the signers' own rule, which is now `federation::estimate`. That rule does nothing while blocks are full, and a cap at `max_fee_rate` would still have cost 0.13 BTC. So a rate above the calm one is also refused if it exceeds `max_fee_rate`, or would cost over 1% of the coins. `--fee-rate` overrides all that, and each fee is printed.

**Test.** `a_drain_pays_a_dear_estimate_only_on_the_operators_word_and_none_while_blocks_have_room`.

**Cost.** In a true spike, the operator must name the rate.
