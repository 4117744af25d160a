# 87. A gateway that was catching up gave a backlog that was long gone as its reason

**Status:** fixed

**Found by:** the independent check of promises, once M14 demanded a cause for `overloaded`.

**How it showed.** Between its start and its first catching up, a gateway answered withdrawals with 503 `overloaded`, while the others accepted them. No money was at risk, but the reason was false.

**Cause.** It judged the backlog by whichever past state it had replayed to.

**Fix.** It judges the backlog only once it has caught up, and says `catching_up` until then (`check_room`).

**Tests.** `a_gateway_that_has_not_caught_up_since_its_start_does_not_judge_by_an_old_backlog` fails without the fix. The original case now gets `catching_up`.

**Cost.** Until it has caught up, a gateway checks the signatures of requests that it used to turn away unchecked.

**What failed.** Nothing.

**Review.** Another tester reran the original case, and asked a real gateway that could not catch up: it gave a paid request its decision, as it did in all 735 answers across 12 restarts, and said `catching_up` to new ones.
