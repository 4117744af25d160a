# 30. Withdrawals of many coins waited over two minutes

**Status:** partly fixed

**How it showed.** With 64 signers on ten cores and no fault, 24 withdrawals of 1,500 coins each were accepted at once in a handover. Many were unpaid after 136 s, and so was every small one behind them.
The signers were asked for 81 to 244 signatures for each input that reached the ledger.

**Cause.** The backlog was bounded in age and in requests, but not in inputs, so the whole vault was accepted before anything looked late. And each payout's stand-bys allowed only for its own inputs.
Payouts that were waiting their turn looked abandoned, and every member came to coordinate all of them.

**Fix.** There are three rules.

- Payouts that have yet to reach the ledger have at most 4,096 inputs. A request that would add too many is deferred as `awaiting_signatures`. The last 512 are kept for small requests.
- A request is not refused for lack of coins that may still come, since a sweep can take those that it was told to wait for. [Bug 55](55-refused-after-an-outage.md) made that the general rule.
- A wave of stand-bys allows 1 ms for each input that has waited together with its payout.

The README's P4 has its two minutes again, and SECURITY.md has [their conditions](../../SECURITY.md#the-two-minutes).

**Tests.** The three in `federation/tests/federation/backlog.rs`, and `payouts_that_wait_behind_large_ones_bring_in_no_stand_bys`. Each fails without its rule. We ran the original cases again once each, on ten cores of a busy host:

| Requests | Paid | Longest wait after acceptance | Signatures asked for each input |
|---|---|---|---|
| 24 of 1,500 coins | all | 4.2 s | 1.1 |
| 240 of 150 coins, with prices | all | 21.5 s | 1.8 |

**Cost.** A burst of large withdrawals gets 503 for a while, and is accepted as it is signed. In a handover, a request that no coins will ever fund may be refused only after the sweep.
Behind idle liars a wave takes up to 4 s longer, if the backlog is full. The state has two more fields, and the API one more code.

**What failed.** A trial had only a bound. Signers still did the work six or seven times over, and a tenth of the deferred requests were later refused as `insufficient_liquidity`.
Waves that allowed only for the inputs still ahead of a payout grew shorter as the queue did, and brought in three stand-bys of six.

**Review.** Acceptance bounds the inputs that wait, but not the payouts, and those are submitted one after another. With no liar, the default parameters, and the ledger node and the log 1.4 s away, a payout
waited 138 s. The fix that is left to try is to keep the batch open while two dozen payouts have yet to reach the ledger.
In virtual time, with half a second's round trip and no time for arithmetic, 1,500 inputs waited 18 s for 4 liars and 29 s for 8. That makes about 58 s for 21, which was not run.
Steady large requests can keep the very largest deferred, but only while the vault has small coins for them. That was read, and not run. The check of promises knows one more 503 code, and is otherwise as strict.
Like `overloaded`, that code does not count against M14.

**Still open.** A ledger node that takes over a second for each submission can keep the last of a queue of payouts waiting for more than two minutes:
`known_bug_30_no_more_payouts_are_accepted_than_a_slow_ledger_node_takes_in_two_minutes`.
