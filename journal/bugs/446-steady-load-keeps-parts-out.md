# 446. Steady load kept out a withdrawal in parts

**Status:** fixed.

**Found** by an outside reader, as K11.

**How it showed.** Such a request was deferred as `awaiting_signatures` for as long as others kept two turns unsigned.

**Cause.** Parts needed a free turn, while batches could queue twelve deep.

**Fix.** Parts queue as a batch does, unless other parts are unsigned. They can still wait behind those, and behind a full queue, as any request that starts a payout does.

**Test.** `parts_queue_behind_ordinary_payouts_but_wait_for_other_parts`, which failed before.

**Cost.** A payout can wait behind a full queue and one set of parts.
