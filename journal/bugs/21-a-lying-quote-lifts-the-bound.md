# 21. One lying quote makes a withdrawal of 1.3 BTC cost 0.45 BTC

**Status:** fixed

**Found by:** our own list of known weaknesses. An independent tester of the gateway, client and audit reproduced it at `d894cfd`.

**How it showed.** An attacker tied up the vault's large coins for 38,300 sat, and one gateway quoted a huge `max_fee`. The victim's withdrawal was accepted as an oversized payout, at a price of 45,102,875 sat. With an honest gateway alone it waited, and paid about 2,260.

**Cause.** `custody account` signed the highest bound that any gateway quoted.

**Fix.** It signs no more than a ceiling of its own, unless its user gives `--max-fee`: a hundredth of the amount, but at least 200,000 sat and at most 4,000,000. The floor pays for a small withdrawal at the default `max_fee_rate`, and the top is below any oversized payout at that rate. If the price is already above the ceiling, nothing is signed, and the error names the price. `account quote` asks every gateway too, and shows the same bound.

**Tests.** `no_liar_has_an_outsized_bound_signed`, which fails on the old binary. In the original case the attack still takes place, the client signs 1,300,000 sat, and the request waits for a merge as the control does.

**Cost.** A withdrawal whose honest price is above the ceiling needs `--max-fee`, and one whose price rises past it on its way is refused as `fee_too_low`. A liar can still lift the bound up to the ceiling. That costs its victim something only if the log's own price is that high, which a federation with a low `max_fee_rate` makes possible for an oversized payout.

**What failed.** The lowest quote is no answer, since a liar then has every request refused. The trial's ceiling had no top, so above 6 BTC it paid for an oversized payout again.

**Review.** By reading, no quote gets a bound above the ceiling signed, and a price above it signs nothing without `--max-fee`.
