# 720. The outside checker counted small coins whole, and called batches late

**Status:** fixed. The federation was right.

**Found** by one run in eight of [the rounds](../114-rounds.md).

**How it showed.** Nine batches of 505 failed `transactions.batched`, each by one block. CI's profiles have the same check.

**Cause.** [The gap](../../docs/protocol.md#closing-a-batch) is S ÷ F, and F counts coins below a unit by their value. `longest_gap` counted each as one, and made up for that with twice the run's longest time to settle. That is no upper bound in this vault, where most of about 530 free coins were far below a unit. It allowed those nine about 100 ms, which is less than the rule does.

**Fix.** The checker works out S and F as the protocol does, from the record. Where the record does not show something, it takes the longer gap: which coins an open batch held, which blocks had a review, whether a payout was passed, and when immature or released coins count. A key that can pay needs proven members, as the protocol says.

**Test.** The kept record passes all 67 checks, and all 77 falsifications are caught. With every close moved one block later, 329 of its batches fail, where 142 did. Only two batches closed before the checker's gap, by 1 ms each, so its gap is nearly the federation's own. That record is too large to commit. In one new record each of `faults`, `priced` and `amended`, all 831 batches pass, and the falsification fails more of them than before.

**Cost.** Nothing to the system. The check has less slack, so a change of the rule must be made here too.
