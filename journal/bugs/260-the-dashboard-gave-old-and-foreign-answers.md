# 260. The dashboard gave old answers, and answers to other questions

**Status:** fixed

**Found by:** a trial of the dashboard as a custodian on call would use it.

**How it showed.** A withdrawal stayed "settled" after a deep reorganisation. A blank account, or a second one while a reply was slow, showed another account's withdrawals. A mere proposal was headlined as a handover.

**Cause.** A look-up was made once, and every reply was drawn. An empty `account=` means all accounts to the API. The headline ignored the phase `proposed`.

**Fix.** One question is asked every second until another replaces it, and replies to a replaced one are dropped. A blank one asks nothing. A proposal has its own headline.

**Tests.** `a_withdrawal_follows_a_deep_reorganisation`, `only_the_last_question_is_answered` and `a_proposal_is_no_handover`, in `lab/gateway-checks/on_call.py`. They use the new page's controls, so they were not run against the old one.

**Cost.** An open look-up makes up to three reads a second.
