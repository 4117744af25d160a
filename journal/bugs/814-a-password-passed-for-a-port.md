# 814. A password passed for a port, or was in a key

**Status:** partly fixed.

**Found** by an outside tester, in the fix of [280](280-a-password-in-an-error.md).

**How it showed.** 94 of 1,188 outputs had the password of a URL that lacked its last `@`. Either it began with digits and `Z`, `+` or `/`, or the URL was a key in a configuration.

**Cause.** Digits counted as a port or a time whatever came after one such character. Only a configuration's values were noted.

**Fix.** A time is harmless only if it is the whole value, and a port only if the address goes on as one can. Keys are noted too, and so are the quoted pieces of a configuration that does not parse.

**What no rule can see.** A well-formed address, such as `first.last:1234/word`.

**Test.** `a_password_that_starts_like_a_port_or_a_time_or_is_in_a_key_is_hidden`. Nine of its ten cases leaked before.

**Cost.** A URL whose host has no dot, and that has a port and a path, is shown without those two.

**Left,** with no expected failure. A password that has an `@` in it, in a URL that lacks its last `@`, reads as a host and can show. That was 12 of 1,152 outputs.
