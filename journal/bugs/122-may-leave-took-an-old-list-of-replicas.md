# 122. `may-leave` took an old list of replicas

**Status:** fixed

**Found by:** an independent tester of the fix of bug 115, on real processes, after a lead from a tester of the operator's tools.

**How it showed.** One of two gateways had been cut off since a replica was removed. That replica had been voted in again, and the log needed it. The current gateway took 0.7 s to answer, and `may-leave --briefly` said yes. The replica was stopped, and the log stood still. That breaks R11.

**Cause.** The command checked that one answer, the status, was current. It then took `/v1/replicas` from whichever gateway was quickest, and even one that is far behind answers that.

**Fix.** The list must be no older than the status (`Client::replicas_since`). If no gateway gives such a list, `may-leave` says that it cannot tell. `custody status` prefers such a list too.

**Tests.** `no_replica_is_let_go_on_the_word_of_a_gateway_that_is_behind` failed before.

**Cost.** The commands wait for the slower gateway.

**What failed.** Nothing.

**Review.** At 658f45ea, on real processes, the original case gets a no, and 300 questions to two healthy gateways all got the right answer. A replica that was removed, proposed again and voted back in got its yes for good only while it was out and no motion proposed it.
