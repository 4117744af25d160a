# 585. A rerun with a lower `--max-fee` gave advice that paid twice

**Status:** fixed.

**Found** by a tester, as TG22.

**How it showed.** A withdrawal had settled, but its command had been killed. A rerun with a lower bound said to sign no other before the expiry. A user who waited and then signed another paid twice.

**Cause.** The fix of [bug 510](510-a-rerun-ignored-a-lower-bound.md) never asked for the request's fate.

**Fix.** `Withheld::look_up` reads the fate without sending the request: by proof with `--genesis`, and otherwise by all gateways' word. If none is known, it says that the request may have been paid, and names no time to sign another.

**Test.** `a_rerun_under_a_lower_bound_reads_the_fate_and_sends_nothing`, which failed before.

**Cost.** Such a rerun waits for `--patience` while the request is undecided.
