# 440. Hangs and wrong answers that outside testers showed, and that nobody has worked on yet

**Status:** open.

**Found** by outside testers at `3033b191`. Each gets its own file, and its test, when it is worked on.

| Ids | What happens |
|---|---|
| W3, W5 | A payout stays unmined. For W3 the alarm now says that no sponsor can help. |
| W13 | Requests are deferred long after a spike in fees. |
| W2 | A handover stops. |

[A patch](440-sponsors-in-an-outage.patch) mends W5. It is not landed, since two checkers cap a child by the log's bids, and must change with it.

**Cost.** Nothing yet.
