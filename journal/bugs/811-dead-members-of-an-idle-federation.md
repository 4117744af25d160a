# 811. An opening took a payment while an idle federation's members were dead

**Status:** fixed

**Found by:** a tester.

**How it showed.** With Bitcoin's block interval, all signers of an idle federation were killed, and 1 BTC was mined to an unopened address. A stranger opened it 45 s later and got the payment, in two runs of two. Rules 4 did the same.

**Cause.** An opening needed t members to be present. Idleness excuses silence, so the dead were present for five minutes.

**Fix.** It needs t reports of the last `presence_ms`, idle or not. See [entry 120](../120-naming-early-payments.md#fresh-reports).

**Test.** `idleness_excuses_no_silence_before_an_opening`.

**Cost.** An idle federation's first opening usually gets one 503.
