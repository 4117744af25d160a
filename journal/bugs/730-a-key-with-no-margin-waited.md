# 730. A key with no margin waited for cheap fees

**Status:** fixed, if the reserve can pay today's rate

**Found by:** an outside tester.

**How it showed.** Fees rose from 1 to 40 sat/vB, and two dead members of seven were replaced. 18.5 BTC stayed under the old key, for up to 1,008 blocks. One more death would have frozen it for good.

**Cause.** The patience for cheap fees did not look at who was left to sign.

**Fix.** A sweep does not wait while exactly a threshold of the key's members is left. See [entry 121](../121-coins-that-were-left-behind.md).

**Test.** `nothing_waits_under_a_key_that_one_more_loss_would_freeze_but_a_restart_hurries_nothing`.

**Cost.** n − t members who fall silent can have a handover pay a spike's rate. A reserve that could not finish at that rate still waits, until it is topped up or the custodians set the patience to 0.
