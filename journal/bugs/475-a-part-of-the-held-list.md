# 475. A restored gateway gives a part of the held deposits as the whole

**Status:** fixed, but for dust under a forfeited key

**Found by:** a tester of the clients, at `3033b191`.

**How it showed.** With 1,200 deposits held, `list held --csv` gave 1,000 rows and no warning.

**Cause.** The command took a snapshot to hold every held deposit, but counted dust is not in it.

**Fix.** A gateway without the past must list as many as its books count. Otherwise the fullest list is taken, and marked if it is incomplete. Lost deposits are not compared.

**Test.** `a_list_that_lacks_counted_dust_is_not_called_whole`.

**Cost.** One more call. A deposit that is held between the two calls marks a whole list as incomplete.
