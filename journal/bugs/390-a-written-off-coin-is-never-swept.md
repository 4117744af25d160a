# 390. A coin that is written off is never swept

**Status:** open

**Found by:** an outside tester (L21).

**How it showed.** A credited coin of 36,580 sat was left at 499 sat/vB. It had no descriptor, and was unspent 60 blocks after fees fell. The reserve bore the loss.

**Cause.** The state forgets a coin that it leaves.

**Fix.** None was built. The state would have to keep such coins, list their descriptors, and give the reserve their value back when heirs sweep them. Every checker of the reserve must learn that too.

**Tests.** `known_bug_390_a_coin_that_is_left_in_a_spike_is_swept_once_fees_fall`.
