# 946. During a pause, a thief could lock an account's owner out

**Status:** fixed before any release.

**Found** by reading. [Entry 200](../200-an-account-that-a-bridge-can-trust.md) stated it as a limit.

**Cause.** Every control passed a pause, and an account without a policy has no delay. So whoever had its key could hand it to new keys at once, for good. If members paused because a wallet's keys were weak, the thief took every account all the same, and only had to wait to be paid.

**Fix.** A pause, of everyone or of that account, holds what needs approval and has no delay. A change that has been announced, and that a quorum could have cancelled, still passes. So does a freeze.

**Cost.** The owner cannot replace the key of such an account during a pause either. No rule can tell the two apart, and the race starts again when the pause ends. A delay that exists only during pauses would help an owner who is present, and give away the accounts of all who are not.

**Test.** `a_pause_holds_a_change_that_nobody_could_cancel_and_lets_a_freeze_pass`.
