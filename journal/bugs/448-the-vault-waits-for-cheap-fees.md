# 448. After a rotation in a fee spike, the vault waits under the old key

**Status:** open.

**Found** by an outside tester, as W4.

**How it showed.** With 200 coins of 0.02 BTC and fees at ten times the usual, all were under the old key after 153 blocks, with no alarm.

**Cause.** Only coins worth 1,000 times their fee go at once.

**What failed.** [The patch](448-a-hundredth-may-wait.patch) sweeps the largest coins while the old key holds over a hundredth of the vault, and passes the test below. But it fails `a_long_spike_does_not_spend_what_would_end_the_handover_once_fees_fall`: a thin reserve no longer ends that handover. Seven more tests fail, which expect coins to wait.

**Test.** `known_bug_448_only_a_hundredth_of_the_vault_waits_for_cheap_fees`.

**Cost.** Nothing yet.
