# 620. A block that was stamped ahead gave a stranger a reported payment

**Status:** partly fixed

**Found by:** a tester of the fixes (XG1).

**How it showed.** A payment to an unopened address had two confirmations, in a block stamped 60 s ahead. A stranger then opened the number, and got it.

**Cause.** The fix of [550](550-a-replaced-block-held-a-deposit.md) took any block with a later stamp for a replacement, however far below the tip.

**Fix.** The stamp counts only at the height of the opening's tip.

**Left.** While a block that is stamped ahead is the members' tip, a stranger can still take such a payment in it. And a sound payment is held again, until custodians release it, if a reorganisation puts it below the opening's tip. That case of 550's test is now expected to fail: a held deposit can be released, and a taken one cannot be returned. To tell these cases apart, reports must name shallow blocks by their hashes.

**Test.** `a_stamp_gives_a_stranger_no_payment_below_the_tip`. Two `known_bug_620_…` tests show what is left.

**Cost.** A reorganisation of two blocks can have a deposit to a new address held.
