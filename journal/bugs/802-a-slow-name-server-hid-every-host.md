# 802. With the first name server down, no named host was reached

**Status:** fixed.

**Found** by an outside tester (F12), at `3cf1f59e`.

**How it showed.** Each lookup took 5 s. A signer whose `ledger` had a host name was not ready after 60 s, and `custody status` said that its gateway did not answer.

**Cause.** The limits on connecting, of 1 to 3 s, included the lookup, and each try looked up anew.

**Fix.** `service::names` keeps each name's last answer, and gives that once a lookup has taken 200 ms. The lookup goes on aside. The clients of Bitcoin nodes and gateways use it too, and wait for a host's first lookup before their own limits start.

**Test.** `the_last_answer_serves_while_a_lookup_hangs_and_no_longer`. The tester's script, with real name servers, now holds.

**Cost.** While lookups are slow, a host that has moved is tried once more at its old address. A host that has never had an answer costs each request a whole lookup.
