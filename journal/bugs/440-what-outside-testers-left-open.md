# 440. Hangs and wrong answers that outside testers showed, and that nobody has worked on yet

**Status:** open.

**Found** by outside testers at `3033b191`. Each gets its own file, and its test, when it is worked on.

| Ids | What happens |
|---|---|
| W3 | A payout stays unmined. The alarm now says that no sponsor can help. |
| W2 | A handover stops. |

**Cost.** Nothing yet.
