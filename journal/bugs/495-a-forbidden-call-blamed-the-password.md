# 495. A forbidden call was blamed on the password, and the guide listed too few

**Status:** fixed.

**Found** by an outside tester (F9), with a node that allowed just the guide's calls. `audit --as-of` said that the password was wrong.

**Cause.** The client took a 403 for a 401. The guide left out what sponsors and auditors call.

**Fix.** A 403 names the method. The guide lists three more calls.

**Test.** `a_forbidden_call_is_named_and_the_password_is_not_blamed`.

**Cost.** Nothing.
