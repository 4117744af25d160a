# 810. An opening at the upgrade took an earlier payment

**Status:** fixed before any release

**Found by:** a second reader, and a tester.

**How it showed.** 1 BTC to an unopened address was mined and reported under rules 4. A stranger opened the number in the first seconds of rules 5, and got it, in three runs of three with a slow Bitcoin node.

**Cause.** An opening took the votes for the agreed block to mean that the shallow ones' early payments were [named](../120-naming-early-payments.md). Rules 4 named nothing. Nor has a member that has yet to read those blocks again after a step.

**Fix.** The upgrade, and each growth of the watched addresses, notes the members' tip. Numbers that nobody had looked for claim nothing up to it. After the upgrade, nothing is opened until the members have reported.

**Tests.** `the_first_opening_after_the_upgrade_claims_nothing_that_was_mined_before_it`, and `a_payment_that_was_mined_before_its_number_was_watched_goes_to_no_stranger`.

**Cost.** A reorganisation of the blocks that were shallow then can have a sound payment to such a number held.
