# 83. `account withdraw` gave up when its gateway was catching up for a moment

**Status:** fixed

**Found by:** a developer, whose run of the upgrade test failed on a busy host.

**How it showed.** Just after a replica was killed, `account withdraw` got 503 `catching_up` and exited. Nothing had been signed or lost.

**Cause.** Since the fix of [bug 18](18-the-past-as-the-present.md), a gateway gives no quote while it cannot show that it is current. The client asked only once.

**Fix.** The client asks again while a gateway says that it is catching up, for as long as `--patience` allows. With `--genesis` it goes on after 10 s if another has quoted a price of 200,000 sat or less, since a liar can claim to lag for ever.
A gateway that gives no quote counts as asking for a bound of 200,000 sat, since it may be the only honest one. One price is shown only if every gateway names it. Two runs of one command that wait together send one request.

**Tests.** `a_withdrawal_waits_for_the_quote_of_a_gateway_that_is_catching_up`, and those after it in `lab/custody/tests/gateway/liars.rs`. Each was seen to fail without its mend.

**Cost.** With a log that stands still, `account quote` and `account withdraw` fail after `--patience`, and not at once. One gateway that lags delays a request by 10 s, or by `--patience` without `--genesis` or at a price above 200,000 sat.
Whoever silences one gateway can lift the bound to 200,000 sat. The JSON of `account quote` can have `fee: null`.

**What failed.** One mend let a silent gateway count as asking for the client's whole ceiling. With one gateway merely down, a withdrawal of 1.3 BTC then paid 1,121,500 sat and not 2,263. We took that back the same day.

**Limit.** A17 needs one honest gateway that works. If none gives a quote for 10 s, a liar can have a request refused whose true price is above 200,000 sat, or end the command before it signs. Neither costs money.

**Review.** Five rounds of testers found the holes that the fix now closes: [the longer notes](notes.md#bug-83). The last mend, the wait of 10 s, was made for the two cases of the last round.
Another tester reran the five earlier cases on real processes, and all pass. But the limit above is wider than it says: the 10 s count from the command's start, and earlier quotes are forgotten.
At d53ddbd3, with a true price of 3,902,250 sat, a liar claimed to lag through 12 s of honest quotes, and quoted 0 once the log was paused for 7 s, and the request was refused for good. That breaks A17, and costs no money.
The client now keeps the highest bound of all the quotes that it gets while it waits: `an_honest_quote_still_counts_after_a_liar_has_dragged_out_the_wait` failed before. A liar can still end the command unsigned with a dear quote, at a moment when no honest gateway gives one.
