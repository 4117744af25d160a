# Lying replicas and gateways, and tests that were shown to fail

**Problem.** SECURITY.md's adversary controls a replica and any gateway, but in a whole federation of real processes only
signers had ever lied. The [last check](final-check.md) listed that among several promises that no test held us to.

**Scenarios, not more kinds of chaos.** A new kind would change what every seed draws, and the seeds that once failed would
no longer mean what they did. The liars live in the tests, so a node has no code for it.

**A liar that nobody listens to proves nothing.** Readers choose their source, and shun a bad one for ten seconds. So the honest
replicas are made to seem 60 ms further away, each feed gets the lie that has been told least, and the test goes on until all twelve
have been told twice.

**A lying gateway alone would only test admission,** since replicas refuse a badly signed request before the state machine sees it.
So it has an accomplice: a real replica, under `b1`'s key, that admits anything. The checker opens entries with the same
code as the nodes, so it would pass a forgery that they pass. The scenario therefore also holds every decided request against what
its own clients signed.

The liar never answers 200 or 422 falsely. A gateway's answer carries no proof, so the client would believe it, and no node
could prevent that. SECURITY.md says so.

## Each protection removed

We removed one protection at a time, by hand, and ran the test once. The nodes had no bug that these tests found.

| Removed | Test | What it said |
|---|---|---|
| readers check certificates | `lying_replica` | a node halted on a fork |
| readers leave a source that is behind | the same | a node never became ready |
| writers need f + 1 replicas' word | the same | **it passed.** The entry had already gone to the honest replicas. The bulletin's own tests cover this |
| the state machine's entries are checked for their signature | `lying_gateway` | no client sent this request |
| a decided request is ignored; an expired one is ignored | the same | P4: decided twice, for each |
| the bound on undecided requests; on streams; `Retry-After` | `busy.rs` | no answer; 200; no such header |
| the limit on core files | `no_node_can_dump_its_core` | the hard limit is `unlimited` |
| 5 s of waiting for a folder's lock, back to 1 s | `a_node_waits_for_a_predecessor_…` | the folder is in use |
| a failed anchor is fatal | `a_signer_that_cannot_write_its_anchor_…`, `work_whose_anchor_…` | the signer did not stop; the work arrived |
| the anchor comes before the work is handed on | the same two | **the first passed,** as the process ends before it can answer. The second failed, which is why there are two |
| a30a256, back to 250 ms between calls | `dialling.rs` | over 20 failed calls between two replicas and no link, 5 runs of 5. With the fix, pairs needed 3 to 6 in the run that we counted |

The last row is also the first direct sight of [that bug](27-real-machines.md), whose cause we had only read
from the engine's source. The older relay hid it by opening connections at once.

To make a write fail in a file that is already open, and with no privileges, the anchor is a link to a `memfd` that the test then seals.
