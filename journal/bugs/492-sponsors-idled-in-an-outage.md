# 492. Sponsors idled while the log stood still

**Status:** fixed.

**Found** by an outside tester (W5). Two replicas stopped and fees rose. A broadcast payout was unmined after 24 blocks.

**Cause.** A sponsor acted only when caught up, and took both the rate and the stuck list from the log.

**Fix.** `Sponsor::step_alone` raises the last state's payouts by the sponsor's own node. See [entry 107](../107-sponsors-that-go-on.md).

**Test.** `a_sponsor_raises_a_payout_while_the_log_stands_still`.

**Checkers.** The caps in `lab/outside/promises/sponsors.py` and `lab/harness/src/hostile/sponsors.rs` went by the log's bids alone. Each now also allows the bid for the highest market that the run had set, but only if fewer than t members had reported the ledger's tip when the child was first sent. Two forged histories in `lab/custody/tests/cluster/checker.rs` show that the second still objects if the log keeps up, or the fee exceeds that bid.

**Review.** The two checks of a child's cap had to allow the ledger's own market while the log lags. A second reader found them looser than needed: they also counted the moment after each healthy block as a lag, and the Python one had no falsification for it. Now the reports must still be missing a second later, or the log must have had no block for 2 s. Each has a falsification in that moment, which the looser check let pass. The sponsor needed no change.

**Cost.** In an outage, one node's estimate sets the bid.
