# 424. `--patience` did not wait for a gateway that was restarting

**Status:** fixed

**Found by:** a tester (TG4), in the release of rules 3.

**How it showed.** The only gateway was down for 2 s, and `account withdraw --patience 1min` failed at once. Nothing was signed.

**Cause.** The client waited for a quote only after `catching_up`.

**Fix.** While it has no usable quote at all, it waits after any error that decides nothing. A bad certificate or password still fails at once.

**Test.** `a_quote_is_awaited_while_the_only_gateway_is_down`.

**Cost.** A wrong port fails only after `--patience`.
