# 83. `account withdraw` gave up when its gateway was catching up for a moment

**Status:** fixed

**Found by:** a developer, whose run of the upgrade test failed on a busy host.

**How it showed.** Just after a replica was killed, `account withdraw` got 503 `catching_up` and exited. Nothing had been signed or lost.

**Cause.** Since the fix of [bug 18](18-the-past-as-the-present.md), a gateway gives no quote while it cannot show that it is current. The client asked only once.

**Fix.** While it has no quote, and a gateway says that it is catching up, the client asks again for as long as `--patience` allows.

**Tests.** `a_withdrawal_waits_for_the_quote_of_a_gateway_that_is_catching_up` fails without the fix. The upgrade test is unchanged.

**Cost.** With a log that stands still, `account quote` and `account withdraw` fail after `--patience`, and not at once.

**What failed.** Nothing.

**Review.** A second tester paused two replicas on real processes: quotes and withdrawals waited, also beside a dead gateway, and gave up on time with nothing signed. Two faults were found and mended. Of two runs of one command that waited together, one was told to "choose another name" for its file, and doing so paid twice; it now sends the other's request (`two_runs_that_wait_for_a_quote_together_send_one_request`).
And a liar that named another federation ended the wait at once (`a_gateway_of_another_federation_does_not_end_the_wait_for_a_quote`). Both tests fail without their fixes.
That commit also eased the first test: its withdrawal that must succeed has a `--patience` of 2 minutes, where it had 1 s. Another reader found that it still demands the second question, but no longer that this comes within a second. The step that must give up still has 1 s.
A third tester ran four and five copies of one command at once, with the log paused and running: each group made one withdrawal, and a run with another amount was refused. The mend for the liar was only read.

**A hole, mended.** A liar that named our federation and quoted 0 still ended the wait, so a sound request was signed with that bound and refused for good. And `account quote` showed the lowest price, which was the liar's.
A longer wait would only move the hole, since a liar can claim to lag for ever. So a gateway that gives no quote, for whatever reason, was made to count as asking for the client's ceiling, which a liar could [have had signed anyway](21-a-lying-quote-lifts-the-bound.md).
One price is shown only if every gateway names it, and otherwise the range. Without `--genesis` the client waits for every gateway that is catching up, since the others may name another federation.
`no_liar_has_too_low_a_bound_signed_while_the_honest_gateway_gives_no_quote`, `no_price_is_shown_that_a_gateway_contradicts` and `without_the_genesis_file_no_liar_names_the_federation_while_the_honest_gateway_catches_up` fail without this.

That has its costs. While one of the gateways is down, the bound is the ceiling, which does not enter the price, but lets a dear payout through that would have waited. `--max-fee` sets a lower one. The JSON of `account quote` can have `fee: null`.
Without `--genesis`, one gateway that lags delays a request by up to `--patience`, and if the only honest one gives no answer at all, a liar can still name the federation.

**Review of that mend.** At bb8ab352, on real processes, no dead, silent, lagging or lying gateway had a bound signed that was too low or above the ceiling, and no test was weakened. But with one gateway merely down and a `max_fee_rate` of 80, the case of bug 21 paid 1,121,500 sat, where it had waited before and then paid about 2,260;
and while the honest gateway lagged, a liar's price above the ceiling still ended `account withdraw` at once, and was shown by `account quote` as the bound.

**That mend caused a worse bug.** With one gateway merely down, the client signed its whole ceiling, and in bug 21's case a withdrawal of 1.3 BTC paid 1,121,500 sat and not 2,263. A silent gateway now counts as asking for only the least ceiling, 200,000 sat, which is then the most that silencing one can cost.
A dear quote no longer ends the wait for a gateway that lags, nor is it shown as the bound. `a_gateway_that_gives_no_quote_lifts_no_bound_above_the_least_ceiling` and `a_dear_quote_does_not_end_the_wait_for_a_gateway_that_is_catching_up` failed before.
If the true price is above 200,000 sat and no honest gateway quotes at all, a liar's low quote still has a request refused, which costs nothing.

**Review of the second mend.** At 658f45ea, on real processes, the three earlier cases pass, but while the honest gateway lagged for 3 s, a liar still ended the wait with a quote between `--max-fee` and 200,000 sat, and with a quote of 0 had a request refused whose true price was 3,902,250 sat.
At that price a gateway that lagged for ever delayed a request by all of `--patience`, also with `--genesis`, and the help of `--max-fee` still described the first mend.
