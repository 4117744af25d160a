# 228. Each encoding once

The log's crate had grown by 2,353 lines since the release. These mechanisms were merged or deleted.

| Was | Is |
|---|---|
| Five enums and eight structs, each with a writer and a parser that had to agree | One table for each, in terms of `codec.rs`. Clients' frames and the journal have the same bytes. Beats and outlines have changed, and were unreleased |
| Three senders that wrapped one another, and a type parameter wherever they went | `Outbox`, with a closure for each step |
| `fetch.rs` and `peers.rs`, which timed each request for a certificate, made up answers for overdue ones, and kept their own record of who was heard | No request goes to a peer whose echoes have stopped |
| Two layers of listener, sink and stream on the peer port | One |
| Five copies of "connect, ask, read the answer" | `wire::ask` |

**The third has a cost.** A peer that beats and withholds a certificate, or falls silent just as it is asked, now holds the asker for the library's own timeout of two views. That is 1.8 s across regions, and was 310 ms. The library then ranks it lower. The old mechanism dates from when whole blocks came that way. Its two unit tests went with it.

A library's derived codec was no option: the frames are documented byte for byte, and old releases speak them.

**We aimed at 800 lines, and did not get there.** What is left and large keeps a promise each: the rules for a start, the ways of giving blocks back, the queues, and the demands. We found no one rule that would replace any of those.
