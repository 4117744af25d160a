# 494. A stale cookie ended a starting signer

**Status:** fixed.

**Found** by an outside tester (F10). The node replaced its cookie just after the signer had read it, and the signer exited.

**Cause.** One 401 was taken for a wrong password.

**Fix.** On a 401 the client reads the cookie again, and repeats the call if it has changed.

**Test.** `a_call_is_repeated_if_the_cookie_was_replaced_meanwhile`.

**Cost.** Nothing.
