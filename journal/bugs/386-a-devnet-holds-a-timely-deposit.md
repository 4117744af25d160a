# 386. A devnet held a timely deposit as late

**Status:** fixed

**Found by:** an outside tester (W17).

**How it showed.** Members' nodes lagged behind a burst of 100 blocks, and a deposit from before the vote was held.

**Cause.** Bitcoin's rule for timestamps pushes a burst into the future. A devnet's `grace_margin_s` is 0, so those blocks seemed to follow the activation.

**Fix.** The devnet's ledger stamps no block ahead of the clock, which is what a margin of 0 assumes. The model under the simulator keeps Bitcoin's rule.

**Rejected.** A margin of three hours makes every handover that long, and a short one fails on a longer burst. To distrust timestamps that the rule has forced would keep a window open for as long as mining is fast.

**Left.** On Bitcoin Core's regtest, bursts still need a margin.

**Tests.** `a_burst_of_blocks_is_not_stamped_ahead_of_the_clock`.

**Cost.** In a burst, the devnet's timestamps break Bitcoin's rule.
