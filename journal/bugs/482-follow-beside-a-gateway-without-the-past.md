# 482. `account follow` gives advice that cannot help, or waits for ever

**Status:** fixed

**Found by:** a tester of the clients (G9), at `3033b191`. Another read the second fault in the code.

**How it showed.** Beside a restored gateway, `follow` called a settled withdrawal undecided, and said to run it again. And it never told of a payout that was given up later.

**Cause.** `archived` counted as silence unless every gateway said it. `given_up` was no step to tell of, and no end.

**Fix.** The command ends at once, and names the gateways that lack the past. It does not leave them out by itself, since one may be the only honest one. A payout that is given up ends it with an error.

**Test.** `follow_names_a_gateway_that_lacks_the_past` and `follow_ends_when_a_payout_is_given_up`.

**Cost.** Nothing.
