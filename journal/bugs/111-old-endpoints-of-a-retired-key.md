# 111. A retired key's signers called one another at endpoints that they had given up

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** Three of five members moved to new endpoints, with new cards for the same keys. Later they renewed their keys. A late deposit then came to the first epoch.
All five of its signers still ran, each where its newest card said. But the `move` stayed `planned`, and nothing named a cause.

**Cause.** A signer took its peers' endpoints from the cards of the epochs that still had work. Once an identity had left the unretired epochs, that was its card in the epoch of the late deposit, although a later epoch, also retired, had a newer one.

**Fix.** Those epochs still say *who* the peers are. Each one's endpoint is now from its newest card in any activated epoch or the running ceremony (`signer/src/duties/mod.rs`: `follow`). The card of an aborted ceremony does not count.
An old signer that comes back at yet another address needs a line in the others' `endpoints`, as the runbook now says.

**Test.** `a_retired_keys_signers_call_one_another_where_their_newest_cards_say` failed before.

**Cost.** A signer reads every epoch's cards whenever its set of epochs changes. No rule has changed.

**Review.** Another tester reran both cases on real processes, and in each the late deposit was moved.
