# Volumes: one vote ends the log's bulletin, and opens another

## The problem

Only the signing committee could change. A replica's key or address, a fee and the rules were fixed by the genesis file, while Ledgerline replaces two or three operators a quarter.
With four replicas, the second of their operators to leave would have stopped the log, and so frozen the coins.

## Options

| Option | Verdict |
|---|---|
| The consensus library's own epochs | Not built. Their boundaries must be agreed in advance, and its orchestrator assumes fixed lengths and BLS keys |
| Change parameters at any block, and test the version inside the state machine | Not built. It does nothing for the replicas, and keeps every old rule and encoding for ever |
| Start a new federation, and sweep the coins to it | Not built. Every balance, request and deposit address would have to be carried over by hand |
| **End the bulletin at the block that carries a motion, and start an ordinary new one** | Chosen (`d4c9872`, `3b9c949`) |

Consensus is not touched, and a log without amendments has the same bytes as before. The same boundary gives [archives](38-archives-and-pruning.md) their unit, and upgrades a place to hand over.
[protocol.md](../docs/protocol.md#log-segments) has the rules, and [architecture.md](../docs/architecture.md#the-log) what each node does.

## The choices within it

**The state machine says where a volume ends, and the replicas do not stop exactly there.** To stop exactly, a voter would have to apply each block before it votes for the next, which puts the planner on the
consensus timeout. So a few *void* blocks follow the last one. Readers drop them, and a writer believes "final" only once its own follower has applied that block.

**The namespace hashes the last block.** Two branches of a fork therefore never lead into the same volume, and the anchor needed no new format. A state lists the hash at which each volume ended, so a signer
checks a snapshot against its anchor by reading only the anchor's own volume. [A statement's basis](29-what-a-statement-is-bound-to.md) needed no change.

**Seven parameters stay fixed, and all others can change.** Raising `request_lifetime_s` revives requests that were paid and forgotten. A floor for expiry that never falls would mend that, but every answer and proof
that says "expired" would need it too, and nobody has asked for another lifetime. The depth, seasoning and the ledger's own figures have judged coins that are still in the state. New parameters take effect after the last block,
which first closes the open batch and then brings the market rate within the new bounds. No amendment is carried while a ceremony runs, since its cut-offs are counted in `phase_deadline_ms`.

**What passes the state machine must start,** because only the new volume could carry a vote to mend it. So it checks keys and host names as strictly as the engine does, and `motion check` calls every replica.

**Every replica copies every volume, whether or not that lists it.** This one rule gives spares that take over by themselves, leavers that go on serving, and old blocks at new replicas. A node whose replicas have all gone
then needs only the address of one of today's, which need not be trusted. No protocol can give it that address, so it comes from a file.

**One runtime for all volumes.** The library flushes the whole file system whenever its runtime starts, which on a busy host can take seconds. We read that in its source before building on it, and did not measure the other way.

## Two wrong guesses

Both were found by asking what one liar can do at the boundary, after the tests with kills and pauses had passed.

**"A new volume is just another start"** (`3b9c949`). A starting replica waits until it cannot vote twice, and a liar that called the empty log live could stretch that to fifteen view timeouts: 4.5 s on one site, and 13.5 s in regions (argued, and not run),
at every change. But a replica that was already running when the last block was made cannot have voted in the next volume before. It now votes at once, and asks nobody (`ab119e6`).

**"A replica that has not voted in a volume owes it nothing"** (`3b9c949`). A liar that alone holds the last block's certificate can show it to a wiped replica's follower, and go silent. That replica left the volume, and the other two had
no quorum to reach the end: a stall for good. Spares could likewise open the next volume on the liar's showing, and leave everyone else behind. Now a replica goes on only once it has the end on disk, or sees a block of the next volume,
for which an honest replica had to (`d4eac04`). That also replaced a special case for replicas that had voted. The price is that a spare must have copied the current volume before it can help to open the next.

## What it costs

Seven signers, two gateways and eight replicas, with 50 withdrawals a second for 30 s. Six amendments, 3 s apart, moved the log to `b2-b5`, `b5-b8`, `b1-b4`, `b1-b7`, `b3-b6` and `b3-b6` again.
The release build of `5ec8d67` had eight vCPUs of a shared host, at a load average of about 100.

```sh
custody devnet up net --signers 7 --spares 3 --spare-replicas 4 --gateways 2
custody bench handover --attach net --steady 30 &
custody devnet amend net --replicas b2-b5    # and so on
```

| Timing | Longest wait, ms | Longest gap between blocks, ms | Median wait, ms |
|---|---|---|---|
| one site, three runs | 818, 666, 859 | 753, 473, 755 | 95, 84, 95 |
| `--regions`, but with no delay on the links, one run | 1,379 | 1,221 | 86 |

Nothing was refused, and the checker passed each time. In the replicas' logs they vote in the new volume 60 to 220 ms after the last block. We take the rest to be dialling, and the timeout of a first view that begins before the links are up.
That is within the 2 s that we allow, so we did not pursue it. A change across real regions has not been measured.

## Does it still stand?

Yes, with these limits. If more than f of the new replicas never run, the log stops for good: no vote can undo an amendment. The keys of past replicas stay able to certify another ending of their volume, to a node that has yet to read it, so
keep [bookmarks](39-bookmarks.md) fresh. And a running node reads its mirrors only at its start.
