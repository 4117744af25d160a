# 813. A sound payment is held if it replaces a block that was unread at its opening

**Status:** open

**Found by:** a tester.

**How it showed.** An address was opened while members had seen a new block and not yet read it. It was paid 4 s later, and that block was replaced by one with the payment. The payment was held as `no_memo`, in two runs of two. Rules 4 credited it.

**Cause.** Nobody has named what an unread block holds, so the opening claims nothing up to that height. Rules 4 told a replacement by its stamp, which [gave strangers payments](620-a-stamp-gave-a-stranger-a-payment.md).

**Meanwhile.** Nothing is lost: custodians release the deposit. [Entry 120](../120-naming-early-payments.md#fresh-reports) has the options, and [entry 193](../193-a-quarter-less-was-not-found.md#bug-813-stays) why none was taken.

**Test.** `known_bug_813_a_sound_payment_is_credited_if_it_replaces_an_unread_block`.
