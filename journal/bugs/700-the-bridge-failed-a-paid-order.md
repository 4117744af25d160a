# 700. The example bridge reported a paid order as failed

**Status:** fixed.

**Found** by a tester, as TG4.

**How it showed.** A request was refused, and the bridge was killed before it heard. With an empty database it paid the order by a new request. Then the old database was put back. The bridge sent the old request, got the old refusal, and wrote `failed/0`. The user ordered again, and the recipient had two payments.

**Cause.** Only `sign` looked for other requests of an order. The refusal of a stored request failed the order at once.

**Fix.** The refusal of a request from before this start makes its order new again. `sign` then waits until any forgotten request has shown up or expired.

**Test.** `put_back_an_old_refusal` in the example's `check.py`.

**Cost.** Such an order fails `request_lifetime_s` later, and is tried once more.
