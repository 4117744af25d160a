# The log's engine is `commonware` simplex, with a flat file beside it

## The problem

Every signer acts on one order of entries, and an auditor must be able to check that order later from public keys. So the log needs
certificates, and must survive a replica that lies. We did not want to write consensus.

## Options

We measured these on prototypes before we wrote the code, with 4 processes on loopback and entries of 250 bytes, on 32 vCPUs (Xeon at 2.3
GHz).

| Option | p50 / p99 at 50 a second | Worst delay, one node killed | Verdict |
|---|---|---|---|
| etcd 3.4, 3 nodes | 4 / 7 ms | 229 ms | No certificates, and one liar breaks it. |
| `openraft` | not measured | | The same, and its FAQ warns that a wiped node can lose data. |
| Malachite (Tendermint) | not measured | | Would do, but calls itself alpha. The fallback. |
| `commonware` simplex and marshal | 7–14 / 10–19 ms | 230 ms | Chosen (`5f9bbcf`). |

The prototype also had a p99 of 26 to 44 ms at 20,000 entries a second, 27 ms with 130 followers at 10,000, and 93 ms with 3 ms added to
each sync. Old disks, wiped disks and eight power cuts of the whole cluster gave no fork.

Byzantine tolerance costs about 10 ms, which is small beside a payout's batch interval. The risks are that we found no audit of
`commonware`, and that its API changes fast. So its version is pinned, none of its types leaves the crate, and the export format is written
down in full and checked by a test that uses other libraries.

## Timeouts that grow

The engine's timeouts are fixed, and a view becomes final only if a quorum finishes it in time. With round trips of 500 ms against timeouts
of 200 and 300, the log did not get going in 120 s (`05a0c06`). An overloaded host does the same to it.

| Option | Verdict |
|---|---|
| Long timeouts | A killed leader would cost seconds, against a target of 500 ms |
| Restart the engine with longer ones | It means reopening the vote journal under a running process. Not built |
| **Give the engine a slower clock** (`8cab0ff`) | Chosen. It takes 120 lines of forwarding, and touches neither safety nor the library. The same test passed in 12 s |

The clock slows when *views* pass without a final block, not when *time* does. Otherwise a long outage would leave the timeouts at their
longest just when the cluster comes back.

## The log on disk

Replicas keep every block until [its volume is pruned](38-archives-and-pruning.md), in bounded memory, and a reader must get history at 50,000 entries a second. At 50 entries a second a
block holds one or two, so that is about 40,000 *blocks* a second, and a day is 3.5 million blocks.

| Option | Why not |
|---|---|
| The engine's prunable archive, never pruned | Its index lives in memory, and grows with every block. History would be read block by block through the actor that also serves consensus. |
| Its immutable archive | Small in memory, but each sync is several writes in sequence, on every block's path. Either way a replica catches up at about 1,000 blocks a second, as our prototype did, which is an hour for a day. |
| Prune the engine, and keep our own file of wire frames with an index of offsets | Chosen, and the only one built. |

A feed is then a copy of bytes from an offset, and an export is a header and the same frames. One reader took 134,000 to 183,000 small
blocks a second, and 1.4 to 2.0 million entries a second from full ones (`cargo bench -p bulletin -- steady`, 32 vCPUs, Xeon at 2.3 GHz;
short logs, in the page cache). It checks one certificate for each 128 KiB, since the hash chain covers the rest. The file is synced once a
second, off the path, and the engine keeps each block until then.

A pruned engine cannot repair a long gap, so each replica always runs an ordinary reader into its own log. Normally that follows the replica
itself over loopback; when another is ahead, it moves there by the rule that every reader uses. There is no catch-up mode to enter or leave.
This reader checks *every* certificate, as it will pass them on; it is the slower for that, and we have not measured by how much.

