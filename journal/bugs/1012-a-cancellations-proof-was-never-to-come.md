# 1012. A restored gateway said that a cancellation's proof was yet to come

**Status:** fixed before any release.

**Found** by `edges.py` in [entry 290](../290-the-last-outside-check.md), which compares each answer of a gateway that started from a trusted snapshot with a whole one's.

**Seen.** An announced request with an id 60 days ahead was cancelled. The restored gateway said `archived` to the request, and 404 to its proof, which means "ask again in a moment". It would have said so until the id expired. Nothing could be paid twice, since a 404 proves nothing.

**Cause.** The proof had a test of its own for a missing past, and that knew only ids from before the snapshot.

**Fix.** It now asks what the request and its read ask.

**Test.** `a_gateway_that_started_after_a_cancellation_does_not_say_that_its_proof_is_yet_to_come`, which got 404 without the fix.
