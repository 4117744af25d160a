# 440. Hangs and wrong answers that outside testers showed, and that nobody has worked on yet

**Status:** open.

**Found** by outside testers at `3033b191`. Each gets its own file, and its test, when it is worked on.

| Ids | What happens |
|---|---|
| H1, C1, C2 | Emptied replicas do not get back segments that signers or a spare hold. |
| W8, F11, TO2 | Bad bits at several replicas stop all readers. A damaged or hanging archive stops a node that replicas could serve. |
| W15, G10, F6, F10 | A node waits for ever for a pruned segment or a silent address, or exits on a stale cookie. |
| O5, O6, O9 | The guide's steps fail after a change of passphrase, a renewal, or a cut beside an archive. |
| F2, F3, W3, W5, Y4, Y5 | A payout stays unmined or unsigned. |
| W13 | Requests are deferred long after a spike in fees. |
| W2, W4 | A handover stops, or waits for days. |
| W16, Y3, O7, D3, D4 | `may-leave`, `config check` or the dashboard give harmful advice. |
| O1, W10 | An audit is wrong after a cut. |
| G1, G3 to G7, G9, G11 | Lists, searches, balances and descriptors are wrong or partial. |
| D1, D2, D5 to D10, S3, F9 | The wrong node or cause is named, or none. |

**Cost.** Nothing yet.
