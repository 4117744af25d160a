# 571. The dashboard left things out, or used the wrong words

**Status:** fixed.

**Found** by outside testers at `3033b191`, as D6, D7, D9 and D10.

**How it showed.** After a reorganisation it showed no unpaid sum, named no lost deposit, and showed a lost settlement as if it stood. An account lacked its held and orphaned deposits, and its older withdrawals. The step "retired" never lit. A full last page had a link to an empty one, and two messages were meant for clients.

**Cause.** The books count an undone payment as settled, and nothing else told of it. The page asked for too little, and passed on a problem's text.

**Fix.** `/v1/reserves` has `undone`, and `coins_orphaned` names lost deposits. The look-up reads an account's deposits, pages its withdrawals, and looks at the next page before it links to it. A finished handover keeps its steps, and says who is still needed.

**Tests.** Scenes of `lab/gateway-checks/on_call.py`. The verdict's words on the outflow limit have no test.

**Cost.** The look-up reads only an account's first 1,000 deposits, and says so.
