# 390. A coin that is written off is never swept

**Status:** fixed

**Found by:** an outside tester (L21).

**How it showed.** A credited coin of 36,580 sat was left at 499 sat/vB. It had no descriptor, and was unspent 60 blocks after fees fell. The reserve bore the loss.

**Cause.** The state forgets a coin that it leaves.

**Fix.** The state keeps such coins, the descriptors list them, and the key's heirs take them back once a sweep would pay. See [entry 121](../121-coins-that-were-left-behind.md).

**Test.** `a_coin_that_is_left_in_a_spike_is_swept_once_fees_fall`.

**Cost.** A coin that can never pay stays in the state. Coins that earlier rules left are known only from their `coin_left` events.
