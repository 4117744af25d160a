# 123. A healthy index was called damaged

**Status:** fixed

**Found by:** the check of the promises, in a run without a storm at `d2e9ca0b`. No release had it.

**How it showed.** A client read a withdrawal's id as a transfer, or the other way round. The 404 was right, but the gateway logged an error that told its operator to delete the index. Three healthy gateways did so 203 times in three minutes, and anyone could cause it. That breaks R10.

**Cause.** The gateway asked whether a missing record was lost, which logs the error, before it saw that the record was there and of the other kind.

**Fix.** It looks for the other kind first.

**Tests.** The check's R10 failed before. `a_gateway_that_has_lost_the_record_of_a_paid_request_does_not_call_it_expired` has the case too.

**Cost.** None.
