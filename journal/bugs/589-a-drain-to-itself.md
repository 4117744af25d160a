# 589. `sponsor drain` to its own address said that nothing was left

**Status:** fixed.

**Found** by a tester, as TG25.

**How it showed.** The command succeeded while all the money stayed under the key, and its fee counted as `spent`.

**Cause.** It did not compare `--to` with the wallet's address.

**Fix.** It refuses that address.

**Test.** `a_drained_sponsor_raises_its_alarms_and_one_coin_from_anyone_puts_it_back_to_work`, which failed before.

**Cost.** Nothing.
