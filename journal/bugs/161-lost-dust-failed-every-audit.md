# 161. Dust under a forfeited key failed every audit

**Status:** fixed

**Found by:** a second reader of counted dust and `Forfeit`. No release had it.

**How it showed.** Once any dust under a forfeited key was only counted, sound books failed their recount for ever. The audit and the rehearsal of an upgrade both demand that recount. After a forfeit, a stranger could bring this about with 1,001 outputs of 330 sat.

**Cause.** The books leave lost dust out of the assets, and the recount took it off again.

**Fix.** The recount leaves it out too.

**Tests.** `counted_dust_under_a_forfeited_key_is_lost_and_the_books_still_pass_a_recount`, which failed before.