**We made one mistake here.** When the log is ahead, the engine is told to skip to it. At first we did that as soon as the blocks were in
memory. The engine never delivers skipped blocks again, so if every replica skipped and all were killed within the same second, those blocks
would have been in no log. We found this by reading, and the skip now waits for the archive (`93acc97`). A test that kills all replicas
twice in quick succession did **not** fail without the fix, even with the sync interval raised to 20 s; our guess is that the last replica
to start skips nothing, and supplies the others. So the fix rests on the argument, not on a test.

## Latency

`cargo bench -p bulletin` runs 4 replica processes, and 130 readers that each verify every block. Load is open-loop, with entries of 250
bytes and an admission hook of 40 µs. A delay runs from an entry's scheduled time to its delivery.

These are three runs at `d30f084`, in ms, on 32 idle vCPUs of AMD EPYC with real syncs. Every target is met.

| 130 readers | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 50 a second, p50 / p99 | p99 60 | 26 / 42 | 26 / 42 | 25 / 41 |
| 10,000 a second, p50 / p99 | p99 100 | 30 / 48 | 30 / 48 | 30 / 48 |
| 128 entries of 8 kB at once, p50 / p99 | | 70 / 134 | 73 / 121 | 69 / 130 |
| worst delay, each of the four replicas killed in turn | 500 | 222 | 253 | 266 |
| worst delay, each restarted | | 317 | 307 | 315 |
| history of the light load, entries a second | 50,000 | 155,508 | 197,861 | 195,684 |
| history of both loads, entries a second | 50,000 | 1,291,802 | 1,657,355 | 1,423,231 |

At 10,000 a second the replicas use 3.6 cores in all, and the clients 1.7. A replica's memory peaked at 75 MiB. Earlier, in single runs on a busy
Xeon with one shared disk, the p99 was 88 ms at 50 a second and 815 at 10,000, and it was 45 and 115 ms with the data in memory. A block waits for several
syncs in a row, because the engine makes each vote durable before it sends it. In four regions the p50 and p99 were 296 and 407 ms, and
killing the nearest replica cost 1,146 ms.

We made two changes for latency. A replica serves a block as soon as it sees the certificate, without waiting for one more sync (`93acc97`).
Whole runs could not tell the difference, but timing both paths for the same 2,688 deliveries gave a gain of 4 ms at the median and 35 at
the p99. And a connection's entries are admitted in one batch, and not 16 at a time (`92b78e2`). The p99 went from 2,260 to 659 ms, but the
host's load fell between the runs, so that is no proof.

## Wrong guesses

- The first runs at 10,000 a second had a p99 of 6 s, which looked like a bottleneck. The benchmark had given every entry the same author,
  whose limit was then 2 MiB a second. It did show a cost: an entry that is told "later" is admitted again at each retry, and the replicas' CPU
  rose to 6 cores.
- We blamed the engine's tracing spans for its 6 ms of CPU a block at each replica. Turning them off saved about a tenth. A profile is
  mostly the kernel switching and waking threads; signatures are a few percent. One worker thread instead of two saved nothing that we could
  measure.

## Testing liars without lying code

We had planned a cargo feature that makes a replica equivocate. Instead the test runs two honest processes under one key, each connected to
different peers, which is the "Twins" method of Bano and others. Forged, withheld and dripped blocks come from a relay in the test, so a
replica has no such code to leave out. At first the twin seldom lied, and the test failed once in CI. We blamed a busy machine, but it was
the quiet one that failed: the twin had no entries to propose, and its rival always came first (`637c574`).

## Does it still stand?

Yes. The latencies above were measured before the log had [a budget](14-log-flow-control.md). For a while the engine's clock also ran at half
speed under a heavy load, before any view had failed. That went when the budget came (`a53f006`), so only failed views slow it now.

The timeouts have a price: a lying leader can [stall each of its views](30-greedy-parties.md) until they expire. A restart often costs one more view timeout, or about 300 ms, and we guess that the replica votes before all its links are up. We have
not tested a leader that crafts malformed consensus messages. Other entries cover [the log's clients](13-log-clients.md),
[its flow control](14-log-flow-control.md) and [its leaders](15-leading-the-log.md).
