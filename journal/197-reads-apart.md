# 197. Reads apart from requests

**Problem.** All slow reads shared one queue, so 500 event streams made a quote take seconds. Each stream built every event anew. And with few connections, streams could take them all.

- Lists, streams and dashboards get half of the threads that may block. Quotes, proofs and the answers about one request wait for none of them.
- Streams share the newest 256 pages. A page ends where a shared one begins, so a late stream falls into step. We chose that over a channel of live blocks, which would have had a seam between the past and the present.
- Dashboards that wait together share one overview, which is begun after they all came. One for each block would not have helped: blocks come every 25 ms.
- Streams get a quarter of the connections.

| One run each, on four busy processors | Before | Now |
|---|---|---|
| `event_streams.py`: a quote beside 500 streams, and beside 5, ms | 435; 4 | 11; 4 |
| the part of the log that they followed | 55% | 96% |
| `held_dashboards.py`: a quote with 200,000 held deposits, and with none, ms | not run | 22; 19 |

[Entry 122](122-floods-of-held-deposits.md) had already made the overview cheap, so the last row is not this change's alone. We did not measure the parts one by one. A flood of quotes or proofs still slows the others of its kind.
