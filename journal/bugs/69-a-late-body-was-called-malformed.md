# 69. A paused gateway called a valid request malformed

**Status:** fixed

**Found by:** an independent tester of the clients and connectors.

**How it showed.** A gateway was paused for 11 s between a request's header and its body. It then answered 400 `malformed`, although the request was valid. A 400 decides nothing, but a good client stops sending to a gateway that gives one.

**Cause.** The timeout for a body was reported as a fault of the request. The gateway had not read the request, so it knew nothing about it.

**Fix.** The timeout is 503 `busy`, with a `detail` of its own. So the client sends the same request again.

**Tests.** `a_body_that_is_late_is_not_called_malformed`.

**Cost.** A client that announces more bytes than it sends, and keeps its connection open, is told to try again.

**What failed.** Nothing. We added no new `code`, since what a client does after `busy` is right for a slow link too.

**Review.** Another tester reran the original case on real processes. All four requests got a 503.
