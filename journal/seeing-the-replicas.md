# The gateway asks the replicas how they are

With every founder replaced, `may-leave` told two of them "Yes, for good". They ran replicas, and the log stopped. Nothing that an
operator looks at knew of replicas at all. The choices below were made by argument.

## Where the news comes from

| Source | Against |
|---|---|
| the signers of recent certificates | a certificate needs only a quorum, so the farthest healthy replica may never be in one. There are none when the log stands still |
| heartbeats on the log | the same silence when it matters most, and a new kind of entry |
| the heads that the gateway's reader already asks for | it ties the dashboard to how the reader chooses its sources |
| **a signed head from each replica, once a second** | it is one gateway's view, and the replica's own word: a liar can claim to vote |

The gateway asks on a timer and not for each call, or anyone could make it flood the replicas. `may-leave` goes by the newest answer.
The alarm waits 5 s, since every replica says "not live" whenever the log pauses.

## Whose replica it is

Genesis does not say. A field for the operator would be stale after the first handover of a replica's key, since genesis never changes.
So a replica counts as a member's if it has a name or a host that any card with the member's identity or custodian key has had. A wrong
match only keeps someone running. A replica under another name on another host is missed, so every "Yes, for good" also lists the replicas
that must keep running, and `may-leave` takes a replica's name. A signer that is no longer needed can still go, with `--signer-only`.
