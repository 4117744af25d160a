# 448. After a rotation in a fee spike, the vault waits under the old key

**Status:** fixed, unless the reserve cannot pay the spike's rate for all coins.

**Found** by an outside tester, as W4.

**How it showed.** With 200 coins of 0.02 BTC and fees at ten times the usual, all were under the old key after 153 blocks, with no alarm.

**Cause.** Only coins worth 1,000 times their fee go at once.

**Fix.** The largest coins go while the old key holds over a hundredth of the vault and the reserve can afford to finish, and sponsors raise them. [Entry 108](../108-finishing-before-saving.md) has the rule, the draft that failed, and the tests that changed.

**Test.** `only_a_hundredth_of_the_vault_waits_for_cheap_fees` was the expected failure.

**Still open.** A thinner reserve waits as before, since haste would spend what ends the handover once fees fall ([630](630-underpaid-sweeps-stalled-handovers.md)). `known_bug_448_a_thin_reserve_lets_only_a_hundredth_of_the_vault_wait` shows it.

**Cost.** A handover in a spike pays the spike's rate for 99% of the vault: for 40,000 equal coins, 0.023 BTC for each sat/vB.
