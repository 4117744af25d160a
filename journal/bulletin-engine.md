# The bulletin's engine: `commonware` simplex

## The problem

Every signer acts on one order of entries, and an auditor must be able to check that order later from public keys. So the
log needs certificates, and must survive a replica that lies. We did not want to write consensus.

## Options

The figures in this section come from the preliminary study: throwaway programs, 4 processes on loopback, entries of 250
bytes, on 32 vCPUs (Xeon at 2.3 GHz).

| Option | p50 / p99 at 50 a second | Worst delay, one node killed | Verdict |
|---|---|---|---|
| etcd 3.4, 3 nodes | 4 / 7 ms | 229 ms | No certificates, and one liar breaks it. |
| `openraft` | not measured | | The same, and its FAQ warns that a wiped node can lose data. |
| Malachite (Tendermint) | not measured | | Would do, but calls itself alpha. The fallback. |
| `commonware` simplex and marshal | 7–14 / 10–19 ms | 230 ms | Chosen. |

Byzantine tolerance costs about 10 ms, which is small beside a payout's batch interval. The risks: we found no audit of
`commonware`, and its API changes fast. So its version is pinned, none of its types leaves the crate, and the export
format is written down in full and checked by a test that uses other libraries.

## What the engine did not give us

**Timeouts that grow.** Its timeouts are fixed, and a view becomes final only if a quorum finishes it in time. A test with
500 ms round trips against the 200 and 300 ms timeouts confirmed the fear: the log did not get going in 120 s (at
05a0c06). An overloaded host does the same to it. We weighed three ways out:

- Long timeouts. A killed leader would then cost seconds, against a target of 500 ms.
- Restarting the engine with longer ones. Not built: it means reopening the vote journal under a running process.
- Giving the engine a slower clock. Its runtime is a type parameter, so this takes 120 lines of forwarding and touches
  neither safety nor the library. Chosen; the same test then passed in 12 s (8cab0ff).

The clock slows when *views* pass without a final block, not when *time* does. Otherwise a long outage would leave the
timeouts at their longest just when the cluster comes back.

**A safe return from a lost disk.** A wiped replica can contradict its own votes, and an old disk cannot be told from a
good one. So every start is treated as suspect if the others are making blocks: the replica appends a marker, and votes
only in views after the one that made it final. Waiting for that without limit would turn "one wiped, one dead" into a
permanent stop, and also a replica that is merely late to a cluster's first boot. So once the log has stood still for
4.5 s it votes anyway, and counts as the one faulty replica.

At first it judged that by its own log. We noticed when we removed the wait on purpose, and the test that wipes each
replica still passed: they catch up faster than they start. A new test that withholds the blocks then failed, as the
replica voted after 4.5 s while the others' log was growing. It now asks them before it concludes anything. Three other
deliberate breaks (no certificate check, no timestamp check, a writer that believes one replica) each failed a test.

**Bounded memory, and a mempool.** See [the log on disk](bulletin-log-on-disk.md) and
[readers and writers](13-log-clients.md).

## Testing liars without lying code

The plan was a cargo feature that makes a replica equivocate. Instead the test runs two honest processes under one key,
each connected to different peers (the "Twins" method of Bano and others), and waits until a third replica reports the
equivocation (at first [it rarely happened](unreliable-tests.md)). Forged, withheld and dripped blocks come from a relay in
the test. The replica has no such code to leave out.

Not tested: a leader that crafts malformed consensus messages, and real power cuts. Our tests kill all replicas at once
and add torn tails to the archive, but the page cache survives that. The preliminary study did cut power, on the engine
alone.
