# 83. `account withdraw` gave up when its gateway was catching up for a moment

**Status:** fixed

**Found by:** a developer, whose run of the upgrade test failed on a busy host.

**How it showed.** Just after a replica was killed, `account withdraw` got 503 `catching_up` and exited. Nothing had been signed or lost.

**Cause.** Since the fix of [bug 18](18-the-past-as-the-present.md), a gateway gives no quote while it cannot show that it is current. The client asked only once.

**Fix.** The client asks again while a gateway says that it is catching up, for as long as `--patience` allows. With `--genesis` it goes on after 10 s if another has quoted a price of 200,000 sat or less, since a liar can claim to lag for ever.
A gateway that gives no quote counts as asking for a bound of 200,000 sat, since it may be the only honest one. The bounds of earlier rounds of questions count too. One price is shown only if every gateway names it. Two runs of one command that wait together send one request.

**Tests.** `a_withdrawal_waits_for_the_quote_of_a_gateway_that_is_catching_up`, and those after it in `lab/custody/tests/gateway/liars.rs`. Each was seen to fail without its mend.

**Cost.** With a log that stands still, `account quote` and `account withdraw` fail after `--patience`, and not at once. One gateway that lags delays a request by 10 s, or by `--patience` without `--genesis` or at a price above 200,000 sat.
Whoever silences one gateway can lift the bound to 200,000 sat. The JSON of `account quote` can have `fee: null`.

**What failed.** One mend let a silent gateway count as asking for the client's whole ceiling. With one gateway merely down, a withdrawal of 1.3 BTC then paid 1,121,500 sat and not 2,263. We took that back the same day.

**Limit.** A17 needs one honest gateway that works. If none quotes before the wait ends, a liar can have a request refused whose true price is above 200,000 sat. It can end the wait 10 s after the command's start, or at once if no gateway says that it is catching up.
If no honest gateway quotes in the last round, a liar can end the command before it signs. Neither costs money.

**Review.** Six rounds of testers found the holes that the fix now closes: [the longer notes](notes.md#bug-83). A seventh, at ed9df8a1 on real processes, saw the forgotten quote's case pass and a dead gateway lift the bound only to 200,000 sat, and found no new way to overcharge a depositor.
