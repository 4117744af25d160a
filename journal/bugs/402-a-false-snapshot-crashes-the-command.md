# 402. A false snapshot crashes `log bookmark`

**Status:** fixed

**Found by:** an outside tester (W9).

**How it showed.** With two held deposits of 2^63 sat in the offered snapshot, the command aborted with "attempt to add with overflow".

**Cause.** It decoded the whole state, which rebuilds sums and indexes, before it looked for any signature.

**Fix.** Only the credentials, of at most 2 MiB, are decoded until t holders have signed. `restore_without_accounts` is gone. The search for signatures also ends after 4,096 blocks, since a liar's replicas could have fed it for ever.

**Test.** `a_state_is_not_decoded_until_the_holders_have_signed_it`, which first shows that decoding its snapshot would panic.

**Cost.** Nothing beyond bug 400's.
