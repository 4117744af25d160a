# 521. A name's second address was never tried if the first was silent

**Status:** fixed.

**Found** by an outside tester (F6). IPv6 dropped packets, and a restarted signer and gateway called all replicas silent, although IPv4 was whole.

**Cause.** `service::connect` tried the addresses in turn, and its callers gave up during the first.

**Fix.** Each address has a head start of at most 250 ms on the next, and the first to connect is taken.

**Test.** `neither_a_silent_address_nor_one_that_refuses_hides_the_next`.

**Cost.** A slow link may open a second connection, which is dropped.
