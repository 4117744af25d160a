# 124. Unconfirmed health was not marked

**Status:** fixed

**Found by:** the check of the promises, in `amnesia` at `d2e9ca0b`. No release had it.

**How it showed.** While blocks waited for signers, `/v1/members` gave position 4,039, and the same gateway's `status` then gave 3,877. The first was on a branch that lost. The answer had `caught_up: false`, which says that it may be old, and not that it may never count. That breaks A8.

**Cause.** The members' health goes on from unconfirmed blocks on purpose, so that it can name who is missing. Only an alarm, in another answer, said so.

**Fix.** The answer has `unconfirmed`.

**Tests.** The check's C5 failed before. `with_too_few_signers_nothing_is_acknowledged_until_they_return` now asks for the mark.

**Cost.** A8 leaves out the answers that have the mark.

**Set aside.** Giving the confirmed position with the newer contents would keep A8, but the answer would not be true of its position.
