# 232. Payouts could spend a retired key's sweep before it had seasoned

**Status:** fixed

**Found by:** a second reader of bequests.

**How it showed.** Money can reach a key after it has retired, and is then swept on. The sweep's coins were free as soon as it settled. After a rewind, t former members could spend its inputs first, and every payout that had built on it could never be mined.

**Fix.** The change of whatever a retired key has signed is young, as a move's is.

**Test.** `nothing_spends_what_a_retired_keys_sweep_brings_until_that_has_seasoned`.
