# 620. A block that was stamped ahead gave a stranger a reported payment

**Status:** fixed

**Found by:** a tester of the fixes (XG1).

**How it showed.** A payment to an unopened address had two confirmations, in a block stamped 60 s ahead. A stranger then opened the number, and got it.

**Cause.** The fix of [550](550-a-replaced-block-held-a-deposit.md) took any block with a later stamp for a replacement, however far below the tip.

**Fix.** No stamp counts. Members [name early payments](../120-naming-early-payments.md) by their txids.

**Tests.** `a_stamp_gives_a_stranger_no_payment`, and `a_payment_that_follows_its_opening_is_credited_however_many_blocks_are_replaced`.

**Cost.** An opening that comes while members have seen a block and not yet read it claims nothing up to that height. If that very block is then replaced by one with the owner's payment, that is held until custodians release it ([813](813-a-sound-payment-in-a-rival-block.md)).
