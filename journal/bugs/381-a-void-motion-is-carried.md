# 381. A motion that was called void was carried later

**Status:** fixed

**Found by:** an outside tester (M2).

**How it showed.** The reserve dipped during a vote to disburse. The commands said to make a new motion, and after a top-up both were carried.

**Cause.** Every objection was called void, also one that passes. The log also gave `motion_failed` to proposals that anyone could send again.

**Fix.** `State::is_final` names the objections that last. Only those, or a closed vote, make a motion void or failed. Of any other the commands say `Not now`, and they warn of an open motion with the same action.

**Rejected.** Closing a motion whose proposal fails would let one custodian fill the state with 30 days of ids.

**Tests.** `a_motion_that_has_failed_is_never_carried` and `a_disbursement_that_the_reserve_cannot_pay_just_now_is_not_called_void`.

**Cost.** A proposal that comes too early has no event.
