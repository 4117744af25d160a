# 550. A one-block reorganisation had a sound deposit held

**Status:** fixed for one block, as far as its timestamp is true. See [620](620-a-stamp-gave-a-stranger-a-payment.md)

**Found by:** a tester (TG11 of [512](512-wrong-answers-of-the-client-and-the-bridge.md)).

**How it showed.** An address was opened, proven and paid. The payment was mined in a block that replaced the tip, and was held as `no_memo`.

**Cause.** The fix of [388](388-a-payment-before-its-opening.md) took every block at or below the opening's tip for an earlier one.

**Fix.** A payment at the height of that tip is held only if its block is also stamped no later than the opening. [Entry 108](../108-finishing-before-saving.md) says why hashes were not used.

**Test.** `a_payment_that_follows_its_opening_is_credited_however_many_blocks_are_replaced`. The lab's three checkers follow the rule.

**Cost.** A miner chooses the stamp. If it replaces the tip with a block that is stamped before the opening, the payment is still held, until custodians release it. If it stamps a block ahead, a payment to an unopened address goes to whoever opens that while the block is the tip, as one in the mempool does. The state keeps up to one entry for each second with an opening, for `reorg_memory_blocks`.
